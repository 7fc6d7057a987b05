"""Exports and restores."""

import datetime
import os

import pytest

from gngtree import ApiError, Export, NotFoundError


@pytest.fixture
def export_directory(new_dataset, tmp_path):
    attributes = {"id": [7, None, 2**62], "day": [datetime.date(2020, 2, 29), None, None], "person": ["é", "b", None]}
    new_dataset.import_rows([[0.5, 1], [1.5, 2], [2.5, 3]], labels=["x", "y", ""], attributes=attributes)
    new_dataset.import_rows([[3.5, 4]])
    revision = new_dataset.delete_rows({"person": {"eq": "b"}}).revision
    assert new_dataset.export_rows(tmp_path / "export") == Export(revision, 3)
    return tmp_path / "export"


def test_pandas_reads_the_directory(export_directory):
    pytest.importorskip("pyarrow")
    pd = pytest.importorskip("pandas")
    frame = pd.read_parquet(export_directory, dtype_backend="pyarrow").astype(object)

    assert frame["_id"].tolist() == [0, 2, 3]
    assert [list(vector) for vector in frame["vector"]] == [[0.5, 1], [2.5, 3], [3.5, 4]]
    assert frame["label"].tolist() == ["x", "", pd.NA]
    assert frame["id"].tolist() == [7, 2**62, pd.NA]
    assert frame["day"].tolist() == [datetime.date(2020, 2, 29), pd.NA, pd.NA]
    assert frame["person"].tolist() == ["é", pd.NA, pd.NA]


def test_pandas_reads_attributes_whose_names_arrow_reserves(new_dataset, tmp_path):
    pytest.importorskip("pyarrow")
    pd = pytest.importorskip("pandas")
    attributes = {"__filename": ["a.png"], "___filename": ["b.png"], "__batch_index": [7]}
    new_dataset.import_rows([[0.5, 1]], attributes=attributes)
    new_dataset.export_rows(tmp_path / "export")

    frame = pd.read_parquet(tmp_path / "export")
    new_dataset.delete()

    assert frame.loc[0, ["____filename", "___filename", "___batch_index"]].tolist() == ["a.png", "b.png", 7]
    assert set(dict(new_dataset.restore_rows(tmp_path / "export").attribute_columns)) == set(attributes)


def test_export_syncs_the_parent_of_each_directory_that_it_creates(new_dataset, tmp_path, monkeypatch):
    new_dataset.import_rows([[0.5, 1]])
    synced_inodes = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino))

    new_dataset.export_rows(tmp_path / "backups" / "first")

    assert {path.stat().st_ino for path in (tmp_path, *tmp_path.rglob("*"))} == synced_inodes


def test_pandas_keeps_large_integers_beside_nulls_by_default(new_dataset, tmp_path):
    pytest.importorskip("pyarrow")
    pd = pytest.importorskip("pandas")
    persons = [2**60 + 1, 2**60 + 2]
    new_dataset.import_rows([[0.5]])
    new_dataset.import_rows([[1.5], [2.5]], ["a", "b"], attributes={"person": persons, "day": ["2020-02-29", None]})
    new_dataset.export_rows(tmp_path / "export")

    frame = pd.read_parquet(tmp_path / "export")

    assert list(map(int, frame["person"].dropna())) == persons
    assert frame["id"].tolist() == [0, 1, 2]
    assert frame["day"].tolist() == [None, datetime.date(2020, 2, 29), None]


def test_restore_keeps_the_ids(client, new_dataset, export_directory):
    new_dataset.delete()

    assert new_dataset.restore_rows(export_directory).row_count == 3

    client.wait_for_build(new_dataset.submit_build().id)
    assert new_dataset.search([0, 0], 3).ids.tolist() == [0, 2, 3]
    with pytest.raises(FileExistsError, match="new or empty directory"):
        new_dataset.export_rows(export_directory)


def test_damaged_or_incomplete_export_leaves_nothing(client, new_dataset, export_directory):
    new_dataset.delete()
    part = max(export_directory.glob("*.parquet"))
    part.write_bytes(part.read_bytes()[:-1])

    with pytest.raises(ApiError, match=f"damaged: {part.name}"):
        new_dataset.restore_rows(export_directory)
    part.unlink()
    with pytest.raises(FileNotFoundError, match=f"lacks {part.name}"):
        new_dataset.restore_rows(export_directory)

    assert [open_import for open_import in client.list_imports() if open_import.dataset == new_dataset.name] == []
    with pytest.raises(NotFoundError):
        new_dataset.get_status()


def test_workers_refuse_a_directory_that_is_not_allowed(new_dataset, export_directory):
    with pytest.raises(ApiError, match="GNGTREE_IMPORT_SOURCES"):
        new_dataset.export_rows(export_directory / "next", on_workers=True)
    with pytest.raises(ApiError, match="GNGTREE_IMPORT_SOURCES"):
        new_dataset.restore_rows(export_directory, on_workers=True)
    with pytest.raises(ValueError, match="on_workers=True"):
        new_dataset.export_rows("s3://bucket/prefix")
