"""The types of columns, as dbt compares and declares them."""

from dbt.adapters.base.column import Column


class CohashColumn(Column):
    """dbt's own class takes every string type for a varchar, of 256 characters if it has no length."""

    @property
    def data_type(self) -> str:
        if not self.is_string():
            return super().data_type
        if self.char_size is None:
            # As a type name, `character` means character(1), and no table has a `bpchar` column.
            return "text" if self.dtype == "character" else self.dtype
        return f"{self.dtype}({int(self.char_size)})"

    def can_expand_to(self, other_column: Column) -> bool:
        if not self.is_string() or not other_column.is_string() or self.char_size is None:
            return False
        return other_column.char_size is None or other_column.char_size > self.char_size
