"""Data frames, masked arrays and single values on a real cluster."""

import sqlite3
from collections import deque
from contextlib import closing, nullcontext

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import gngtree


def create_frame(names, values=(1.5, 2.5, 3.5)):
    return pd.DataFrame([values], columns=names)


def list_tuples(frame):
    return list(frame.itertuples(index=False))


def list_database_rows(frame):
    with closing(sqlite3.connect(":memory:")) as database:
        frame.to_sql("points", database, index=False)
        database.row_factory = sqlite3.Row
        return database.execute("SELECT * FROM points").fetchall()


def read_rows(dataset):
    return [dataset.get_row(row_id).tolist() for row_id in range(dataset.get_status().row_count)]


@pytest.mark.parametrize(
    "convert",
    [
        pd.DataFrame,
        pa.Table.from_pandas,
        pa.RecordBatch.from_pandas,
        list_tuples,
        list_database_rows,
        lambda frame: deque(list_tuples(frame)),
        lambda frame: [row for _, row in frame.iterrows()],
        lambda frame: frame.to_dict("records"),
    ],
)
def test_rows_and_queries_are_matched_by_name(client, new_dataset, convert):
    frame = pd.DataFrame(np.eye(3) / 2, columns=["x", "y", "z"])
    permuted = frame[["z", "x", "y"]].rename(columns=str.upper)

    assert new_dataset.import_rows(convert(frame)).column_names == ("x", "y", "z")
    new_dataset.import_rows(convert(permuted))
    client.wait_for_build(new_dataset.submit_build().id)

    assert read_rows(new_dataset) == frame.to_numpy().tolist() * 2
    assert new_dataset.search(convert(permuted), 1).ids.tolist() == [[0], [1], [2]]


def test_single_named_row_is_matched_by_name(client, new_dataset):
    frame = pd.DataFrame(np.eye(3) / 2, columns=["x", "y", "z"])
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)
    permuted = frame[["z", "x", "y"]]

    for row in (permuted.iloc[0], list_tuples(permuted)[0], list_database_rows(permuted)[0]):
        assert new_dataset.search(row, 1).ids.tolist() == [0]
        assert new_dataset.search_radius(row, 0).ids.tolist() == [0]
        assert new_dataset.search_box(row, row).ids.tolist() == [0]
    with pytest.raises(ValueError, match="queries has no column 'z'"):
        new_dataset.search(create_frame(["y", "x", "w"]), 1)


@pytest.mark.parametrize(
    "names",
    [
        ["Co", "CO", "z (mm)"],
        ["0", "1", "2"],
        [0.0, 1.0, 2.0],
        [2, 1, 0],
        [400, 500, 600],
        ["columns", "keys", "column_names"],
        pd.MultiIndex.from_tuples([("a", "min"), ("a", "max"), ("b", "min")]),
    ],
)
def test_any_kind_of_name_identifies_an_axis(new_dataset, names):
    frame = create_frame(names)

    assert new_dataset.import_rows(frame).column_names == tuple(map(str, names))
    new_dataset.import_rows(frame.iloc[:, ::-1])

    assert read_rows(new_dataset) == [[1.5, 2.5, 3.5]] * 2


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (create_frame(["height", "width", "mass"]), "no column 'depth"),
        (create_frame(["a", "b", "c"]), "no column 'width'"),
        (create_frame(["width_mm", "height_mm", "depth_mm"]), "no column 'width'"),
        (create_frame(["width", "height", "depth (mm)", "Width "], (1.5, 2.5, 3.5, 4.5)), "2 columns named 'width'"),
        (list_tuples(create_frame(["width", "height", "depth (mm)"])), "no column 'depth"),
        ([create_frame(["x", "y", "z"]).iloc[0], create_frame(["y", "x", "z"]).iloc[0]], "different column names"),
    ],
)
def test_missing_or_repeated_column_is_refused(new_dataset, rows, message):
    new_dataset.import_rows(create_frame(["width", "height", "depth (mm)"]))

    with pytest.raises(ValueError, match=message):
        new_dataset.import_rows(rows)

    assert new_dataset.get_status().row_count == 1


def test_renamed_and_extra_columns(new_dataset):
    new_dataset.import_rows(create_frame(["width", "height"], (1.5, 2.5)))

    with pytest.warns(UserWarning, match=r"\['mass'\] of rows .* omitted"):
        new_dataset.import_rows(create_frame(["mass", "height", "Breite"]), column_map={"width": "Breite"})

    assert read_rows(new_dataset) == [[1.5, 2.5], [3.5, 2.5]]


