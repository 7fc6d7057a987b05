"""Compares searches on a real cluster with a full scan in NumPy."""

import pickle

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import gngtree


def scan_rows(rows, query):
    """Returns the reference distances and the ids of all rows, ordered by (distance, id)."""
    differences = rows.astype(np.float32).astype(np.float64) - query.astype(np.float32).astype(np.float64)
    # Unlike sum, cumsum adds in dimension order.
    distances = np.cumsum(differences * differences, axis=1)[:, -1]
    ids = np.argsort(distances, kind="stable")
    return distances[ids], ids


def test_search_equals_the_scan_over_several_batches(dataset, rows, labels):
    queries = np.random.default_rng(2).normal(size=(1500, 4))

    result = dataset.search(queries, np.int64(7))

    distances, ids = result
    assert (distances.dtype, ids.dtype, result.version) == (np.float64, np.int64, 1)
    expected = [scan_rows(rows, query) for query in queries]
    assert_array_equal(distances, [expected_distances[:7] for expected_distances, _ in expected])
    assert_array_equal(ids, [expected_ids[:7] for _, expected_ids in expected])
    assert_array_equal(result.labels, labels[ids])


@pytest.mark.parametrize(("query_shape", "result_shape"), [((4,), (3,)), ((1, 4), (1, 3)), ((0, 4), (0, 3))])
def test_result_shape_follows_query_shape(dataset, query_shape, result_shape):
    distances, ids = dataset.search(np.zeros(query_shape), 3)

    assert distances.shape == ids.shape == result_shape


def test_search_pads_when_k_exceeds_the_row_count(dataset, rows):
    result = dataset.search([0, 0, 0, 0], len(rows) + 1)

    assert_array_equal(result.ids[:-1], scan_rows(rows, np.zeros(4))[1])
    assert (result.distances[-1], result.ids[-1], result.labels[-1]) == (np.inf, -1, None)


def test_result_survives_pickling(dataset, rows):
    result = dataset.search(rows[:2], 3)

    restored = pickle.loads(pickle.dumps(result))

    assert_array_equal(restored.ids, result.ids)
    assert_array_equal(restored.labels, result.labels)


def test_batches_of_the_maximum_dimension_fit_the_body_limit(client, new_dataset):
    wide_rows = np.random.default_rng(3).normal(scale=1e-4, size=(50, 2048))
    new_dataset.import_rows(wide_rows)
    client.wait_for_build(new_dataset.submit_build().id)

    result = new_dataset.search(wide_rows, 1)

    assert_array_equal(result.ids[:, 0], np.arange(50))
    assert result.labels is None


def test_radius_search_equals_the_scan(dataset, rows, labels):
    distances, ids = scan_rows(rows, rows[0])
    inside = distances <= 0.5 * 0.5

    hits = dataset.search_radius(rows[0], 0.5)

    assert_array_equal(hits.ids, ids[inside])
    assert_array_equal(hits.distances, distances[inside])
    assert_array_equal(hits.labels, labels[hits.ids])


def test_squared_radius_includes_the_row_at_a_returned_distance(dataset, rows):
    query = np.array([0.13, -0.21, 0.34, 0.05])
    distances, ids = scan_rows(rows, query)

    for bound in dataset.search(query, 30).distances:
        assert_array_equal(dataset.search_radius(query, squared_radius=bound).ids, ids[distances <= bound])


def test_row_equals_the_imported_one(dataset, rows):
    row = dataset.get_row(np.int64(7))

    assert row.dtype == np.float32
    assert_array_equal(row, rows[7].astype(np.float32))


def test_box_search_equals_the_scan(dataset, rows):
    lower, upper = np.float32([-0.3] * 4), np.float32([0.4] * 4)

    hits = dataset.search_box(lower, upper)

    assert_array_equal(hits.ids, np.flatnonzero(((lower <= rows) & (rows <= upper)).all(axis=1)))
    assert hits.distances is None


def test_empty_range_gives_empty_arrays(dataset):
    hits = dataset.search_radius([9, 9, 9, 9], 1)

    assert (len(hits), hits.ids.dtype, hits.distances.shape, hits.version) == (0, np.int64, (0,), 1)


@pytest.mark.parametrize(("page_size", "expected_sizes"), [(2_000, [2_000, 2_000, 1_000]), (2_500, [2_500, 2_500])])
def test_radius_pages_hold_every_hit_once(dataset, rows, page_size, expected_sizes):
    pages = list(dataset.iterate_radius_pages(rows[0], 10, page_size=page_size))

    assert [len(page) for page in pages] == expected_sizes
    assert_array_equal(np.concatenate([np.sort(page.ids) for page in pages]), np.arange(len(rows)))


def test_range_search_reads_more_hits_than_one_answer_holds(client, new_dataset):
    many_rows = np.random.default_rng(4).random((1_000_001, 1), dtype=np.float32)
    new_dataset.import_rows(many_rows)
    client.wait_for_build(new_dataset.submit_build().id)

    hits = new_dataset.search_radius([0.5], 1)

    distances, ids = scan_rows(many_rows, np.array([0.5]))
    assert_array_equal(hits.ids, ids)
    assert_array_equal(hits.distances, distances)


def test_pages_stay_on_one_version_while_another_commits(client, new_dataset):
    new_dataset.import_rows(np.zeros((10, 2)))
    client.wait_for_build(new_dataset.submit_build().id)
    pages = new_dataset.iterate_box_pages([0, 0], [0, 0], page_size=4)
    next(pages)

    new_dataset.import_rows(np.zeros((10, 2)))
    client.wait_for_build(new_dataset.submit_build().id)

    assert [(page.version, page.ids.tolist()) for page in pages] == [(1, [4, 5, 6, 7]), (1, [8, 9])]
    assert len(new_dataset.search_box([0, 0], [0, 0], min_version=2)) == 20
    assert new_dataset.search([0, 0], 1, version=1).version == 1


def test_server_errors_carry_their_code(dataset, new_dataset):
    with pytest.raises(gngtree.ApiError, match="dimension") as error:
        dataset.search(np.zeros((1, 5)), 1)
    assert error.value.code == "invalid_request"
    with pytest.raises(gngtree.NotFoundError, match=new_dataset.name):
        new_dataset.search([0], 1)
