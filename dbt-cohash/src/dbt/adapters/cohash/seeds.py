"""The conversion of a seed's values for COPY."""

import csv
import re
from datetime import datetime, time
from decimal import Decimal

import agate
from dbt.adapters.base.column import Column
from dbt_common.exceptions import DbtRuntimeError

NONZERO_OFFSET = re.compile(r"\d:\d\d(\.\d*)?\s*[-+][0:]*[1-9]")
THOUSANDS_COMMA = re.compile(r"\D*[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d*)?\D*")


def check_decimal_commas(table: agate.Table, delimiter: str) -> None:
    """Fails if the seed's file may have a decimal comma in a number, from which dbt has removed every comma."""
    indexes = [index for index, data_type in enumerate(table.column_types) if isinstance(data_type, agate.Number)]
    with open(table.original_abspath, encoding="utf-8-sig") as file:
        records = csv.reader(file, delimiter=delimiter)
        next(records, None)
        for record in records:
            for index in indexes:
                text = record[index] if index < len(record) else ""
                if "," in text and not (delimiter == "," and THOUSANDS_COMMA.fullmatch(text)):
                    raise DbtRuntimeError(
                        f'line {records.line_num}, column "{table.column_names[index]}":'
                        f" {text} may have a decimal comma."
                        " Write numbers such as 1234.5, or declare the column as text in column_types."
                    )


def convert_value(column: Column, value: object) -> object:
    """Returns what to send for `value`, and fails if `column` would discard a part of it."""
    if isinstance(value, Decimal):
        # An integer column does not accept an exponent.
        return format(value, "f")
    if column.dtype.endswith("without time zone") and NONZERO_OFFSET.search(str(value)):
        raise create_loss_error(column, value, "offset")
    if column.dtype == "date" and isinstance(value, datetime) and value.time() != time.min:
        raise create_loss_error(column, value, "time of day")
    return value


def create_loss_error(column: Column, value: object, part_name: str) -> DbtRuntimeError:
    return DbtRuntimeError(
        f'column "{column.name}" of type {column.dtype} would lose the {part_name} of {value}.'
        " Run the seed with --full-refresh, after correcting its column_types if it has any."
    )
