"""Relates the column names of a data frame to the axes of a dataset, by the rules of docs/input.md."""

import re
from collections import Counter, deque
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

_WORD = re.compile(r"[^\W\d_][^\W_]*")
_TITLE_WORD = re.compile(rf"({_WORD.pattern})(?:[ _](\d+))?")
_WORD_SEPARATOR = re.compile(r"(?<=[^\W\d_])[\W_]+(?=[^\W\d_])")
_NUMBER_SEPARATOR = re.compile(r"(?<=[^\W\d_])[\W_]+(?=\d)")
_NUMBER = re.compile(r"[0-9]+(?:[.,][0-9]+)?")
_FIRST_SIGNED_NUMBER = re.compile(rf"^[^0-9]*?(-?{_NUMBER.pattern})")
_LEADING_NUMBER = re.compile(r"^(\d+)[ _]?([^\W\d_]+)")


class ColumnNames(NamedTuple):
    """`are_default` holds for the integers 0, 1, 2 and so on, which pandas gives to unnamed columns.

    `renamed_indexes` are the fields of a named tuple that `itertuples` calls _0, _1 and so on, because their names are
    not identifiers.
    """

    texts: tuple[str, ...] = ()
    are_default: bool = False
    renamed_indexes: frozenset[int] = frozenset()


def get_column_names(name: str, values: ArrayLike) -> ColumnNames:
    """Returns the names on the last axis of a data frame, Arrow table, Series, named row or list of rows."""
    if not isinstance(values, list | tuple | deque) or (_get_field_names(values) and np.ndim(values[0]) == 0):
        return _read_names(values)
    row_names = {
        _read_names(row)
        for row in values
        if type(row) not in (tuple, list) and not isinstance(row, np.ndarray | float | int)
    }
    if len(row_names) > 1:
        raise ValueError(f"the rows of {name} have different column names; combine them in a data frame")
    return row_names.pop() if row_names else ColumnNames()


def _read_names(values: object) -> ColumnNames:
    if isinstance(values, Sequence):
        return _read_tuple_names(_get_field_names(values))
    # A Series of Polars structs converts to one column per field.
    if isinstance(fields := getattr(getattr(values, "dtype", None), "fields", None), list):
        return ColumnNames(tuple(field.name for field in fields))
    # The `columns` of Arrow hold the data. The `index` of a Series names its elements.
    for attribute in ("column_names", "columns", "index"):
        names = getattr(values, attribute, None)
        # pandas also exposes columns and elements as attributes.
        if np.iterable(names) and hasattr(type(values), attribute):
            labels = list(names)
            if len(labels) > 1:
                texts = tuple(map(str, labels))
                return ColumnNames(texts, labels == list(range(len(labels))) and all(map(str.isdigit, texts)))
            if labels and hasattr(values, "to_series") and attribute == "columns":
                return _read_names(values.to_series())
            break
    return ColumnNames()


def _get_field_names(row: object) -> tuple[str, ...]:
    """Returns the names of a named tuple, or of a database row such as `sqlite3.Row`."""
    if hasattr(row, "_fields"):
        return tuple(row._fields)
    get_keys = getattr(row, "keys", None)
    return tuple(map(str, get_keys())) if callable(get_keys) else ()


def _read_tuple_names(fields: tuple[str, ...]) -> ColumnNames:
    if fields[:1] == ("Index",):
        raise ValueError("the field Index of a named tuple is no coordinate; use itertuples(index=False) or an array")
    renamed_indexes = find_renamed_indexes(fields)
    if len(fields) <= 1 or len(renamed_indexes) == len(fields):
        return ColumnNames()
    return ColumnNames(fields, renamed_indexes=renamed_indexes)


def find_renamed_indexes(names: Sequence[str]) -> frozenset[int]:
    """Returns the indexes of the `names` that `itertuples` has replaced by their position."""
    return frozenset(index for index, text in enumerate(names) if text == f"_{index}")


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
    if len(keys) == len(axis_keys) and not set(keys).isdisjoint(axis_keys):
        # A renamed field or axis stands for its counterpart at the same index.
        positional_indexes = names.renamed_indexes | {
            index for index in find_renamed_indexes(axis_names) if keys[index] not in axis_keys
        }
        column_names = tuple(
            axis_names[index] if index in positional_indexes else text for index, text in enumerate(column_names)
        )
        keys = [text.strip().lower() for text in column_names]
    # Names such as Co and CO differ only in letter case, so the exact spelling is compared first.
    for columns, axes in ((list(column_names), list(axis_names)), (keys, axis_keys)):
        if columns == axes:
            return None
        if len(set(columns)) == len(columns) and sorted(columns) == sorted(axes):
            return [columns.index(axis) for axis in axes]
    if names.are_default or _extends_first_level(keys, axis_keys):
        return None
    relation = "share only some names with"
    if set(keys).isdisjoint(axis_keys):
        if not (_has_displaced_name(column_names, axis_names) or _has_permuted_numbers(column_names, axis_names)):
            return None
        relation = "resemble, in another order,"
    raise ValueError(
        f"the columns of {name}, {list(names.texts)}, {relation} the axes of the dataset,"
        f" {list(axis_names)}; rename them, or pass an array to read the columns by position"
    )


