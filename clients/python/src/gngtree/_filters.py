"""Filters on labels and attributes."""

import datetime
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache
from io import IOBase
from typing import Any

import numpy as np

from ._records import AttributeValue, DatasetStatus
from ._values import encode_value, list_values

Filter = Mapping[str, Any]


class _ValueEncoder:
    """Converts the values of one request. Only a timestamp with a zone needs its column's type, and so `get_status`."""

    def __init__(self, get_status: Callable[[], DatasetStatus]) -> None:
        self._get_status = cache(get_status)

    def encode_value(self, value: object, column: str, path: str) -> AttributeValue:
        type_name = None
        if isinstance(value, datetime.datetime) and value.tzinfo is not None:
            types_by_key = {name.strip().lower(): stored for name, stored in self._get_status().attribute_columns}
            # The cluster refuses the text of a timestamp for any other type.
            type_name = None if types_by_key.get(column.strip().lower()) == "date" else "string"
        return encode_value(value, lambda: path, type_name)


def encode_filter(conditions: Filter | None, get_status: Callable[[], DatasetStatus]) -> Any:
    """Returns the JSON form of a filter, whose values may be dates and NumPy scalars, in any flat collection."""
    return None if conditions is None else _encode_node(conditions, "filter", None, _ValueEncoder(get_status))


def encode_new_values(values: Mapping[str, object], get_status: Callable[[], DatasetStatus]) -> dict[str, Any]:
    """Returns the JSON form of the values of an update."""
    encoder = _ValueEncoder(get_status)
    return {str(name): encoder.encode_value(value, str(name), f"values[{name!r}]") for name, value in values.items()}


def _encode_node(node: object, path: str, column: str | None, encoder: _ValueEncoder) -> Any:
    """`column` is None above the name of a column."""
    if isinstance(node, Mapping):
        return {
            str(name): _encode_node(value, f"{path}[{name!r}]", column or _parse_column_name(str(name)), encoder)
            for name, value in node.items()
        }
    if isinstance(node, bool | np.bool_):
        return bool(node)
    # pandas also exposes columns and elements as attributes, so the type is inspected.
    if len(getattr(node, "shape", ())) > 1 or hasattr(type(node), "columns"):
        raise TypeError(f"{path} is a table or a matrix ({type(node).__name__}); select one column")
    if isinstance(node, Iterable) and not isinstance(node, str | bytes | bytearray):
        operands = enumerate(_list_operands(node, path))
        return [_encode_node(value, f"{path}[{index}]", column, encoder) for index, value in operands]
    return encoder.encode_value(node, column or "", path)


def _parse_column_name(key: str) -> str | None:
    return None if key.strip().lower() == "or" else key


def _list_operands(node: Iterable[object], path: str) -> list[object]:
    """Refuses an iterable that would yield other values than its contents, since `not_in` then matches every row."""
    if isinstance(node, IOBase):
        raise TypeError(f"{path} is a file, whose lines end with a line break; pass read().splitlines()")
    values = list_values(node)
    if not values and isinstance(node, Iterator):
        raise ValueError(f"{path} is an iterator without values, which an earlier call may have exhausted; pass a list")
    return values
