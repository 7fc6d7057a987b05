"""Refuses values that float32 changes by 1 or more, or merges, by the rules of journal/input-formats.md."""

from collections.abc import Callable
from numbers import Integral
from typing import Any

import numpy as np
from numpy.typing import NDArray

_BATCH_ROW_COUNT = 1024
_ROWS_PER_COLLISION_LIMIT = 8
_SIGNIFICANT_RANGE_FRACTION = 2.0**-20
_SIGNIFICANT_DIFFERENCE = 2.0**-10
_FLOAT64_NOISE = 2.0**-46
_MIN_INEXACT_MAGNITUDE = 2.0**24
_MIN_INEXACT_FLOAT64_MAGNITUDE = 2.0**53


def check_rounding(rows: NDArray[Any], rounded: NDArray[np.float32], first_row: int) -> None:
    """Raises ValueError if `rounded` has lost distinctions of `rows`, which start at row `first_row` of the input."""
    if np.can_cast(rows.dtype, np.float32):
        return
    _check_large_values(rows, rounded, first_row)
    for start in range(0, len(rows), _BATCH_ROW_COUNT):
        batch = slice(start, start + _BATCH_ROW_COUNT)
        minimums, maximums = rounded[batch].min(axis=0), rounded[batch].max(axis=0)
        ranges = maximums.astype(np.float64) - minimums
        min_differences = np.minimum(ranges * _SIGNIFICANT_RANGE_FRACTION, _SIGNIFICANT_DIFFERENCE)
        with np.errstate(over="ignore"):
            spacings = np.spacing(np.maximum(-minimums, maximums))
        for axis in np.flatnonzero(spacings > min_differences):
            row = _find_collapsed_row(rows[batch, axis].astype(np.float64), min_differences[axis])
            if row is not None:
                raise _create_error(rows, start + row, int(axis), first_row)


def mark_inexact_integers(rows: NDArray[Any], read_axis: Callable[[int], NDArray[Any]]) -> NDArray[Any]:
    """Rounds to odd the integers that stacking has rounded to float64, so that none passes for a float32 value.

    `read_axis` returns an axis of `rows` in its original type.
    """
    if rows.dtype != np.float64 or not rows.size or max(-rows.min(), rows.max()) < _MIN_INEXACT_FLOAT64_MAGNITUDE:
        return rows
    marked = rows.copy()
    is_suspect = (np.abs(rows) >= _MIN_INEXACT_FLOAT64_MAGNITUDE) & (rows.view(np.int64) % 2 == 0)
    for axis in map(int, np.flatnonzero(is_suspect.any(axis=0))):
        originals = read_axis(axis)
        for row in np.flatnonzero(is_suspect[:, axis]):
            if isinstance(originals[row], Integral) and (error := int(originals[row]) - int(rows[row, axis])):
                marked[row, axis] = np.nextafter(rows[row, axis], error * np.inf)
    return marked


def _create_error(rows: NDArray[Any], row: int, axis: int, first_row: int) -> ValueError:
    return ValueError(
        f"rows[{first_row + row}, {axis}] is {rows[row, axis]}, which float32 cannot"
        " distinguish from an earlier value of that axis; subtract an offset from the axis, or pass"
        " allow_rounding=True to store such values as equal"
    )


def _check_large_values(rows: NDArray[Any], rounded: NDArray[np.float32], first_row: int) -> None:
    if max(-rounded.min(), rounded.max()) < _MIN_INEXACT_MAGNITUDE:
        return
    # Python compares an integer with a float exactly, whereas float64 would round it above 2^53.
    is_large = np.abs(rounded) >= _MIN_INEXACT_MAGNITUDE
    values, stored_values = rows[is_large], rounded[is_large]
    if rows.dtype.kind == "f":
        is_changed = np.abs(values - stored_values) >= 1
    else:
        is_changed = values.astype(object) != stored_values.astype(object)
    if is_changed.any():
        row, axis = np.argwhere(is_large)[is_changed.argmax()]
        raise ValueError(
            f"rows[{first_row + row}, {axis}] is {rows[row, axis]}, which is {int(rounded[row, axis])} in float32;"
            " subtract an offset from the axis, or pass allow_rounding=True"
        )


def _find_collapsed_row(values: NDArray[np.float64], min_difference: float) -> int | None:
    """Returns the first row that collides with an earlier one, if there are too many collisions to be a coincidence."""
    _, first_indexes, groups = np.unique(values.astype(np.float32), return_index=True, return_inverse=True)
    earlier_indexes = first_indexes[groups]
    differences = np.abs(values - values[earlier_indexes])
    collides = differences > np.maximum(min_difference, np.abs(values) * _FLOAT64_NOISE)
    collapses = collides.sum() * _ROWS_PER_COLLISION_LIMIT >= len(values)
    return int(collides.argmax()) if collapses else None
