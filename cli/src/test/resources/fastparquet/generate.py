"""Writes the files of PagePaddingRemoverTest to the working directory. They are from fastparquet 2025.12.0."""

import pandas

pandas.options.future.infer_string = False
row_indexes = range(19)
frame = pandas.DataFrame(
    {
        "id": [18 - index for index in row_indexes],
        "quantity": pandas.array([None if index % 3 == 0 else index for index in row_indexes], dtype="Int32"),
        "is_even": [index % 2 == 0 for index in row_indexes],
        "name": [None if index % 5 == 0 else "é" * (index % 3) for index in row_indexes],
        "region": pandas.Categorical([f"r{index % 2}" for index in row_indexes]),
        "sold_at": pandas.date_range("2024-01-01", periods=len(row_indexes), unit="ns"),
        "tags": [[index] for index in row_indexes],
    }
)
options = {"engine": "fastparquet", "row_group_offsets": [0, 8, 16]}
frame.to_parquet("snappy.parquet", **options)
frame.to_parquet("uncompressed.parquet", compression=None, has_nulls=["quantity", "name"], times="int96", **options)
