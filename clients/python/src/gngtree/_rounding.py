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
                raise ValueError(
                    f"rows[{first_row + start + row}, {axis}] is {rows[start + row, axis]}, which float32 cannot"
                    " distinguish from an earlier value of that axis; subtract an offset from the axis, or pass"
                    " allow_rounding=True to store such values as equal"
                )


def _find_collapsed_row(values: NDArray[np.float64], min_difference: float) -> int | None:
    """Returns the first row that collides with an earlier one, if there are too many collisions to be a coincidence."""
    _, first_indexes, groups = np.unique(values.astype(np.float32), return_index=True, return_inverse=True)
    earlier_indexes = first_indexes[groups]
    differences = np.abs(values - values[earlier_indexes])
    collides = (differences >= 1) | (differences > np.maximum(min_difference, np.abs(values) * _FLOAT64_NOISE))
    is_integer = (values == np.rint(values)) & (np.abs(values) < 2.0**53)
    collapses = (
        (collides & is_integer & is_integer[earlier_indexes]).any()
        or (differences >= 1).sum() >= _UNIT_COLLISION_LIMIT
        or collides.sum() * _ROWS_PER_COLLISION_LIMIT >= len(values)
    )
    return int(collides.argmax()) if collapses else None
