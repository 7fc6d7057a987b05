"""Selects the vector columns of a first import that names none."""

from collections.abc import Sequence
from numbers import Real
from typing import Any

import numpy as np
from numpy.typing import NDArray

_LIST_NAMES = ("vector", "embedding")
_BATCH_ROW_COUNT = 4096


def is_list_column(column: NDArray[Any]) -> bool:
    return len(column) > 0 and isinstance(column[0], list | tuple | np.ndarray)


def select_default_vector(
    name: str, columns: Sequence[tuple[str, NDArray[Any]]], allow_integer_columns: bool
) -> list[str]:
    """Returns the only list or all of `columns`. Raises ValueError if some may be metadata rather than coordinates."""
    names = [text for text, _ in columns]
    if list_names := [text for text, column in columns if is_list_column(column)]:
        if len(list_names) == 1 and (len(names) == 1 or list_names[0].strip().lower() in _LIST_NAMES):
            return list_names
        raise ValueError(f"{name} has the columns {names}, with the lists {list_names}; pass vector_columns")
    if not names:
        raise ValueError(f"{name} has no vector column")
    if names[0] == "Index":
        raise ValueError(
            f"the column 'Index' of {name} may be no coordinate; use itertuples(index=False), or pass vector_columns"
        )
    if other_names := [text for text, column in columns if len(column) and not isinstance(column[0], Real | np.bool_)]:
        raise TypeError(
            f"the columns {other_names} of {name} start with no number; pass label_column or vector_columns"
        )
    integer_names = [text for text, column in columns if not (allow_integer_columns or _holds_fraction(column))]
    if integer_names:
        raise ValueError(
            f"the columns {integer_names} of {name} hold only integers, as identifiers do;"
            " pass vector_columns, or allow_integer_columns=True if they are coordinates"
        )
    return names


def _holds_fraction(column: NDArray[Any]) -> bool:
    """A value that is missing or not finite counts as a fraction here, and is refused later with its index."""
    if column.dtype == object:
        return any(not isinstance(value, Real | np.bool_) or not float(value).is_integer() for value in column)
    batches = (column[start : start + _BATCH_ROW_COUNT] for start in range(0, len(column), _BATCH_ROW_COUNT))
    return column.dtype.kind == "f" and any((batch != np.rint(batch)).any() for batch in batches)
