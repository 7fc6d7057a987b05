"""Data frames, masked arrays and single values on a real cluster."""

import sqlite3
from collections import deque
from contextlib import closing, nullcontext

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import gngtree
from gngtree._columns import ColumnNames, check_aliases
from gngtree._failover import FailoverCaller


def create_frame(names, values=(1.5, 2.5, 3.5)):
    return pd.DataFrame([values], columns=names)


@pytest.mark.parametrize(
    "names", [["x", "y", "z"], [400, 500, 600], pd.MultiIndex.from_tuples([("a", "min"), ("a", "max"), ("b", "min")])]
)
def test_data_frame_with_permuted_columns_is_refused(new_dataset, names):
    frame = create_frame(names)
    assert new_dataset.import_rows(frame).column_names == tuple(map(str, names))

    with pytest.raises(gngtree.ApiError) as refusal:
        new_dataset.import_rows(frame.iloc[:, ::-1])

    assert f"axis 0 is '{names[2]}' in the import, but '{names[0]}'" in str(refusal.value)
    assert new_dataset.import_rows(frame).row_count == 2


@pytest.mark.parametrize("convert", [pa.Table.from_pandas, pa.RecordBatch.from_pandas])
def test_arrow_table_with_permuted_columns_is_refused(new_dataset, convert):
    new_dataset.import_rows(convert(create_frame(["x", "y", "z"])))

    with pytest.raises(gngtree.ApiError, match="axis 0 is 'z' in the import, but 'x'"):
        new_dataset.import_rows(convert(create_frame(["z", "y", "x"])))


@pytest.mark.parametrize("names", [["width", "height", "depth"], [400, 500, 600]])
def test_query_that_permutes_the_names_of_a_later_import_is_refused(client, new_dataset, names):
    new_dataset.import_rows(create_frame(["0", "1", "2"], (3.5, 2.5, 1.5)))
    frame = create_frame(names)
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search(frame, 1).ids.tolist() == [[1]]
    with pytest.raises(ValueError, match="in another order"):
        new_dataset.search(frame.iloc[:, ::-1], 1)


def test_names_are_compared_with_the_words_of_a_title():
    aliases = [("height", "mm", "pc1"), ("y", "x")]

    for names in (("height_mm", "PC 1"), ("x", "y"), ("mm", "kg")):
        check_aliases("rows", ColumnNames(names), ("x", "y"), aliases)
    with pytest.raises(ValueError, match="in another order"):
        check_aliases("rows", ColumnNames(("PC 1", "height_mm")), ("x", "y"), aliases)


def test_partly_shared_names_are_refused_and_other_names_are_read_by_position(new_dataset):
    new_dataset.import_rows(create_frame(["a", "b", "c"]))

    with pytest.raises(ValueError, match="share only some names"):
        new_dataset.import_rows(create_frame(["b", "a", "d"]))

    for names in (["A", "B", "C"], ["x", "y", "column_names"], None):
        new_dataset.import_rows(create_frame(names))
    assert [new_dataset.get_row(row_id).tolist() for row_id in range(4)] == [[1.5, 2.5, 3.5]] * 4


@pytest.mark.parametrize(("names", "is_refused"), [(["b", "a", "d"], True), (["a", "b", "c"], False), (None, False)])
def test_names_are_compared_with_those_of_a_concurrent_first_import(new_dataset, names, is_refused):
    class ImportingLabels(list):
        def __getitem__(self, index):
            new_dataset.import_rows(create_frame(names))
            return super().__getitem__(index)

    with pytest.raises(ValueError, match="share only some names") if is_refused else nullcontext():
        new_dataset.import_rows(create_frame(["a", "b", "c"]), ImportingLabels(["label"]))

    assert new_dataset.get_status().row_count == (1 if is_refused else 2)


