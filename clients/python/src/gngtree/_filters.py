"""Filters on labels and attributes."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from ._attributes import encode_value

Filter = Mapping[str, Any]


def encode_filter(conditions: Filter | None) -> Any:
    """Returns the JSON form of a filter, whose values may be dates and NumPy scalars, in any collection."""
    return None if conditions is None else _encode_node(conditions, "filter")


def _encode_node(node: object, path: str) -> Any:
    if isinstance(node, Mapping):
        return {str(name): _encode_node(value, f"{path}[{name!r}]") for name, value in node.items()}
    if isinstance(node, bool | np.bool_):
        return bool(node)
    if isinstance(node, Iterable) and not isinstance(node, str | bytes):
        values = node.to_pylist() if hasattr(node, "to_pylist") else node
        return [_encode_node(value, f"{path}[{index}]") for index, value in enumerate(values)]
    return encode_value(node, lambda: path)[1]
