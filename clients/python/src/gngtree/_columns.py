"""Relates the column names of a data frame to the axes of a dataset, by the rules of docs/input.md."""

import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

_WORD = re.compile(r"[^\W\d_][^\W_]*")


class ColumnNames(NamedTuple):
    """`are_default` holds for the integers 0, 1, 2 and so on, which pandas gives to unnamed columns."""

    texts: tuple[str, ...] = ()
    are_default: bool = False


def get_column_names(name: str, values: ArrayLike) -> ColumnNames:
    """Returns the names along the last axis of a data frame, an Arrow table, a Series or a list of Series."""
    if not isinstance(values, list | tuple):
        return _read_names(values)
    row_names = {_read_names(row) for row in values if not isinstance(row, list | tuple | np.ndarray | float | int)}
    if len(row_names) > 1:
        raise ValueError(f"the rows of {name} have different column names; combine them in a data frame")
    return row_names.pop() if row_names else ColumnNames()


def _read_names(values: object) -> ColumnNames:
    # The `columns` of Arrow hold the data. The `index` of a Series names its elements.
    for attribute in ("column_names", "columns", "index"):
        names = getattr(values, attribute, None)
        # pandas also exposes columns and elements as attributes.
        if np.iterable(names) and hasattr(type(values), attribute):
            labels = list(names)
            if len(labels) > 1:
                return ColumnNames(tuple(map(str, labels)), labels == list(range(len(labels))))
            break
    return ColumnNames()


def find_axis_order(name: str, names: ColumnNames, axis_names: Sequence[str]) -> list[int] | None:
    """Returns the index of the column that holds each axis, or None if the columns are read by position.

    Raises ValueError if neither the names nor the positions certainly relate the columns of `name` to the axes.
    """
    column_names = names.texts
    if not axis_names:
        positions = tuple(map(str, range(len(column_names))))
        if column_names != positions and set(column_names) == set(positions):
            raise ValueError(
                f"{name} has the default column names in the order {list(column_names)}, and the dataset has no names;"
                " restore their order, or pass an array to read the columns by position"
            )
        return None
    keys, axis_keys = ([text.strip().lower() for text in texts] for texts in (column_names, axis_names))
    # Names such as Co and CO differ only in letter case, so the exact spelling is compared first.
    for columns, axes in ((list(column_names), list(axis_names)), (keys, axis_keys)):
        if columns == axes:
            return None
        if len(set(columns)) == len(columns) and sorted(columns) == sorted(axes):
            return [columns.index(axis) for axis in axes]
    if names.are_default:
        return None
    relation = "share only some names with"
    if set(keys).isdisjoint(axis_keys):
        axis_indexes = _index_unique_words(axis_keys)
        if all(axis_indexes.get(word, index) == index for word, index in _index_unique_words(keys).items()):
            return None
        relation = "resemble, in another order,"
    raise ValueError(
        f"the columns of {name}, {list(column_names)}, {relation} the axes of the dataset,"
        f" {list(axis_names)}; rename them, or pass an array to read the columns by position"
    )


def _index_unique_words(keys: list[str]) -> dict[str, int]:
    """Returns the index of the key that contains a word, for each word that only one of `keys` contains."""
    word_sets = [set(_WORD.findall(key)) for key in keys]
    # In sepal.length, only the combination of the words identifies the column.
    word_sets = [words | {" ".join(sorted(words))} if words else words for words in word_sets]
    counts = Counter(word for words in word_sets for word in words)
    return {word: index for index, words in enumerate(word_sets) for word in words if counts[word] == 1}
