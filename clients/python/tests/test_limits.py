"""Pins every limit that the client duplicates to the real server: the value passes, and the next one is refused."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import gngtree
from gngtree import _limits
from gngtree._import import _MAX_COLUMNS_BODY_BYTES
from gngtree._request import Request, encode_json


def send_request(client, method, path, body):
    """Bypasses the client's own checks."""
    return client._caller.execute_request(Request(method, path, body))


def encode_batch(k_values):
    return encode_json({"queries": [{"type": "knn", "vector": [0], "k": k} for k in k_values]})


def split_sum(total):
    return [min(_limits.MAX_K, total - start) for start in range(0, total, _limits.MAX_K)]


@pytest.fixture(scope="module")
def small_dataset(client):
    dataset = client.get_dataset("limits")
    dataset.import_rows([[0], [1], [2]])
    client.wait_for_build(dataset.submit_build().id)
    return dataset


@pytest.mark.parametrize(
    ("limit", "create_body"),
    [
        (_limits.MAX_K, lambda k: encode_batch([k])),
        (_limits.MAX_BATCH_QUERY_COUNT, lambda query_count: encode_batch([1] * query_count)),
        (_limits.MAX_BATCH_NEIGHBOR_COUNT, lambda total: encode_batch(split_sum(total))),
        (_limits.MAX_JSON_BODY_BYTES, lambda byte_count: encode_batch([1]).ljust(byte_count)),
        (
            _limits.MAX_PAGE_SIZE,
            lambda limit: encode_json({"queries": [{"type": "box", "lower": [0], "upper": [0], "limit": limit}]}),
        ),
    ],
)
def test_query_limit_is_that_of_the_server(client, small_dataset, limit, create_body):
    path = f"/datasets/{small_dataset.name}/query-batch"

    assert send_request(client, "POST", path, create_body(limit))["answers"][0]["ids"][0] == 0
    with pytest.raises(gngtree.ApiError, match=str(limit)):
        send_request(client, "POST", path, create_body(limit + 1))


def test_label_body_limit_is_that_of_the_server(client, new_dataset):
    body = encode_json({"dimension": 1, "expected_row_count": 1})
    import_path = f"/imports/{send_request(client, 'POST', f'/datasets/{new_dataset.name}/imports', body)['id']}"
    labels_body = encode_json({"labels": ["a"]}).ljust(_MAX_COLUMNS_BODY_BYTES)

    send_request(client, "PUT", f"{import_path}/chunks/0/labels", labels_body)
    with pytest.raises(gngtree.ApiError, match=str(_MAX_COLUMNS_BODY_BYTES)):
        send_request(client, "PUT", f"{import_path}/chunks/0/labels", labels_body + b" ")
    send_request(client, "DELETE", import_path, None)


def test_dataset_names_are_those_of_the_server(client):
    assert client.get_dataset("0aZ._-".ljust(128, "x")).import_rows([[0]]).row_count == 1
    body = encode_json({"dimension": 1, "expected_row_count": 1})
    for name in ("x" * 129, "_a", "-a", ".a", "a+b", "a~b"):
        with pytest.raises(ValueError, match="dataset name"):
            client.get_dataset(name)
        with pytest.raises(gngtree.ApiError, match="name"):
            send_request(client, "POST", f"/datasets/{name}/imports", body)


@pytest.mark.parametrize("k", [390, 391, 976, 977, 9_999, 10_000])
def test_search_splits_queries_whose_sum_of_k_exceeds_a_batch(small_dataset, k):
    nearest_ids = np.arange(256) % 3

    result = small_dataset.search(nearest_ids.reshape(-1, 1), k)

    assert result.ids.shape == (256, k)
    assert_array_equal(result.ids[:, 0], nearest_ids)


def test_range_search_shrinks_pages_whose_labels_exceed_an_answer(client, new_dataset):
    labels = [f"{index:01024d}" for index in range(131_073)]
    new_dataset.import_rows(np.zeros((len(labels), 1)), labels)
    client.wait_for_build(new_dataset.submit_build().id)

    hits = new_dataset.search_box([0], [0])

    assert_array_equal(hits.ids, np.arange(len(labels)))
    assert_array_equal(hits.labels, np.array(labels, dtype=object))
    new_dataset.delete()


def test_batches_leave_room_for_a_large_filter(new_dataset):
    vectors = np.random.default_rng(5).normal(size=(200, 256))
    new_dataset.import_rows(vectors, [f"p{index}" for index in range(200)])
    row_filter = {"label": {"not_in": [f"excluded-{index:05}" for index in range(20_000)]}}

    result = new_dataset.search(vectors, 1, filter=row_filter, include_unindexed=True)

    assert_array_equal(result.ids[:, 0], np.arange(200))
