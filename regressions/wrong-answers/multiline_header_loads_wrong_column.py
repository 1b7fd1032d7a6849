"""docs/cli.md: the loader matches columns by their header, ignoring case, spaces and punctuation, and never guesses.

Trigger: a header cell has a line break inside quotes, as a spreadsheet saves it. The loader reads only the cell's first line, so
"Tax<LF>Rate" loads into the column tax. Without such a column it refuses the file. With `--control` the cell has a space instead.

Expected: the value is stored in tax_rate.
"""
from harness import IS_CONTROL, report_result, start_cluster
from loader_commands import run_loader, write_file

with start_cluster(2, 4, 1) as cluster, cluster.open_connection(options="-c cohash.answer_mode=exact -c cohash.deadline=60s") as connection:
    connection.execute("CREATE TABLE products (id int, tax int, tax_rate int)")
    path = cluster.directory.parent / "products.csv"
    separator = " " if IS_CONTROL else "\n"
    write_file(path, f'ID,"Tax{separator}Rate"\r\n1,19\r\n')
    exit_code = run_loader(cluster, path)
    rows = connection.execute("SELECT id, tax, tax_rate FROM products").fetchall()
report_result(rows == [(1, None, 19)], f"exit code {exit_code}; (id, tax, tax_rate) is {rows}, expected [(1, None, 19)]")
