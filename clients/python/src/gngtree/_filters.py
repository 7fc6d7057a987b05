"""Filters on labels and attributes."""

from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from io import IOBase
from typing import Any

import numpy as np

from ._values import encode_value

Filter = Mapping[str, Any]


def encode_filter(conditions: Filter | None) -> Any:
    """Returns the JSON form of a filter, whose values may be dates and NumPy scalars, in any flat collection."""
    return None if conditions is None else _encode_node(conditions, "filter")


def encode_new_values(values: Mapping[str, object]) -> dict[str, Any]:
    """Returns the JSON form of the values of an update."""
    return {str(name): encode_value(value, partial("values[{!r}]".format, name)) for name, value in values.items()}


def _encode_node(node: object, path: str) -> Any:
    if isinstance(node, Mapping):
        return {str(name): _encode_node(value, f"{path}[{name!r}]") for name, value in node.items()}
    if isinstance(node, bool | np.bool_):
        return bool(node)
    # pandas also exposes columns and elements as attributes, so the type is inspected.
    if len(getattr(node, "shape", ())) > 1 or hasattr(type(node), "columns"):
        raise TypeError(f"{path} is a table or a matrix ({type(node).__name__}); select one column")
    if isinstance(node, Iterable) and not isinstance(node, str | bytes | bytearray):
        return [_encode_node(value, f"{path}[{index}]") for index, value in enumerate(_list_operands(node, path))]
    return encode_value(node, lambda: path)


def _list_operands(node: Iterable[object], path: str) -> list[object]:
    """Refuses an iterable that would yield other values than its contents, since `not_in` then matches every row."""
    if isinstance(node, IOBase):
        raise TypeError(f"{path} is a file, whose lines end with a line break; pass read().splitlines()")
    values = list(node.to_pylist() if hasattr(node, "to_pylist") else node)
    if not values and isinstance(node, Iterator):
        raise ValueError(f"{path} is an iterator without values, which an earlier call may have exhausted; pass a list")
    return values
