"""Imports and builds on a real cluster."""

import time

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import gngtree
from gngtree._arrays import normalize_rows


def test_memory_layout_and_dtype_do_not_change_the_tree(client, tmp_path):
    rows = np.random.default_rng(1).integers(0, 100, (300, 3))
    np.save(tmp_path / "rows.npy", rows.astype(">f8"))
    variants = [
        rows.tolist(),
        np.asfortranarray(rows, dtype=np.float32),
        np.load(tmp_path / "rows.npy", mmap_mode="r"),
    ]
    digests = set()
    for index, variant in enumerate(variants):
        dataset = client.get_dataset(f"layout-{index}")
        dataset.import_rows(variant)
        digests.add(client.wait_for_build(dataset.submit_build(leaf_size=16).id).tree_digest)

    assert len(digests) == 1


def test_ids_and_labels_continue_across_chunks_and_imports(client, new_dataset):
    rows = np.random.default_rng(2).random((150_000, 64), dtype=np.float32)
    labels = np.array([f"case-{index:040d}" for index in range(len(rows))])

    new_dataset.import_rows(rows[:140_000], labels[:140_000])
    status = new_dataset.import_rows(rows[140_000:], labels[140_000:].tolist())
    client.wait_for_build(new_dataset.submit_build().id)

    assert (status.dimension, status.row_count) == (64, 150_000)
    expected_ids = np.linspace(0, len(rows) - 1, 30, dtype=int)
    result = new_dataset.search(rows[expected_ids], 1)
    assert_array_equal(result.ids[:, 0], expected_ids)
    assert_array_equal(result.labels[:, 0], labels[expected_ids])


def test_long_labels_shrink_the_chunks(client, new_dataset):
    # JSON takes six bytes for each control character, so these labels exceed the body limit of one chunk.
    labels = [f"{index}" + "\x01" * 1_000 for index in range(6_000)]
    new_dataset.import_rows(np.arange(6_000).reshape(-1, 1), labels)
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search([5_999], 1).labels.tolist() == [labels[5_999]]


def test_removing_a_file_keeps_the_other_ids(client, new_dataset):
    file_names = ["../2026/a & b?c=%20+#.npy", "ü.npy"]
    for file_name in file_names:
        new_dataset.import_rows(np.zeros((2, 1)), file_name=file_name)
    files = new_dataset.list_files()
    assert [(file.name, file.first_id) for file in files] == list(zip(file_names, [0, 2], strict=True))

    new_dataset.remove_file(files[0].id)
    client.wait_for_build(new_dataset.submit_build().id)

    assert new_dataset.search_box([0], [0]).ids.tolist() == [2, 3]


def test_invalid_row_in_a_later_chunk_leaves_the_dataset_unchanged(new_dataset):
    new_dataset.import_rows(np.zeros((1, 64)))
    rows = np.zeros((140_000, 64), dtype=np.float32)
    rows[139_999, 5] = np.inf

    with pytest.raises(ValueError, match=r"rows\[139999, 5\] is inf"):
        new_dataset.import_rows(rows)

    assert new_dataset.get_status().row_count == 1


def test_label_that_is_not_a_string_is_refused(new_dataset):
    with pytest.raises(TypeError, match=r"labels\[1\] must be a string, got None"):
        new_dataset.import_rows([[0], [1]], ["a", None])


def test_build_status_and_listings(client, new_dataset):
    new_dataset.import_rows(np.eye(3))
    submitted = new_dataset.submit_build(seed=7, idempotency_key=new_dataset.name)
    statuses = []

    build = client.wait_for_build(submitted.id, on_progress=statuses.append)

    assert (build.state, build.progress, build.seed, build.version) == ("committed", 1, 7, 1)
    assert statuses[-1] == build
    assert build in client.list_builds()
    assert new_dataset.submit_build(seed=7, idempotency_key=new_dataset.name).id == build.id
    status = new_dataset.get_status()
    assert status.versions == (gngtree.Version(1, build.id, 3, build.tree_digest),)
    assert status in client.list_datasets()

    new_dataset.delete()
    with pytest.raises(gngtree.NotFoundError):
        new_dataset.get_status()


