"""Relates the column names of a data frame to the axes of a dataset, by the rules of docs/input.md."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike


def get_column_names(values: ArrayLike) -> list[str]:
    """Returns the names along the last axis of a data frame, Arrow table or pandas Series with several of them."""
    # The `columns` of Arrow hold the data. The `index` of a Series names its elements, and that of a list is a method.
    for attribute in ("column_names", "columns", "index"):
        names = getattr(values, attribute, None)
        # pandas also exposes columns and elements as attributes.
        if np.iterable(names) and hasattr(type(values), attribute):
            texts = [str(name) for name in names]
            return texts if len(texts) > 1 else []
    return []


def has_default_names(column_names: Sequence[str]) -> bool:
    """Returns whether the names are 0, 1, 2 and so on, which pandas gives to unnamed columns."""
    return all(name == str(index) for index, name in enumerate(column_names))


def find_axis_order(name: str, column_names: Sequence[str], axis_names: Sequence[str]) -> list[int] | None:
    """Returns the index of the column that holds each axis, or None if the columns are read by position.

    Raises ValueError if neither the names nor the positions certainly relate the columns of `name` to the axes.
    """
    if not axis_names:
        if not has_default_names(column_names) and set(column_names) == set(map(str, range(len(column_names)))):
            raise ValueError(
                f"{name} has the default column names in the order {list(column_names)}, and the dataset has no names;"
                " restore their order, or pass an array to read the columns by position"
            )
        return None
    keys, axis_keys = ([text.strip().lower() for text in names] for names in (column_names, axis_names))
    # Names such as Co and CO differ only in letter case, so the exact spelling is compared first.
    for columns, axes in ((list(column_names), list(axis_names)), (keys, axis_keys)):
        if columns == axes:
            return None
        if len(set(columns)) == len(columns) and sorted(columns) == sorted(axes):
            return [columns.index(axis) for axis in axes]
    if has_default_names(column_names) or set(keys).isdisjoint(axis_keys):
        return None
    raise ValueError(
        f"the columns of {name}, {list(column_names)}, share only some names with the axes of the dataset,"
        f" {list(axis_names)}; rename them, or pass an array to read the columns by position"
    )