def test_unnamed_columns_are_read_by_position(new_dataset):
    new_dataset.import_rows(create_frame(["x", "y", "z"]))

    new_dataset.import_rows(create_frame(None))
    new_dataset.import_rows([[1.5, 2.5, 3.5]])

    assert read_rows(new_dataset) == [[1.5, 2.5, 3.5]] * 3


@pytest.mark.parametrize("names", [["z", "x", "y"], [2, 0, 1]])
def test_dataset_without_names_accepts_named_columns_once_they_are_listed(new_dataset, names):
    assert new_dataset.import_rows(create_frame(None, (1, 2, 3))).column_names == ()
    with pytest.raises(ValueError, match=r"has no column names.*vector_columns"):
        new_dataset.import_rows(create_frame(names))

    new_dataset.import_rows(create_frame(names), vector_columns=sorted(names))
    new_dataset.import_rows(create_frame(names))

    assert read_rows(new_dataset) == [[1, 2, 3], [2.5, 3.5, 1.5], [2.5, 3.5, 1.5]]


def test_list_columns_keep_their_lengths(new_dataset):
    frame = pd.DataFrame({"a": [[0.5, 1.5]], "b": [[2.5]]})
    shifted = pd.DataFrame({"a": [3.5], "b": [[4.5, 5.5]]})
    assert new_dataset.import_rows(frame, vector_columns=["a", "b"]).column_lengths == (2, 1)

    with pytest.raises(gngtree.ApiError, match="1 values in the vector column 'a', but it has 2"):
        new_dataset.import_rows(shifted)
    with pytest.raises(ValueError, match=r"lengths \[1, 2\], but \[2, 1\]"):
        new_dataset.search(shifted, 1)
    assert new_dataset.import_rows(frame[["b", "a"]]).row_count == 2


def test_vector_columns_cannot_contradict_the_schema(new_dataset):
    new_dataset.import_rows(create_frame(["x", "y", "z"]))

    with pytest.raises(gngtree.ApiError, match="vector column 0 is 'y'"):
        new_dataset.import_rows(create_frame(["w", "y", "z"]), vector_columns=["y", "z", "w"])


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (create_frame(["id", "x", "y"], (7, 1.5, 2.5)), r"\['id'\].*allow_integer_columns"),
        (create_frame(["id", "x", "y"], (7.0, 1.5, 2.5)), r"\['id'\].*allow_integer_columns"),
        (create_frame(["name", "x"], ("a", 1.5)), r"\['name'\].*label_column"),
        (create_frame(["box", "x"], ([1.5, 2.5], 3.5)), r"lists \['box'\]; pass vector_columns"),
        (create_frame(["box", "vector"], ([1.5], [2.5])), r"lists \['box', 'vector'\]"),
        (pd.DataFrame({"vector": [[1.5, 2.5], [1.5]]}), r"shape \(1,\) in row 1"),
        (list(create_frame(["x", "y", "z"]).itertuples()), "index=False"),
        (list_tuples(create_frame(["x", "y (mm)", "z (mm)"])), r"\['_1', '_2'\].*pass the data frame"),
    ],
)
def test_first_import_refuses_an_uncertain_vector(new_dataset, rows, message):
    with pytest.raises((TypeError, ValueError), match=message):
        new_dataset.import_rows(rows)


def test_only_the_first_import_needs_allow_integer_columns(new_dataset):
    frame = create_frame(["x", "y"], (1, 2))

    new_dataset.import_rows(frame, allow_integer_columns=True)

    assert new_dataset.import_rows(frame).row_count == 2


@pytest.mark.parametrize("convert", [pd.DataFrame, pa.Table.from_pandas, list_tuples])
def test_list_and_label_columns_are_stored_in_the_schema(client, new_dataset, convert):
    frame = pd.DataFrame({"person": [2**60 + 1, 7], "embedding": [[1, 2], [3, 4]]})

    status = new_dataset.import_rows(convert(frame), label_column="person")
    new_dataset.import_rows(convert(frame.assign(person=["a", "b"])))
    client.wait_for_build(new_dataset.submit_build().id)

    assert (status.column_names, status.label_column) == (("embedding",), "person")
    assert new_dataset.search(convert(frame), 2).labels.tolist() == [[str(2**60 + 1), "a"], ["7", "b"]]
    with pytest.raises(ValueError, match="no column 'person'"):
        new_dataset.import_rows(convert(frame[["embedding"]]))


