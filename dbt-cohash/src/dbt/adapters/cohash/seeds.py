"""The conversion of a seed's values for COPY."""

import re
from datetime import datetime, time
from decimal import Decimal

from dbt.adapters.base.column import Column
from dbt_common.exceptions import DbtRuntimeError

NONZERO_OFFSET = re.compile(r"\d:\d\d(\.\d*)?\s*[-+][0:]*[1-9]")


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
