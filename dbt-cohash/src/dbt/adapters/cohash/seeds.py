"""The conversion of a seed's values for COPY."""

import csv
import re
import struct
from collections.abc import Sequence
from decimal import Decimal, InvalidOperation, getcontext

import agate
from dbt.adapters.base.column import Column
from dbt_common.exceptions import DbtRuntimeError

TIME_OF_DAY = re.compile(
    r"(?i)(?P<time>(\d+(:\d\d)+|((?<=\dT)|(?<=\d{8} ))\d{4,6}|\d+(?= *[AP]M))(\.\d*)?( *[AP]M)?)(?P<suffix>.*)"
)
UTC_SUFFIX = re.compile(r"(?i) *(Z|UTC|GMT)? *([-+][0:]+)? *(\d{4})? *")
MIDNIGHT = re.compile(r"(?i)[0:.]+|12[0:.]* *AM")
SUBMICROSECOND_DIGITS = re.compile(r"\d\d[.,]\d{6}0*[1-9]")
THOUSANDS_COMMA = re.compile(r"\D*[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d*)?\D*")


def convert_rows(table: agate.Table, columns: Sequence[Column], delimiter: str) -> list[list[object]]:
    """Returns the rows to send for the seed `table`. Fails if dbt or a column would alter a value of its file."""
    with open(table.original_abspath, encoding="utf-8-sig") as file:
        records = csv.reader(file, delimiter=delimiter)
        next(records, None)
        rows = []
        for record, values in zip(records, table.rows, strict=True):
            # A short record has NULL in its last columns.
            texts = record + [""] * (len(columns) - len(record))
            for column, value, text in zip(columns, values, texts, strict=True):
                is_converted = isinstance(value, Decimal) and not column.is_string()
                if is_converted and (problem := find_number_problem(text, delimiter)):
                    raise DbtRuntimeError(
                        f'line {records.line_num}, column "{column.name}": {text} {problem}.'
                        " Write numbers such as 1234.5, or declare the column in column_types."
                    )
            rows.append(list(map(convert_value, columns, values, texts)))
        return rows


def find_number_problem(text: str, delimiter: str) -> str | None:
    if "," in text and not (delimiter == "," and THOUSANDS_COMMA.fullmatch(text)):
        return "may have a decimal comma"
    if "%" in text:
        return "would lose its percent sign"
    if "_" in text:
        return "would lose its underscore"
    if len(re.sub(r"[eE].*|\D", "", text).strip("0")) > getcontext().prec:
        return "would be rounded"
    return None


def is_rounded(column: Column, value: object) -> bool:
    """False for a value that is no number, or is out of range, which COPY reports."""
    try:
        number = Decimal(str(value))
        if not number.is_finite():
            return False
        if column.dtype in ("real", "double precision"):
            stored = struct.unpack("f", struct.pack("f", number))[0] if column.dtype == "real" else float(number)
            digit_count = len(number.normalize().as_tuple().digits)
            return Decimal(f"{stored:.{digit_count - 1}e}") != number
    except (InvalidOperation, OverflowError):
        return False
    if column.dtype != "numeric" or column.numeric_scale is None:
        return False
    return len(format(number, "f").partition(".")[2].rstrip("0")) > int(column.numeric_scale)


def convert_value(column: Column, value: object, text: str) -> object:
    """Returns what to send for `value`, which dbt has read from `text`. Fails if `column` would discard a part."""
    if value is None:
        return None
    if column.is_string():
        return text
    if is_rounded(column, value) or (column.dtype.startswith("time") and SUBMICROSECOND_DIGITS.search(text)):
        raise create_loss_error(column, text, "last digits")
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