def check_aliases(name: str, names: ColumnNames, axis_names: Sequence[str], aliases: Sequence[Sequence[str]]) -> None:
    """Raises ValueError if the columns of `name` permute one of `aliases`, none of which overrides `axis_names`."""
    axis_words = [sorted(words) for words in _list_alias_notations(axis_names)]
    alias_keys = [[text.strip().lower() for text in alias] for alias in aliases]
    for words in _list_alias_notations(names.texts):
        if words not in alias_keys and sorted(words) not in axis_words and sorted(words) in map(sorted, alias_keys):
            raise ValueError(
                f"an earlier import has the columns of {name}, {list(names.texts)}, in another order;"
                " reorder them, or pass an array to read the columns by position"
            )


def _list_alias_notations(names: Sequence[str]) -> list[list[str]]:
    keys = [text.strip().lower() for text in names]
    return [keys, [word + number for word, number in _TITLE_WORD.findall(",".join(keys))]]


def _extends_first_level(keys: list[str], axis_keys: list[str]) -> bool:
    """Returns whether `axis_keys` have repetitions and are the first header level of `keys`, as 0.3.0 recorded it."""
    return len(set(axis_keys)) < len(axis_keys) == len(keys) and all(
        f"{key}.".startswith(f"{axis_key}.") for key, axis_key in zip(keys, axis_keys, strict=True)
    )


def _has_displaced_name(names: Sequence[str], axis_names: Sequence[str]) -> bool:
    """Compares the words as written, with camel case split, concatenated, and joined to their numbers."""
    for texts, axis_texts in zip(_list_notations(names), _list_notations(axis_names), strict=True):
        word_sets = [set(_WORD.findall(text.lower())) for text in texts]
        axis_word_sets = [set(_WORD.findall(text.lower())) for text in axis_texts]
        # A word of only one list, such as a unit, would make all combinations of words differ.
        common_words = set[str]().union(*word_sets) & set[str]().union(*axis_word_sets)
        if _has_displaced_word(word_sets, axis_word_sets) or _has_displaced_word(
            [words & common_words for words in word_sets], [words & common_words for words in axis_word_sets]
        ):
            return True
    return False


def _has_permuted_numbers(names: Sequence[str], axis_names: Sequence[str]) -> bool:
    """Compares numbers by value, so X400 matches 400.0. All must match, since V1, V2 can stand for 0, 1."""
    # A dash can be a sign or a hyphen, and a later number can belong to a unit, as in "400 cm-1".
    for pattern in (_NUMBER, _FIRST_SIGNED_NUMBER):
        numbers, axis_numbers = _list_numbers(names, pattern), _list_numbers(axis_names, pattern)
        if numbers != axis_numbers and len(set(numbers)) == len(numbers) and sorted(numbers) == sorted(axis_numbers):
            return True
    return False


def _list_numbers(names: Sequence[str], pattern: re.Pattern[str]) -> list[tuple[float, ...]]:
    return [tuple(float(text.replace(",", ".")) for text in texts) for texts in map(pattern.findall, names) if texts]


def _list_notations(names: Sequence[str]) -> list[Sequence[str]]:
    return [
        names,
        [_split_camel_case(name) for name in names],
        [_WORD_SEPARATOR.sub("", name) for name in names],
        [_NUMBER_SEPARATOR.sub("", _LEADING_NUMBER.sub(r"\2\1", name)) for name in names],
    ]


def _split_camel_case(name: str) -> str:
    if name[:1].isupper() and name[1:2].isupper() and name[2:3].islower():
        name = f"{name[0]} {name[1:]}"
    return "".join(
        f" {character}" if previous.islower() and character.isupper() else character
        for previous, character in pairwise(f" {name}")
    )


def _has_displaced_word(word_sets: list[set[str]], axis_word_sets: list[set[str]]) -> bool:
    axis_indexes = _index_unique_words(axis_word_sets)
    return any(axis_indexes.get(word, index) != index for word, index in _index_unique_words(word_sets).items())


def _index_unique_words(word_sets: list[set[str]]) -> dict[str, int]:
    """Returns the index of the set that contains a word, for each word that only one of `word_sets` contains."""
    # In sepal.length, only the combination of the words identifies the column.
    word_sets = [words | {" ".join(sorted(words))} if words else words for words in word_sets]
    counts = Counter(word for words in word_sets for word in words)
    return {word: index for index, words in enumerate(word_sets) for word in words if counts[word] == 1}
