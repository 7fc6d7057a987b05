"""The one conversion of Python values to attribute values. Its rules are those of AttributeScalars.java."""

import datetime
import re
import uuid
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from ._dates import TIME_PROBLEM, parse_date
from ._records import AttributeValue

Scalar = str | int | datetime.date | None

# The names that NumPy, pandas, Polars and Arrow give to the floats that are narrower than Python's.
_NARROW_FLOAT_TYPES = {r"(?i)\bfloat(32)?\b": np.float32, r"(?i)\b(float16|halffloat)\b": np.float16}
_INTEGER_RANGE = range(-(2**63), 2**63)


class _NanosecondTimestamp(datetime.datetime):
    """Has the nanoseconds within its microsecond, like the timestamp of pandas."""

    nanosecond = 0


def list_values(values: Iterable[object]) -> list[object]:
    """Returns the elements of a column or a collection. A float keeps the precision of its column."""
    elements = _list_elements(values)
    dtype: Any = getattr(values, "dtype", getattr(values, "type", None))
    type_name = str(getattr(getattr(dtype, "categories", None), "dtype", dtype))
    if type_name.startswith("extension<pandas.period") and any(element is not None for element in elements):
        raise ValueError(f"a column has the type {type_name}, expected a string, a 64-bit integer, a Boolean or a date")
    for pattern, float_type in _NARROW_FLOAT_TYPES.items():
        if re.search(pattern, type_name):
            return [float_type(element) if type(element) is float else element for element in elements]
    return elements


def _list_elements(column: Any) -> list[object]:
    """Polars would cut its timestamps to microseconds."""
    if hasattr(column, "to_pylist"):
        return list(column.to_pylist())
    if getattr(getattr(column, "dtype", None), "time_unit", None) == "ns" and hasattr(column.dtype, "time_zone"):
        return [
            time if time is None else _add_nanosecond(time, nanoseconds % 1000)
            for time, nanoseconds in zip(column.dt.truncate("1us"), column.dt.nanosecond(), strict=True)
        ]
    return list(column)


def normalize_value(value: object, describe_location: Callable[[], str]) -> Scalar:
    """Applies the rules that hold for every column type. Only a timestamp that is not at midnight stays a datetime."""
    significand_bit_count = np.finfo(value.dtype).nmant + 1 if isinstance(value, np.float16 | np.float32) else 53
    if isinstance(value, np.timedelta64):
        # `item` would return a count of the unit.
        value = None if np.isnat(value) else value
    elif isinstance(value, np.generic):
        value = _convert_datetime64(value) if isinstance(value, np.datetime64) else value.item()
    if isinstance(value, str):
        # The text of a subclass, such as an enum, can differ from its value.
        return str.__str__(value)
    if isinstance(value, bool | uuid.UUID):
        return str(value).lower()
    if isinstance(value, int) and int(value) in _INTEGER_RANGE:
        return int(value)
    if _is_null(value):
        return None
    # pandas stores integers as float64 once one is missing.
    if isinstance(value, float) and value.is_integer() and abs(value) < 2**significand_bit_count:
        return int(value)
    if isinstance(value, datetime.datetime) and value.time() == datetime.time() and not _get_nanosecond(value):
        return value.date()
    if isinstance(value, datetime.date):
        return value
    raise ValueError(
        f"{describe_location()} is {value!r}, expected a string, a 64-bit integer, a Boolean, a date "
        f"or None; a float must be an integer below 2**{significand_bit_count}, the limit of its precision"
    )


def encode_value(value: object, describe_location: Callable[[], str], type_name: str | None = None) -> AttributeValue:
    """Returns the JSON value for a column of the type `type_name`, or of the value's own type if that is None."""
    scalar = normalize_value(value, describe_location)
    if scalar is None or (scalar == "" and type_name in ("integer", "date")):
        return None
    if type_name == "string":
        # The date of a midnight with a zone would not sort among texts in UTC.
        if isinstance(value, datetime.datetime) and value.utcoffset() is not None:
            scalar = value
        return _format_timestamp(scalar) if isinstance(scalar, datetime.datetime) else str(scalar)
    try:
        if isinstance(scalar, datetime.datetime):
            raise ValueError(TIME_PROBLEM)
        if type_name == "date" and not isinstance(scalar, datetime.date):
            scalar = parse_date(str(scalar))
    except ValueError as problem:
        advice = "" if type_name is None else "; the import that adds the column can name it 'NAME:string'"
        raise ValueError(
            f"{describe_location()} is {value!r}, {problem}; expected a date without a time{advice}"
        ) from None
    return scalar.isoformat() if isinstance(scalar, datetime.date) else scalar


def _format_timestamp(value: datetime.datetime) -> str:
    """Returns the text of Java's Instant. A timestamp without a zone counts as one in UTC."""
    has_zone = value.utcoffset() is not None
    time = value.astimezone(datetime.timezone.utc).replace(tzinfo=None) if has_zone else value
    text = time.isoformat(timespec="seconds")
    fraction = f"{time.microsecond * 1000 + _get_nanosecond(value):09}"
    # Instant writes groups of three digits.
    fraction = fraction.removesuffix("000").removesuffix("000").removesuffix("000")
    return text + ("." + fraction if fraction else "") + "Z"


def _convert_datetime64(value: np.datetime64) -> object:
    """`item` alone returns an integer for a unit below microseconds."""
    microseconds = value.astype("datetime64[us]")
    time = microseconds.item()
    if not isinstance(time, datetime.datetime):
        return time
    return _add_nanosecond(time, int((value - microseconds) // np.timedelta64(1, "ns")))


def _add_nanosecond(time: datetime.datetime, nanosecond: int) -> datetime.datetime:
    if not nanosecond:
        return time
    timestamp = _NanosecondTimestamp.combine(time.date(), time.timetz())
    timestamp.nanosecond = nanosecond
    return timestamp


def _get_nanosecond(time: datetime.datetime) -> int:
    return getattr(time, "nanosecond", 0)


def _is_null(value: object) -> bool:
    if isinstance(value, float):
        return bool(np.isnan(value))
    return value is None or value is np.ma.masked or type(value).__name__ in ("NAType", "NaTType")