def test_normalization_sums_in_dimension_order_like_the_command_line():
    """One of these 1.5 million values differs if the squares are summed pairwise."""
    rows = np.random.default_rng(243).standard_normal((2000, 768), dtype=np.float32)
    squared_lengths = np.zeros(len(rows))
    for column in rows.T.astype(np.float64):
        squared_lengths += column * column

    assert_array_equal(normalize_rows(rows, 0), (rows / np.sqrt(squared_lengths)[:, None]).astype(np.float32))


def test_all_imports_of_a_dataset_are_normalized_or_none(client, new_dataset):
    assert new_dataset.import_rows([[3, 4]], normalize=True).normalized

    with pytest.raises(gngtree.ApiError, match="are normalized"):
        new_dataset.import_rows([[3, 4]])
    with pytest.raises(ValueError, match=r"rows\[1\] is a zero vector"):
        new_dataset.import_rows([[3, 4], [0, 0]], normalize=True)

    client.wait_for_build(new_dataset.submit_build().id)
    assert new_dataset.search_radius([0.6, 0.8], 0).ids.tolist() == [0]


def test_running_import_sends_keepalives_and_can_be_aborted(client, new_dataset, monkeypatch):
    def upload_slowly(*_):
        while sent_paths.count(f"/datasets/{new_dataset.name}/imports") < 2 and time.monotonic() < deadline:
            time.sleep(0.01)
        listed.extend(client.list_imports())
        client.abort_import(listed[0].id)
        return 0

    def record_request(caller, request, *arguments):
        sent_paths.append(request.path)
        return execute_request(caller, request, *arguments)

    listed, sent_paths, deadline = [], [], time.monotonic() + 30
    execute_request = gngtree._failover.FailoverCaller.execute_request
    monkeypatch.setattr("gngtree._failover.FailoverCaller.execute_request", record_request)
    monkeypatch.setattr("gngtree._import._KEEPALIVE_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr("gngtree._import._upload_chunks", upload_slowly)

    with pytest.raises(gngtree.ApiError, match="already aborted"):
        new_dataset.import_rows([[1, 2]])

    assert sent_paths.count(f"/datasets/{new_dataset.name}/imports") >= 2
    assert [(entry.dataset, entry.resumable) for entry in listed] == [(new_dataset.name, False)]
    assert client.list_imports() == []


@pytest.mark.parametrize("offsets", [np.arange(200), np.arange(200) / 400])
def test_axis_that_collapses_in_float32_needs_allow_rounding(new_dataset, offsets):
    rows = np.column_stack([offsets, 1_700_000_000 + offsets])

    with pytest.raises(ValueError, match=r"rows\[1, 1\].*allow_rounding=True"):
        new_dataset.import_rows(rows)

    assert new_dataset.import_rows(rows, allow_rounding=True).row_count == 200


@pytest.mark.parametrize("value", [2**24, -(2.0**24), 2**60])
def test_value_that_float32_changes_by_one_needs_allow_rounding(new_dataset, value):
    rows = np.full((5_000, 1), value)
    assert new_dataset.import_rows(rows).row_count == 5_000
    rows[-1] += np.sign(value)

    with pytest.raises(ValueError, match=r"rows\[4999, 0\].*allow_rounding=True"):
        new_dataset.import_rows(rows)
    with pytest.raises(ValueError, match=r"rows\[0, 0\].*allow_rounding=True"):
        new_dataset.import_rows(rows[-1:])


def test_ordinary_float64_embeddings_import(new_dataset):
    rows = np.random.default_rng(1).normal(loc=[0, 100, 0], scale=[1, 1, 0], size=(50_000, 3))

    assert new_dataset.import_rows(rows).row_count == 50_000