@pytest.mark.parametrize(("names", "is_refused"), [(["b", "a", "d"], True), (["a", "b", "c"], False), (None, False)])
def test_names_are_compared_with_those_of_a_concurrent_first_import(new_dataset, names, is_refused):
    class ImportingLabels(list):
        def __getitem__(self, index):
            new_dataset.import_rows(create_frame(names))
            return super().__getitem__(index)

    with pytest.raises(gngtree.ApiError, match="vector column 0") if is_refused else nullcontext():
        new_dataset.import_rows(create_frame(["a", "b", "c"]), ImportingLabels(["label"]))

    assert new_dataset.get_status().row_count == (1 if is_refused else 2)


def test_masked_values_are_refused(new_dataset):
    rows = np.ma.masked_equal([[1.0, 2.0], [3.0, -9999.0]], -9999)

    for values in (rows, list(rows)):
        with pytest.raises(ValueError, match=r"rows\[1, 1\] is masked"):
            new_dataset.import_rows(values)
    with pytest.raises(ValueError, match=r"queries\[1\] is masked"):
        new_dataset.search(rows[1], 1)

    assert new_dataset.import_rows(rows[:1]).row_count == 1


def test_row_is_read_back_without_double_rounding(client, new_dataset):
    row = np.array([0x15AE43FD], np.uint32).view(np.float32)
    new_dataset.import_rows([row])
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.get_row(0).tobytes() == row.tobytes()
    assert new_dataset.search_radius(new_dataset.get_row(0), 0).ids.tolist() == [0]


@pytest.mark.parametrize("backend", ["numpy_nullable", "pyarrow"])
def test_nullable_frame_is_read_unless_a_value_is_missing(new_dataset, backend):
    frame = pd.DataFrame({"x": [1.5, None], "y": [2, 3], "z": [True, False]}).convert_dtypes(dtype_backend=backend)

    with pytest.raises(TypeError, match=r"got NAType at index \[1, 0\]"):
        new_dataset.import_rows(frame, allow_integer_columns=True)

    new_dataset.import_rows(frame[:1], allow_integer_columns=True)
    assert new_dataset.get_row(0).tolist() == [1.5, 2, 1]


def test_data_frame_of_labels_is_refused(new_dataset):
    with pytest.raises(TypeError, match="select one column"):
        new_dataset.import_rows(create_frame(None), pd.DataFrame({"case": ["a"]}))


def test_index_of_an_arrow_table_is_no_axis(new_dataset):
    frame = pd.DataFrame({"x": [0.5, 1.5], "y": [2.5, 3.5]}, index=[0.25, 0.75])

    with pytest.warns(UserWarning, match="__index_level_0__"):
        new_dataset.import_rows(pa.Table.from_pandas(frame))

    assert read_rows(new_dataset) == [[0.5, 2.5], [1.5, 3.5]]


def test_text_with_leading_zeros_is_no_integer(new_dataset):
    new_dataset.import_rows([[0.5]], attributes={"person": [7]})

    with pytest.raises(gngtree.ApiError, match="007"):
        new_dataset.import_rows([[1.5]], attributes={"person": ["007"]})


@pytest.mark.parametrize(
    "create_table", [pd.DataFrame, pa.table, lambda columns: pd.DataFrame(columns).convert_dtypes()]
)
def test_integer_above_float64_precision_beside_a_float_column_is_refused(new_dataset, create_table):
    for value in (2**53 + 1, -(2**60) + 1):
        with pytest.raises(ValueError, match="allow_rounding"):
            new_dataset.import_rows(create_table({"x": [value], "y": [0.5]}), vector_columns=["x", "y"])
    assert new_dataset.import_rows(create_table({"x": [2**60], "y": [0.5]}), vector_columns=["x", "y"]).row_count == 1


@pytest.mark.parametrize(
    ("rows", "vector_columns"),
    [
        ({"x": np.array([0.5, 1.5]), "y": np.array([2.5, 3.5])}, ["x", "y"]),
        ({"x": [0.5, 1.5]}, []),
        (pd.Series([0.5, 1.5], index=[3, 7]), []),
    ],
)
def test_column_is_not_stored_as_one_row(new_dataset, rows, vector_columns):
    with pytest.raises(TypeError, match="one row or columns"):
        new_dataset.import_rows(rows, vector_columns=vector_columns)

    assert new_dataset.import_rows([{"x": 0.5, "y": 1.5}]).row_count == 1


def test_nanosecond_timestamps_are_no_integer_labels(new_dataset):
    frame = pd.DataFrame({"x": [0.5], "taken": np.array(["2026-01-01T12:00"], "datetime64[ns]")})

    with pytest.raises(TypeError, match=r"labels\[0\] must be a string"):
        new_dataset.import_rows(frame, label_column="taken")