def test_commit_stays_conditional_beside_continuous_unnamed_imports(new_dataset, monkeypatch):
    execute_request = FailoverCaller.execute_request
    commit_paths = []

    def import_before_commit(caller, request, *arguments):
        if "/commit" in request.path:
            commit_paths.append(request.path)
            assert "last_file_id" in request.path
            assert len(commit_paths) <= 2
            with monkeypatch.context() as patch:
                patch.setattr(FailoverCaller, "execute_request", execute_request)
                new_dataset.import_rows(np.ones((1, 3)))
        return execute_request(caller, request, *arguments)

    monkeypatch.setattr(FailoverCaller, "execute_request", import_before_commit)

    assert new_dataset.import_rows(create_frame(["a", "b", "c"])).row_count == 3


def test_default_names_need_no_file_listing(new_dataset, monkeypatch):
    monkeypatch.setattr(gngtree.Dataset, "list_files", lambda _: pytest.fail("import_rows called list_files"))

    for row_count in (1, 2):
        assert new_dataset.import_rows(create_frame(None)).row_count == row_count


def test_names_that_resemble_other_axes_are_refused(client, new_dataset):
    new_dataset.import_rows(create_frame(["width", "height", "depth"]))
    client.wait_for_build(new_dataset.submit_build().id)
    displaced = create_frame(["Height_mm", "width (mm)", "depth_mm"])

    with pytest.raises(ValueError, match="resemble"):
        new_dataset.import_rows(displaced)
    with pytest.raises(ValueError, match="resemble"):
        new_dataset.search(displaced, 1)

    assert new_dataset.import_rows(create_frame(["width_mm", "height_mm", "depth_mm"])).row_count == 2


def test_float_names_are_not_default_names(client, new_dataset):
    frame = pd.DataFrame(np.eye(3), columns=[0.0, 1.0, 2.0])
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search(frame.iloc[:, [1, 0, 2]], 1).ids.ravel().tolist() == [0, 1, 2]


def test_permuted_default_names_are_refused(new_dataset):
    frame = create_frame(None)
    assert new_dataset.import_rows(frame).column_names == ()
    with pytest.raises(ValueError, match="default column names"):
        new_dataset.import_rows(frame[[2, 0, 1]])

    new_dataset.delete()
    new_dataset.import_rows(frame[[2, 0, 1]])
    with pytest.raises(gngtree.ApiError, match="axis 0 is '0' in the import, but '2'"):
        new_dataset.import_rows(frame)


def test_named_query_coordinates_are_matched_to_the_axes(client, new_dataset):
    frame = pd.DataFrame(np.eye(3), columns=["x", "y", "z"])
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)
    permuted = frame[["z", "x", "y"]]
    series = permuted.iloc[0]

    assert new_dataset.search(permuted, 1).ids.tolist() == [[0], [1], [2]]
    assert new_dataset.search(series, 1).ids.tolist() == [0]
    assert new_dataset.search_radius(series, 0).ids.tolist() == [0]
    assert new_dataset.search_box(series, series).ids.tolist() == [0]
    with pytest.raises(ValueError, match="share only some names"):
        new_dataset.search(create_frame(["y", "x", "w"]), 1)


def test_digits_as_text_are_names(new_dataset):
    assert new_dataset.import_rows(create_frame(["0", "1", "2"])).column_names == ("0", "1", "2")


def test_list_of_series_is_matched_like_a_data_frame(client, new_dataset):
    frame = pd.DataFrame(np.eye(3), columns=["x", "y", "z"])
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)
    rows = [row for _, row in frame[["z", "x", "y"]].iterrows()]

    assert new_dataset.search(rows, 1).ids.tolist() == [[0], [1], [2]]
    with pytest.raises(gngtree.ApiError, match="axis 0 is 'z' in the import"):
        new_dataset.import_rows(rows)
    with pytest.raises(ValueError, match="different column names"):
        new_dataset.import_rows([frame.iloc[0], rows[0]])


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


