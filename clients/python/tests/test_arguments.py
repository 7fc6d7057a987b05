"""Invalid arguments are refused before any request is sent."""

import numpy as np
import pytest

import gngtree

ENDPOINT = "http://127.0.0.1:7400"


@pytest.fixture
def dataset(monkeypatch):
    monkeypatch.setattr("urllib3.PoolManager.request", lambda *_, **__: pytest.fail("a request was sent"))
    return gngtree.Client(ENDPOINT, request_timeout=1, retry_timeout=0).get_dataset("prints")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({}, "GNGTREE_ENDPOINT"),
        ({"endpoints": "w0:7400"}, "must be a URL .* got 'w0:7400'"),
        ({"endpoints": ["http://w0:port"]}, "must be a URL"),
        ({"endpoints": ENDPOINT, "token": "first\nsecond"}, "token must consist"),
        ({"endpoints": ENDPOINT, "ca_certificate": "absent.pem"}, "absent.pem"),
        ({"endpoints": ENDPOINT, "failover_timeout": 0}, "must be positive"),
    ],
)
def test_client_refuses_invalid_options(options, message):
    with pytest.raises(ValueError, match=message):
        gngtree.Client(**options)


@pytest.mark.parametrize("name", ["", "..", "a/b", "a?b", "a\n", "x" * 129])
def test_dataset_name_cannot_change_the_path(name):
    with pytest.raises(ValueError, match="dataset name"):
        gngtree.Client(ENDPOINT).get_dataset(name)


@pytest.mark.parametrize(
    ("queries", "k", "error_type", "message"),
    [
        ([[0, 0], [0, np.nan]], 1, ValueError, r"queries\[1, 1\] is nan"),
        ([1e39], 1, ValueError, r"queries\[0\] is 1e\+39"),
        (np.zeros((1, 1, 1)), 1, ValueError, r"shape .* got \(1, 1, 1\)"),
        ([], 1, ValueError, "dimension >= 1"),
        (["1"], 1, TypeError, "real numbers"),
        ([1j], 1, TypeError, "complex128"),
        ([0], 0, ValueError, "k must be between 1 and 10000, got 0"),
        ([0], 1.5, TypeError, "integer"),
    ],
)
def test_search_refuses_invalid_arguments(dataset, queries, k, error_type, message):
    with pytest.raises(error_type, match=message):
        dataset.search(queries, k)


@pytest.mark.parametrize("radius", [-1, np.nan, np.inf])
def test_radius_search_refuses_invalid_radius(dataset, radius):
    with pytest.raises(ValueError, match="radius must be"):
        dataset.search_radius([0], radius)
    with pytest.raises(ValueError, match="squared_radius must be"):
        dataset.search_radius([0], squared_radius=radius)


@pytest.mark.parametrize("bounds", [{}, {"radius": 1, "squared_radius": 1}])
def test_radius_search_takes_exactly_one_bound(dataset, bounds):
    with pytest.raises(TypeError, match="exactly one of radius and squared_radius"):
        dataset.search_radius([0], **bounds)


@pytest.mark.parametrize("page_size", [0, 1_000_001])
def test_paging_refuses_invalid_page_size(dataset, page_size):
    with pytest.raises(ValueError, match="page_size must be between 1 and 1000000"):
        next(dataset.iterate_box_pages([0], [1], page_size=page_size))


@pytest.mark.parametrize(
    ("rows", "labels", "error_type", "message"),
    [
        ([1, 2], None, ValueError, r"rows must have shape \(count, dimension\)"),
        ([[1], [2]], ["a"], ValueError, "1 labels for 2 rows"),
        ([[1], [2]], "ab", TypeError, "one string per row"),
    ],
)
def test_import_refuses_invalid_arguments(dataset, rows, labels, error_type, message):
    with pytest.raises(error_type, match=message):
        dataset.import_rows(rows, labels)
