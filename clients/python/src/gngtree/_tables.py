"""One view of everything that has named columns: data frames, Arrow tables, Series and named rows."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._arrays import convert_to_array


@dataclass(frozen=True)
class Table:
    """Named columns.

    Attributes:
        names: The column names as text.
        read_columns: Returns the columns at the given indexes as a matrix. A list or a string is one element of it.
        select_column: Returns one column in the caller's own type, which keeps large integers beside nulls exact.
        has_default_names: Whether the names are the integers 0, 1, 2 and so on, which pandas gives to unnamed columns.
        is_single_row: Whether the caller passed one row rather than a collection of rows.
    """

    names: tuple[str, ...]
    read_columns: Callable[[list[int]], NDArray[Any]]
    select_column: Callable[[int], Any]
    has_default_names: bool
    is_single_row: bool

    def read_column(self, index: int) -> NDArray[Any]:
        return self.read_columns([index])[:, 0]


def open_table(name: str, values: Any) -> Table | None:
    """Returns None if `values`, the argument `name`, has no column names."""
    # pandas also exposes columns and elements as attributes, so the type is inspected.
    if hasattr(type(values), "column_names"):
        return _create_table(
            values.column_names, _stack_columns(lambda index: convert_to_array(values.column(index))), values.column
        )
    if hasattr(type(values), "to_series") and hasattr(type(values), "columns"):
        return _open_polars_frame(name, values)
    if hasattr(type(values), "columns"):
        return _create_table(
            list(values.columns),
            lambda indexes: _read_pandas_columns(values, indexes),
            lambda index: values.iloc[:, index],
        )
    if isinstance(getattr(getattr(values, "dtype", None), "fields", None), list):
        return open_table(name, values.struct.unnest())
    if _get_field_names(values):
        return _open_rows(name, [values], is_single_row=True)
    if isinstance(values, list | tuple | deque):
        return _open_rows(name, values, is_single_row=False)
    return None


def _create_table(
    labels: Sequence[object],
    read_columns: Callable[[list[int]], NDArray[Any]],
    select_column: Callable[[int], Any],
    is_single_row: bool = False,
) -> Table:
    names = tuple(map(str, labels))
    has_default_names = list(labels) == list(range(len(labels))) and all(map(str.isdigit, names))
    return Table(names, read_columns, select_column, has_default_names, is_single_row)


def _stack_columns(read_column: Callable[[int], NDArray[Any]]) -> Callable[[list[int]], NDArray[Any]]:
    return lambda indexes: np.array([read_column(index) for index in indexes]).T


def _read_pandas_columns(frame: Any, indexes: list[int]) -> NDArray[Any]:
    """Does not copy a whole frame of one dtype."""
    return convert_to_array(frame if indexes == list(range(frame.shape[1])) else frame.iloc[:, indexes])


def _open_polars_frame(name: str, frame: Any) -> Table:
    if frame.width == 1 and (struct_fields := open_table(name, frame.to_series())) is not None:
        return struct_fields

    def read_column(index: int) -> NDArray[Any]:
        # A column of fixed-size arrays converts to a matrix.
        column = convert_to_array(frame.to_series(index))
        return column if column.ndim == 1 else np.fromiter(column, object)

    return _create_table(frame.columns, _stack_columns(read_column), frame.to_series)


def _open_rows(name: str, rows: Sequence[Any], is_single_row: bool) -> Table | None:
    name_lists = {_get_field_names(row) for row in rows}
    if len(name_lists) > 1:
        raise ValueError(f"the rows of {name} have different column names; combine them in a data frame")
    if not any(name_lists):
        return None
    columns = list(zip(*(row.values() if isinstance(row, Mapping) else row for row in rows), strict=True))
    return _create_table(
        name_lists.pop(),
        _stack_columns(lambda index: np.fromiter(columns[index], object)),
        columns.__getitem__,
        is_single_row,
    )


def _get_field_names(row: Any) -> tuple[object, ...]:
    """Returns the names of a named tuple, a Series, a dictionary, or a database row such as `sqlite3.Row`."""
    if hasattr(type(row), "_fields"):
        return tuple(row._fields)
    return tuple(row.keys()) if hasattr(type(row), "keys") else ()