def test_named_tuples_are_matched_to_the_axes(client, new_dataset):
    frame = pd.DataFrame(np.eye(3), columns=["x", "y", "z (mm)"])
    new_dataset.import_rows(frame)
    client.wait_for_build(new_dataset.submit_build().id)

    for names in (["x", "y", "z (mm)"], ["y", "x", "z (mm)"]):
        rows = list(frame[names].itertuples(index=False))
        assert new_dataset.search(rows[0], 1).ids.ravel().tolist() == [0]
        assert new_dataset.search(rows, 1).ids.ravel().tolist() == [0, 1, 2]
    with pytest.raises(ValueError, match="not in the dataset's order"):
        new_dataset.import_rows(rows)
    with pytest.raises(ValueError, match="share only some names"):
        new_dataset.search(next(frame.iloc[:, ::-1].itertuples(index=False)), 1)
    assert new_dataset.import_rows(list(frame.itertuples(index=False))).row_count == 6


def test_database_rows_are_matched_to_the_axes(client, new_dataset):
    with closing(sqlite3.connect(":memory:")) as database:
        database.row_factory = sqlite3.Row
        database.execute("CREATE TABLE points (x, y, z)")
        database.executemany("INSERT INTO points VALUES (?, ?, ?)", np.eye(3).tolist())
        rows = database.execute("SELECT x, y, z FROM points").fetchall()
        permuted_rows = database.execute("SELECT y, x, z FROM points").fetchall()
    new_dataset.import_rows(rows)
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search(permuted_rows[0], 1).ids.ravel().tolist() == [0]
    assert new_dataset.search(permuted_rows, 1).ids.ravel().tolist() == [0, 1, 2]
    with pytest.raises(gngtree.ApiError, match="reorder the columns"):
        new_dataset.import_rows(permuted_rows)


def list_tuples(frame):
    return list(frame.itertuples(index=False))


@pytest.mark.parametrize("convert", [list_tuples, pd.DataFrame, lambda frame: deque(list_tuples(frame))])
@pytest.mark.parametrize("names", [["x", "y", "z (mm)"], ["Co", "CO", "z (mm)"]])
def test_first_import_of_renamed_tuples_records_the_other_names(new_dataset, names, convert):
    frame = create_frame(names)
    new_dataset.import_rows(list_tuples(frame))

    with pytest.raises(ValueError, match="not in the dataset's order"):
        new_dataset.import_rows(convert(frame.iloc[:, [1, 0, 2]]))

    assert new_dataset.import_rows(convert(frame)).row_count == 2


def test_index_of_named_tuples_is_refused(new_dataset):
    with pytest.raises(ValueError, match="index=False"):
        new_dataset.import_rows(list(create_frame(["x", "y", "z"]).itertuples()))


@pytest.mark.xfail(strict=True, reason="K172: itertuples discards the names that are not identifiers")
def test_permuted_renamed_fields_are_refused(new_dataset):
    frame = create_frame(["x", "y (mm)", "z (mm)"])
    new_dataset.import_rows(frame)

    with pytest.raises(ValueError, match="order"):
        new_dataset.import_rows(list_tuples(frame.iloc[:, [0, 2, 1]]))


@pytest.mark.parametrize("backend", ["numpy_nullable", "pyarrow"])
def test_nullable_frame_is_read_unless_a_value_is_missing(new_dataset, backend):
    frame = pd.DataFrame({"x": [1.5, None], "y": [2, 3], "z": [True, False]}).convert_dtypes(dtype_backend=backend)

    with pytest.raises(TypeError, match=r"got NAType at index \[1, 0\]"):
        new_dataset.import_rows(frame)

    new_dataset.import_rows(frame[:1])
    assert new_dataset.get_row(0).tolist() == [1.5, 2, 1]


def test_data_frame_of_labels_is_refused(new_dataset):
    with pytest.raises(TypeError, match="select one column"):
        new_dataset.import_rows(create_frame(None), pd.DataFrame({"case": ["a"]}))
