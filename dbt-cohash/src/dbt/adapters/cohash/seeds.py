"""The conversion of a seed's values for COPY."""

import csv
import re
from decimal import Decimal, getcontext

import agate
from dbt.adapters.base.column import Column
from dbt_common.exceptions import DbtRuntimeError

TIME_OF_DAY = re.compile(r"(?i)(?P<time>(\d+(:\d\d)+|(?<=\dT)\d{4,6})(\.\d*)?( *[AP]M)?)(?P<suffix>.*)")
UTC_SUFFIX = re.compile(r"(?i) *(Z|UTC|GMT)? *([-+][0:]+)? *(\d{4})? *")
MIDNIGHT = re.compile(r"(?i)[0:.]+|12[0:.]* *AM")
THOUSANDS_COMMA = re.compile(r"\D*[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d*)?\D*")


def check_numbers(table: agate.Table, delimiter: str) -> None:
    """Fails if the seed's file has a number that dbt has altered while reading it."""
    indexes = [index for index, data_type in enumerate(table.column_types) if isinstance(data_type, agate.Number)]
    with open(table.original_abspath, encoding="utf-8-sig") as file:
        records = csv.reader(file, delimiter=delimiter)
        next(records, None)
        for record in records:
            for index in indexes:
                text = record[index] if index < len(record) else ""
                if problem := find_number_problem(text, delimiter):
                    raise DbtRuntimeError(
                        f'line {records.line_num}, column "{table.column_names[index]}": {text} {problem}.'
                        " Write numbers such as 1234.5, or declare the column in column_types."
                    )


def find_number_problem(text: str, delimiter: str) -> str | None:
    if "," in text and not (delimiter == "," and THOUSANDS_COMMA.fullmatch(text)):
        return "may have a decimal comma"
    if "%" in text:
        return "would lose its percent sign"
    if len(re.sub(r"[eE].*|\D", "", text).strip("0")) > getcontext().prec:
        return "would be rounded"
    return None


def convert_value(column: Column, value: object) -> object:
    """Returns what to send for `value`, and fails if `column` would discard a part of it."""
    if isinstance(value, Decimal):
        # An integer column does not accept an exponent.
        return format(value, "f")
    is_local = column.dtype.endswith("without time zone")
    if (is_local or column.dtype == "date") and (parts := TIME_OF_DAY.search(str(value))):
        if is_local and not UTC_SUFFIX.fullmatch(parts["suffix"]):
            raise create_loss_error(column, value, "offset")
        if not is_local and not MIDNIGHT.fullmatch(parts["time"]):
            raise create_loss_error(column, value, "time of day")
    return value


def create_loss_error(column: Column, value: object, part_name: str) -> DbtRuntimeError:
    return DbtRuntimeError(
        f'column "{column.name}" of type {column.dtype} would lose the {part_name} of {value}.'
        " Run the seed with --full-refresh, after correcting its column_types if it has any."
    )
