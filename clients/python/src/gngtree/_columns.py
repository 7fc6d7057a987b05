"""Binds the caller's columns to a dataset's schema, by the rules of docs/input.md."""

import re
import warnings
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._arrays import check_array
from ._attributes import split_declaration
from ._default_vector import is_list_column, select_default_vector
from ._records import DatasetStatus
from ._rounding import mark_inexact_integers
from ._tables import Table, open_table


@dataclass(frozen=True)
class ColumnOptions:
    """The column arguments of `Dataset.import_rows`. `has_labels` tells whether it got the argument `labels`.

    `separate_attributes` holds the columns of the argument `attributes`.
    """

    vector_columns: Sequence[str] = ()
    label_column: str | None = None
    column_map: Mapping[str, str] = field(default_factory=dict)
    allow_integer_columns: bool = False
    has_labels: bool = False
    attribute_columns: Sequence[str] = ()
    separate_attributes: Mapping[str, Any] = field(default_factory=dict)


class BoundRows(NamedTuple):
    """The vectors in the order of the dataset's axes, and the schema that their import states."""

    vectors: NDArray[Any]
    vector_columns: Sequence[str] = ()
    label_column: str | None = None
    labels: list[Any] | None = None
    attributes: Sequence[tuple[str, Any]] = ()
    column_lengths: Sequence[int] = ()


def bind_rows(rows: ArrayLike, options: ColumnOptions, find_status: Callable[[], DatasetStatus | None]) -> BoundRows:
    """Calls `find_status` only if `rows` has column names. That returns None before the first import."""
    table = open_table("rows", rows)
    selects_columns = bool(
        options.vector_columns or options.label_column is not None or options.column_map or options.attribute_columns
    )
    if table is None:
        if selects_columns:
            raise TypeError(
                "attribute_columns, vector_columns, label_column and column_map"
                " need rows with named columns, got an array"
            )
        return BoundRows(check_array("rows", rows, 2))
    if options.has_labels and options.label_column is not None:
        raise TypeError("pass at most one of labels and label_column")
    status = find_status()
    if not selects_columns and _is_matrix(table, status):
        return BoundRows(check_array("rows", rows, 2))
    if table.is_single_row:
        raise TypeError(
            f"rows is a {type(rows).__name__}, which can hold one row or columns;"
            " pass a data frame of the columns, or a list around the row"
        )

    names = list(table.names)
    for index, new_name in zip(
        _find_columns("rows", names, list(options.column_map.values())), options.column_map, strict=True
    ):
        names[index] = new_name
    label_column = options.label_column
    if label_column is None and status is not None and not options.has_labels:
        label_column = status.label_column
    label_indexes = _find_columns("rows", names, [] if label_column is None else [label_column])
    attribute_names = _select_attribute_names(options, status)
    attribute_indexes = _find_columns("rows", names, [split_declaration(name)[0] for name in attribute_names])
    attributes = list(zip(attribute_names, map(table.select_column, attribute_indexes), strict=True))
    other_indexes = label_indexes + attribute_indexes
    vector_columns = options.vector_columns or _select_vector_columns(
        "rows", table, names, other_indexes, status, options.allow_integer_columns
    )
    vectors, lengths = _read_vectors("rows", table, names, vector_columns, other_indexes)
    if not label_indexes:
        return BoundRows(vectors, vector_columns, attributes=attributes, column_lengths=lengths)
    column = table.read_column(label_indexes[0])
    # `tolist` would turn times with nanoseconds into integers.
    values = list(column) if column.dtype.kind in "mM" else column.tolist()
    labels = [str(label) if type(label) is int else label for label in values]
    return BoundRows(vectors, vector_columns, label_column, labels, attributes, lengths)


def _select_attribute_names(options: ColumnOptions, status: DatasetStatus | None) -> list[str]:
    """Returns the requested attribute columns, and those of the schema that the caller supplies in no other way."""
    declarations = [*options.attribute_columns, *options.separate_attributes]
    supplied_keys = {_normalize_name(split_declaration(declaration)[0]) for declaration in declarations}
    stored_names = [] if status is None else [name for name, _ in status.attribute_columns]
    return [name for name in stored_names if _normalize_name(name) not in supplied_keys] + list(
        options.attribute_columns
    )


