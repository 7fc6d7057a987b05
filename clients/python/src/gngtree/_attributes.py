"""The attribute columns of an import: their types, and their values in the form of the HTTP API."""

import datetime
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from ._records import AttributeValue, DatasetStatus, JsonObject

_MAX_EXACT_FLOAT = 2**53 - 1
_INTEGER_RANGE = range(-(2**63), 2**63)
_SCAN_ROW_COUNT = 4096


class AttributeTable(Protocol):
    """A mapping from names to sequences, a data frame or an Arrow table."""

    def __getitem__(self, name: str, /) -> Any: ...


class AttributeColumn(NamedTuple):
    """`values` is a sequence, an array or a series, and `type_name` is "string", "integer" or "date"."""

    name: str
    type_name: str
    values: Any

    def get_definition(self) -> JsonObject:
        return {"name": self.name, "type": self.type_name}

    def encode_values(self, start: int, end: int) -> list[AttributeValue]:
        """Returns the values of the rows from `start` below `end`. The cluster parses strings by the column's type."""
        encoded_values = []
        for row, value in enumerate(_list_values(self.values, start, end), start):
            type_name, encoded = _encode_cell(value, self.name, row)
            if type_name not in (None, "string", self.type_name):
                raise TypeError(
                    f"attributes[{self.name!r}][{row}] is {value!r}, but the column has the type {self.type_name}"
                )
            encoded_values.append(encoded)
        return encoded_values


def split_table(table: AttributeTable) -> dict[str, Any]:
    names: Any = (
        table if isinstance(table, Mapping) else getattr(table, "column_names", getattr(table, "columns", None))
    )
    if names is None:
        raise TypeError(f"attributes must be a data frame or map names to columns, got {type(table).__name__}")
    return {str(name): table[name] for name in names}


def list_attribute_columns(
    named_values: Sequence[tuple[str, Any]], row_count: int, find_status: Callable[[], DatasetStatus | None]
) -> list[AttributeColumn]:
    """Gives each column the type that the dataset has for it, or else that of its first value."""
    status = find_status() if named_values else None
    stored_types = () if status is None else status.attribute_columns
    types_by_key = {name.strip().lower(): type_name for name, type_name in stored_types}
    columns = []
    for name, values in named_values:
        is_scalar = isinstance(values, str | bytes) or not hasattr(values, "__len__")
        if is_scalar or len(getattr(values, "shape", (0,))) != 1 or len(values) != row_count:
            raise ValueError(f"attributes[{name!r}] must hold one value for each of the {row_count} rows")
        type_name = types_by_key.get(name.strip().lower()) or _infer_type(name, values)
        columns.append(AttributeColumn(name, type_name, values))
    return columns


def _infer_type(name: str, values: Any) -> str:
    for start in range(0, len(values), _SCAN_ROW_COUNT):
        for row, value in enumerate(_list_values(values, start, start + _SCAN_ROW_COUNT), start):
            if type_name := _encode_cell(value, name, row)[0]:
                return type_name
    raise ValueError(f"the new column attributes[{name!r}] has only nulls, so its type is unknown; omit it")


def _list_values(values: Any, start: int, end: int) -> list[object]:
    """Avoids np.asarray, which converts integers to float64 if one of them is null."""
    part = getattr(values, "iloc", values)[start:end]
    return list(part.to_pylist() if hasattr(part, "to_pylist") else part)


def _encode_cell(value: object, name: str, row: int) -> tuple[str | None, AttributeValue]:
    return encode_value(value, lambda: f"attributes[{name!r}][{row}]")


def encode_value(value: object, describe_location: Callable[[], str]) -> tuple[str | None, AttributeValue]:
    """Returns the type, or None for a null, and the JSON value."""
    if isinstance(value, np.generic):
        # A datetime64 of nanoseconds would become an integer.
        value = (value.astype("datetime64[us]") if isinstance(value, np.datetime64) else value).item()
    if isinstance(value, str):
        return "string", value
    if isinstance(value, int) and not isinstance(value, bool) and int(value) in _INTEGER_RANGE:
        return "integer", int(value)
    if _is_null(value):
        return None, None
    # pandas stores integers as float64 once one is missing.
    if isinstance(value, float) and value.is_integer() and abs(value) <= _MAX_EXACT_FLOAT:
        return "integer", int(value)
    if isinstance(value, datetime.date) and (
        not isinstance(value, datetime.datetime) or value.timetz() == datetime.time()
    ):
        return "date", datetime.date.isoformat(value)
    raise ValueError(
        f"{describe_location()} is {value!r}, expected a string, a 64-bit integer, a date without a time, "
        "or None; a float must be an integer below 2**53"
    )


def _is_null(value: object) -> bool:
    if isinstance(value, float):
        return bool(np.isnan(value))
    return value is None or value is np.ma.masked or type(value).__name__ in ("NAType", "NaTType")
