"""Validation of the caller's arrays."""

from numbers import Real
from types import NoneType
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray


def check_array(name: str, values: ArrayLike, *allowed_axis_counts: int) -> NDArray[Any]:
    """Returns `values` as an array of real numbers. An array or a memory map is not copied."""
    array = convert_to_array(values)
    if array.dtype == object:
        array = _convert_objects(name, array)
    if array.dtype.kind not in "biuf":
        raise TypeError(f"{name} must hold real numbers, got dtype {array.dtype}")
    if array.ndim not in allowed_axis_counts or array.shape[-1] == 0:
        shapes = " or ".join(("(dimension,)", "(count, dimension)")[count - 1] for count in allowed_axis_counts)
        raise ValueError(f"{name} must have shape {shapes} with dimension >= 1, got {array.shape}")
    _check_unmasked(name, values)
    return array


def convert_to_array(values: Any) -> NDArray[Any]:
    """Like `np.asarray`, but a null always becomes None, NA or NaN.

    `np.asarray` alone returns an arbitrary value for a null in an Arrow dictionary, in a polars column of arrays,
    and in a pandas frame with a categorical column.
    """
    # pandas also exposes columns and elements as attributes, so the type is inspected.
    if hasattr(type(values), "isna") and hasattr(type(values), "columns"):
        return _convert_pandas_frame(values)
    array = np.asarray(values)
    if hasattr(type(values), "is_null") and (is_null := np.asarray(values.is_null())).any():
        array = np.fromiter(array, object)
        array[is_null] = None
    return array


def _convert_pandas_frame(frame: Any) -> NDArray[Any]:
    """Does not copy a frame of one NumPy dtype."""
    has_extension_type = any(not isinstance(dtype, np.dtype) for dtype in frame.dtypes)
    if has_extension_type and frame.isna().any(axis=None):
        return np.array([column.to_numpy(object) for _, column in frame.items()]).T
    return np.asarray(frame)


def _convert_objects(name: str, array: NDArray[Any]) -> NDArray[np.float64]:
    """A data frame with nullable, Arrow or Boolean columns converts to an array of objects."""
    other_types = {cls for cls in set(map(type, array.flat)) if not issubclass(cls, Real | np.bool_)}
    if not other_types:
        return array.astype(np.float64)
    reported_types = other_types & {NoneType} or other_types
    index, element = next(item for item in np.ndenumerate(array) if type(item[1]) in reported_types)
    advice = "; convert a column of vectors with np.stack" if isinstance(element, list | tuple | np.ndarray) else ""
    raise TypeError(f"{name} must hold real numbers, got {type(element).__name__} at index {list(index)}{advice}")


def _check_unmasked(name: str, values: ArrayLike) -> None:
    """Raises ValueError for a masked element, whose hidden value `np.asarray` would expose."""
    parts = enumerate(values) if isinstance(values, list | tuple) else [(None, values)]
    for row, part in parts:
        if isinstance(part, np.ma.MaskedArray) and np.ma.is_masked(part):
            index = np.argwhere(np.ma.getmaskarray(part))[0].tolist()
            position = ", ".join(map(str, index if row is None else [row, *index]))
            raise ValueError(f"{name}[{position}] is masked; fill in the missing values, or omit their rows")


def round_to_float32(name: str, array: NDArray[Any], first_row: int = 0) -> NDArray[np.float32]:
    """Returns finite little-endian float32 values. An error names the index, with `first_row` added on axis 0."""
    with np.errstate(over="ignore"):
        rounded: NDArray[np.float32] = array.astype("<f4", copy=False)
    finite = np.isfinite(rounded)
    if not finite.all():
        index = np.unravel_index(finite.argmin(), finite.shape)
        position = ", ".join(str(axis_index) for axis_index in (index[0] + first_row, *index[1:]))
        raise ValueError(f"{name}[{position}] is {array[index]}; every value must be finite in float32")
    return rounded


def normalize_rows(rows: NDArray[np.float32], first_row: int) -> NDArray[np.float32]:
    """Returns the rows scaled to length 1, which is computed in float64."""
    # Unlike `sum`, `cumsum` adds in dimension order, which gives the same bits as `--normalize`.
    lengths = np.sqrt(np.cumsum(np.square(rows, dtype=np.float64), axis=1)[:, -1:])
    if not lengths.all():
        raise ValueError(f"rows[{first_row + lengths.argmin()}] is a zero vector, which cannot be normalized")
    return round_to_float32("rows", rows / lengths)