def bind_queries(
    name: str, queries: ArrayLike, get_status: Callable[[], DatasetStatus], *allowed_axis_counts: int
) -> NDArray[Any]:
    """Returns the coordinates in the order of the dataset's axes. Calls `get_status` only if they have names."""
    table = open_table(name, queries)
    if table is None or _is_matrix(table, status := get_status()):
        return check_array(name, queries, *allowed_axis_counts)
    other_names = [status.label_column, *dict(status.attribute_columns)]
    other_keys = {_normalize_name(text) for text in other_names if text is not None}
    other_indexes = [index for index, text in enumerate(table.names) if _normalize_name(text) in other_keys]
    vector_columns = _select_vector_columns(name, table, table.names, other_indexes, status, False)
    vectors, lengths = _read_vectors(name, table, table.names, vector_columns, other_indexes)
    if lengths and status.column_lengths and lengths != status.column_lengths:
        raise ValueError(
            f"the columns {list(vector_columns)} of {name} have the lengths {list(lengths)},"
            f" but {list(status.column_lengths)} in dataset {status.name!r}"
        )
    return check_array(name, vectors[0] if table.is_single_row else vectors, *allowed_axis_counts)


def _is_matrix(table: Table, status: DatasetStatus | None) -> bool:
    return table.has_default_names and (status is None or set(status.column_names) != set(table.names))


def _select_vector_columns(
    name: str,
    table: Table,
    names: Sequence[str],
    other_indexes: list[int],
    status: DatasetStatus | None,
    allow_integer_columns: bool,
) -> Sequence[str]:
    if status is not None and status.column_names:
        return status.column_names
    # Arrow stores the unnamed index of a data frame as a column.
    columns = [
        (text, table.read_column(index))
        for index, text in enumerate(names)
        if index not in other_indexes and not re.fullmatch(r"__index_level_\d+__", text)
    ]
    # The axes of a list have no names, so it is read by position like a matrix.
    if status is not None and not any(is_list_column(column) for _, column in columns):
        advice = "list them in the order of its axes in vector_columns, or " if name == "rows" else ""
        raise ValueError(
            f"{name} has the columns {list(names)}, but dataset {status.name!r} has no column names;"
            f" {advice}pass an array to read the columns by position"
        )
    return select_default_vector(name, columns, allow_integer_columns)


def _read_vectors(
    name: str, table: Table, names: Sequence[str], vector_columns: Sequence[str], other_indexes: list[int]
) -> tuple[NDArray[Any], tuple[int, ...]]:
    """Also returns the length of each column, unless the dimension implies it."""
    indexes = _find_columns(name, names, vector_columns)
    if invalid_names := [table.names[index] for index in indexes if re.fullmatch(r"_\d+", table.names[index])]:
        raise ValueError(
            f"the columns {invalid_names} of {name} have lost their names, as in itertuples; pass the data frame"
        )
    matrix = table.read_columns(indexes)
    lengths: tuple[int, ...] = ()
    if any(is_list_column(column) for column in matrix.T):
        parts = [_stack_lists(name, text, column) for text, column in zip(vector_columns, matrix.T, strict=True)]
        matrix = parts[0] if len(parts) == 1 else np.column_stack(parts)
        lengths = tuple(1 if part.ndim == 1 else part.shape[1] for part in parts) if len(parts) > 1 else ()
    vectors = check_array(name, matrix, 2)
    if vectors.shape[1] == len(indexes):
        vectors = mark_inexact_integers(vectors, lambda axis: table.read_column(indexes[axis]))
    used_indexes = {*indexes, *other_indexes}
    if omitted_names := [text for index, text in enumerate(names) if index not in used_indexes]:
        warnings.warn(f"the columns {omitted_names} of {name} are not in the schema, and are omitted", stacklevel=1)
    return vectors, lengths


def _stack_lists(name: str, column_name: str, column: NDArray[Any]) -> NDArray[Any]:
    if not is_list_column(column):
        return column
    for row, values in enumerate(column):
        if np.shape(values) != np.shape(column[0]):
            raise ValueError(
                f"the column {column_name!r} of {name} has the shape {np.shape(values)} in row {row},"
                f" but {np.shape(column[0])} in row 0"
            )
    return check_array(name, column.tolist(), 2)


def _find_columns(name: str, names: Sequence[str], expected_names: Sequence[str]) -> list[int]:
    """Returns the index in `names` of each of `expected_names`, or raises ValueError unless there is exactly one."""
    indexes_by_key = defaultdict(list)
    for index, text in enumerate(names):
        indexes_by_key[_normalize_name(text)].append(index)
    exact_names = set(expected_names)
    indexes = []
    for expected in expected_names:
        # Co and CO are different columns if both are expected.
        candidates = [
            index
            for index in indexes_by_key[_normalize_name(expected)]
            if names[index] == expected or names[index] not in exact_names
        ]
        if not candidates:
            raise ValueError(
                f"{name} has no column {expected!r}, only {list(names)};"
                " rename the columns, or pass an array to read them by position"
            )
        if len(candidates) > 1:
            raise ValueError(f"{name} has {len(candidates)} columns named {expected!r}")
        indexes.append(candidates[0])
    if len(set(indexes)) < len(indexes):
        raise ValueError(f"the columns {list(expected_names)} select a column of {name} twice")
    return indexes


def _normalize_name(name: str) -> str:
    return name.strip().lower()
