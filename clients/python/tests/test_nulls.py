"""A null is refused in every column type whose conversion to NumPy would give it a value."""

import numpy as np
import pytest

pd = pytest.importorskip("pandas")
pa = pytest.importorskip("pyarrow")
pl = pytest.importorskip("polars")


def encode_dictionary(values):
    return pa.chunked_array([pa.array(values).dictionary_encode()])


# The null hides the values of row 1, which stay in the buffer.
VECTORS = (
    pl.Series("vector", [[1.5, 2.5], [3.5, 4.5]], dtype=pl.Array(pl.Float32, 2))
    .to_frame()
    .select(pl.when(pl.Series([True, False])).then("vector"))
    .to_series()
)

ROWS_WITH_NULL = {
    "polars array column": VECTORS.to_frame(),
    "polars array series": VECTORS,
    "arrow dictionary column": pa.table({"x": encode_dictionary([1.5, None]), "y": [0.5, 2.5]}),
    "pandas integer category": pd.DataFrame({"x": pd.Categorical([1, None]), "y": [1, 2]}),
    "pandas Boolean category": pd.DataFrame({"x": pd.Categorical([True, None]), "y": [True, False]}),
    "pandas category with default names": pd.DataFrame({0: pd.Categorical([1, None]), 1: [1, 2]}),
}
ROW_ERROR_PATTERN = r"in row 1|at index \[1|\[1, 0\] is nan"


@pytest.mark.parametrize("case", ROWS_WITH_NULL)
def test_null_coordinate_is_not_imported(new_dataset, case):
    with pytest.raises((TypeError, ValueError), match=ROW_ERROR_PATTERN):
        new_dataset.import_rows(ROWS_WITH_NULL[case], allow_integer_columns=True)


@pytest.mark.parametrize("case", ROWS_WITH_NULL)
def test_null_coordinate_is_not_searched(new_dataset, case):
    new_dataset.import_rows(ROWS_WITH_NULL[case][:1], allow_integer_columns=True)

    with pytest.raises((TypeError, ValueError), match=ROW_ERROR_PATTERN):
        new_dataset.search(ROWS_WITH_NULL[case], 1, include_unindexed=True)


def test_null_in_an_arrow_dictionary_is_no_coordinate(dataset):
    with pytest.raises(TypeError, match=r"got NoneType at index \[1\]"):
        dataset.search(encode_dictionary([0.5, None, 1.5, 2.5]), 1)


def test_null_in_an_arrow_dictionary_is_no_label(new_dataset):
    table = pa.table({"x": [0.5, 1.5], "person": encode_dictionary(["p1", None])})

    with pytest.raises(TypeError, match=r"labels\[1\] must be a string, got None"):
        new_dataset.import_rows(table, label_column="person")

    new_dataset.import_rows(table[:1], label_column="person")
    assert new_dataset.search(np.zeros(1), 1, include_unindexed=True).labels.tolist() == ["p1"]
