"""A query's response, parsed and paired with the model's result."""

import math
from dataclasses import dataclass

from history import parse_label
from model import Evaluate
from queries import ALL_TEMPLATES

LABEL_COLUMNS = [
    "_answer",
    "_status",
    "_groups_possibly_missing",
    "_partitions_included",
    "_partitions_total",
    "_load_version",
    "_percent_included",
]


def parse_value(text):
    """Returns a number where the text is one. No text value of the schema looks like a number."""
    for parse_number in (int, float):
        try:
            return parse_number(text)
        except (TypeError, ValueError):
            pass
    return text


def are_equal(first, second):
    """SQLite sums decimals in floating point. The tolerance is far below one cent of the largest total."""
    if isinstance(first, float) or isinstance(second, float):
        return None not in (first, second) and math.isclose(first, second, rel_tol=1e-11, abs_tol=1e-9)
    return first == second


@dataclass(frozen=True)
class Cell:
    column: str
    value: object
    low: object
    high: object

    def contains(self, expected):
        is_above_low = self.low is None or self.low < expected or are_equal(self.low, expected)
        return is_above_low and (self.high is None or expected < self.high or are_equal(self.high, expected))

    def has_zero_width(self):
        return self.low is not None and self.low == self.high


@dataclass(frozen=True)
class Row:
    key: tuple
    cells: tuple
    status: str

    def get_values(self):
        return (*self.key, *(cell.value for cell in self.cells))


class Answer:
    """Requires a label notice, and the columns that `get_expected_columns` lists."""

    def __init__(self, query):
        self.query = query
        self.template = ALL_TEMPLATES[query["template"]]
        self.label = parse_label(query["notices"])
        self.own_columns = get_own_columns(query)
        self.named_rows = [dict(zip(query["columns"], map(parse_value, row))) for row in query["rows"]]
        self.rows = [self._parse_row(row) for row in self.named_rows]
        self.ordinary_rows = [row for row in self.rows if row.status != "possibly_missing"]
        parameters = tuple(query["parameters"])
        self.result_request = Evaluate(self.label.version, query["template"], parameters)
        needs_groups = not self.label.is_exact() and bool(self.template.selection or self.template.limit)
        self.groups_request = Evaluate(self.label.version, query["template"], parameters, not needs_groups)
        self.true_rows = []
        self.true_keys = set()
        self.true_groups = {}

    def attach_truth(self, results):
        key_count = self.template.key_count
        self.true_rows = results[self.result_request]
        if not self.label.is_exact():
            self.true_keys = {row[:key_count] for row in self.true_rows}
            self.true_groups = {row[:key_count]: row[key_count:] for row in results[self.groups_request]}

    def get_comparisons(self, rows):
        """Returns (row, cell, true value) for each cell of `rows` whose true value exists and is not NULL."""
        return [
            (row, cell, expected)
            for row in rows
            for cell, expected in zip(row.cells, self.true_groups.get(row.key, ()))
            if expected is not None
        ]

    def _parse_row(self, row):
        key_count = self.template.key_count
        cells = [
            Cell(name, row[name], row.get(f"{name}_low", row[name]), row.get(f"{name}_high", row[name]))
            for name in self.own_columns[key_count:]
        ]
        return Row(
            tuple(row[name] for name in self.own_columns[:key_count]), tuple(cells), row.get("_status", "present")
        )


def get_own_columns(query):
    return [name for name in query["columns"] if name not in LABEL_COLUMNS and not name.endswith(("_low", "_high"))]


def get_expected_columns(query):
    own_columns = get_own_columns(query)
    if query["settings"].get("cohash.answer_mode") == "exact":
        return own_columns
    aggregates = own_columns[ALL_TEMPLATES[query["template"]].key_count :]
    return own_columns + [f"{name}_{end}" for name in aggregates for end in ("low", "high")] + LABEL_COLUMNS
