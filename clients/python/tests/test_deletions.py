"""Deletions of rows."""

import datetime
import enum
import io
import subprocess
from unittest.mock import Mock

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import run_gngtree

from gngtree import ApiError, Deletion, NotFoundError, Update
from gngtree._deletions import delete_rows

PERSON_FILTER = {"person": {"eq": "a"}}


def test_deleted_rows_leave_searches_and_row_reads(client, new_dataset):
    revision = new_dataset.import_rows([[0.5], [1.5], [2.5]], attributes={"person": ["a", "b", "a"]}).revision
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.delete_rows(PERSON_FILTER, dry_run=True) == Deletion(revision, 2)
    with pytest.raises(ApiError, match="filter is empty"):
        new_dataset.delete_rows({})
    assert new_dataset.delete_rows(PERSON_FILTER) == Deletion(revision + 1, 2)

    assert new_dataset.search([0], 2).ids.tolist() == [1, -1]
    assert new_dataset.list_files()[0].deleted_row_count == 2
    with pytest.raises(NotFoundError):
        new_dataset.get_row(0)


def test_updated_rows_keep_their_ids(client, new_dataset):
    attributes = {"person": ["a", "b"], "day": [datetime.date(2020, 1, 1)] * 2}
    revision = new_dataset.import_rows([[0.5], [1.5]], attributes=attributes).revision
    client.wait_for_build(new_dataset.submit_build().id)
    values = {"person": None, "day": datetime.date(2021, 2, 3)}

    assert new_dataset.update_rows(PERSON_FILTER, values, dry_run=True) == Update(revision, 1)
    assert new_dataset.update_rows(PERSON_FILTER, values) == Update(revision + 1, 1)

    corrected = {"person": {"exists": False}, "day": {"gt": "2021-01-01"}}
    assert new_dataset.search([9], 2, filter=corrected).ids.tolist() == [0, -1]


def test_pending_deletion_is_polled(monkeypatch):
    monkeypatch.setattr("gngtree._deletions._POLL_SECONDS", 0)
    replies = [{"revision": 4, "deleted_row_count": 2, "state": state} for state in ("pending", "pending", "complete")]
    caller = Mock(execute_request=Mock(side_effect=replies))

    assert delete_rows(caller, "/datasets/d", PERSON_FILTER, dry_run=False) == Deletion(4, 2)
    assert [call.args[0].path for call in caller.execute_request.call_args_list[1:]] == ["/datasets/d/deletions/4"] * 2


def test_pinned_version_outlasts_the_retention_and_blocks_the_erasure(client, new_dataset):
    new_dataset.import_rows([[0.5], [1.5]], attributes={"person": ["a", "b"]})
    version = client.wait_for_build(new_dataset.submit_build().id).version
    assert new_dataset.pin_version(version).versions[0].pinned
    new_dataset.delete_rows(PERSON_FILTER)
    for _ in range(2):
        client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search([0], 1, version=version).ids.tolist() == [1]
    status = new_dataset.get_erasure_status()
    assert (status.pending_row_count, status.blocking_versions) == (1, [version])
    assert version not in [retained.version for retained in new_dataset.unpin_version(version).versions]
    assert new_dataset.recover_deletions(apply=True) == Deletion(status.revision, 0)


def test_import_replaces_the_rows_of_its_keys(new_dataset):
    first = new_dataset.import_rows([[0.5], [1.5], [2.5]], attributes={"case": [1, 2, None]}, replace_by="case")
    second = new_dataset.import_rows([[3.5], [4.5]], attributes={"case": [1, None]}, replace_by="case")

    assert (first.deleted_row_count, second.deleted_row_count, second.row_count) == (0, 1, 4)
    assert second.revision == first.revision + 1
    with pytest.raises(ApiError, match="replace_by is 'person'"):
        new_dataset.import_rows([[5.5]], attributes={"case": [2]}, replace_by="person")


