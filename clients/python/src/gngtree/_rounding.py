"""Refuses an axis whose distinct values collapse in float32, by the rules of docs/input.md."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

_BATCH_ROW_COUNT = 1024
_ROWS_PER_COLLISION_LIMIT = 8
_UNIT_COLLISION_LIMIT = 4
_SIGNIFICANT_RANGE_FRACTION = 2.0**-20
_SIGNIFICANT_DIFFERENCE = 2.0**-10
_FLOAT64_NOISE = 2.0**-46
_MIN_COLLIDING_INTEGER = 2.0**24
_MAX_REMEMBERED_COUNT = 1 << 24


class LargeIntegerCheck:
    """Compares the large integers of each axis of integers across all chunks of an import."""

    def __init__(self) -> None:
        self._sorted_values: dict[int, NDArray[np.float64]] = {}

    def check_rows(self, rows: NDArray[Any], rounded: NDArray[np.float32], first_row: int) -> None:
        """Raises ValueError if an integer of `rows` has the same float32 as another one of this or an earlier call."""
        if np.can_cast(rows.dtype, np.float32):
            return
        magnitudes = np.maximum(-rounded.min(axis=0), rounded.max(axis=0))
        for axis in np.flatnonzero(magnitudes >= _MIN_COLLIDING_INTEGER).tolist():
            values = rows[:, axis].astype(np.float64)
            if not _are_exact_integers(values).all():
                continue
            earlier = self._sorted_values.get(axis, np.empty(0))
            combined = np.concatenate([earlier, values])
            _, first_indexes, groups = np.unique(combined.astype(np.float32), return_index=True, return_inverse=True)
            collides = values != combined[first_indexes[groups[len(earlier) :]]]
            if collides.any():
                raise _create_error(rows, int(collides.argmax()), axis, first_row)
            if sum(map(len, self._sorted_values.values())) < _MAX_REMEMBERED_COUNT:
                self._sorted_values[axis] = combined[first_indexes]


def check_rounding(rows: NDArray[Any], rounded: NDArray[np.float32], first_row: int) -> None:
    """Raises ValueError if `rounded` has lost distinctions of `rows`, which start at row `first_row` of the input."""
    if np.can_cast(rows.dtype, np.float32):
        return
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


def _create_error(rows: NDArray[Any], row: int, axis: int, first_row: int) -> ValueError:
    return ValueError(
        f"rows[{first_row + row}, {axis}] is {rows[row, axis]}, which float32 cannot"
        " distinguish from an earlier value of that axis; subtract an offset from the axis, or pass"
        " allow_rounding=True to store such values as equal"
    )


def _are_exact_integers(values: NDArray[np.float64]) -> NDArray[np.bool_]:
    are_integers: NDArray[np.bool_] = (values == np.rint(values)) & (np.abs(values) < 2.0**53)
    return are_integers


def _find_collapsed_row(values: NDArray[np.float64], min_difference: float) -> int | None:
    """Returns the first row that collides with an earlier one, if there are too many collisions to be a coincidence."""
    _, first_indexes, groups = np.unique(values.astype(np.float32), return_index=True, return_inverse=True)
    earlier_indexes = first_indexes[groups]
    differences = np.abs(values - values[earlier_indexes])
    collides = (differences >= 1) | (differences > np.maximum(min_difference, np.abs(values) * _FLOAT64_NOISE))
    is_integer = _are_exact_integers(values)
    collapses = (
        (collides & is_integer & is_integer[earlier_indexes]).any()
        or (differences >= 1).sum() >= _UNIT_COLLISION_LIMIT
        or collides.sum() * _ROWS_PER_COLLISION_LIMIT >= len(values)
    )
    return int(collides.argmax()) if collapses else None