@pytest.mark.parametrize(
    ("operand", "message"),
    [
        (pd.DataFrame({"person": ["a"]}), "select one column"),
        (pd.DataFrame({"person": ["a"]}).to_numpy(), "select one column"),
        (pa.table({"person": ["a"]}), "select one column"),
        (io.StringIO("a\n"), "is a file"),
        (iter(()), "exhausted"),
    ],
)
def test_operand_that_does_not_iterate_over_its_values_is_refused(new_dataset, operand, message):
    new_dataset.import_rows([[0.5], [1.5]], attributes={"person": ["a", "b"]})

    with pytest.raises((TypeError, ValueError), match=message):
        new_dataset.delete_rows({"person": {"not_in": operand}})

    for values in (pd.Series(["a"]), pa.array(["a"]), iter(["a"]), {"a": 1}.keys()):
        assert new_dataset.delete_rows({"person": {"not_in": values}}, dry_run=True).deleted_row_count == 1


class Finger(str, enum.Enum):
    THUMB = "thumb"
    INDEX = "index"


def test_string_enum_is_stored_and_selected_by_its_value(new_dataset):
    new_dataset.import_rows([[0.5], [1.5], [2.5]], attributes={"finger": [Finger.THUMB, Finger.INDEX, Finger.INDEX]})

    assert new_dataset.get_attributes(0) == {"finger": "thumb"}
    assert new_dataset.delete_rows({"finger": {"not_in": [Finger.INDEX]}}).deleted_row_count == 1


def test_nanoseconds_are_kept_by_every_kind_of_column(new_dataset):
    texts = ["1969-12-31T13:05:00.123456789Z", "2020-01-31T00:00:00.000000001Z"]
    times = np.array([text.removesuffix("Z") for text in texts], "datetime64[ns]")
    zoned_columns = [pl.Series(times).dt.replace_time_zone("UTC"), pd.Series(times).dt.tz_localize("UTC")]
    columns = [times, pl.Series(times), pd.Series(times), pa.array(times), *zoned_columns]
    for column in columns:
        new_dataset.import_rows([[0.5], [1.5]], attributes={"taken:string": column})

    row_count = len(texts) * len(columns)
    assert [new_dataset.get_attributes(row)["taken"] for row in range(row_count)] == texts * len(columns)
    for column in zoned_columns:
        assert new_dataset.delete_rows({"taken": {"in": column}}, dry_run=True).deleted_row_count == row_count


@pytest.mark.parametrize("returning_name", ["a.parquet", "copy.parquet"])
@pytest.mark.usefixtures("environment")
def test_removed_file_is_refused_after_an_edit_whatever_its_columns(new_dataset, tmp_path, capfd, returning_name):
    def import_file(name, *options):
        run_gngtree("dataset", "import", new_dataset.name, tmp_path / name, *options)

    frame = pd.DataFrame({"vector": [[0.5], [1.5]], "person": ["a", "b"], "finger": [1, 2]})
    frame.to_parquet(tmp_path / "a.parquet")
    frame.to_parquet(tmp_path / "copy.parquet", compression="gzip")
    frame.assign(vector=[[2.5], [3.5]]).to_parquet(tmp_path / "b.parquet")
    frame.assign(vector=[[4.5], [5.5]], person="c").to_parquet(tmp_path / "c.parquet")
    import_file("a.parquet", "--attribute-column", "person")
    import_file("b.parquet")
    run_gngtree("dataset", "remove-file", new_dataset.name, "--id", 1)
    new_dataset.delete_rows(PERSON_FILTER)
    import_file("c.parquet", "--attribute-column", "finger")

    with pytest.raises(subprocess.CalledProcessError):
        import_file(returning_name)

    assert "was removed before a deletion" in capfd.readouterr().err
    assert new_dataset.delete_rows(PERSON_FILTER, dry_run=True).deleted_row_count == 0
