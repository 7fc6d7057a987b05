"""The requests of a search: batches and pages that fit the server's limits, all answered by one version."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import _limits
from ._errors import ApiError, NotFoundError
from ._records import JsonObject
from ._results import Hits, parse_hits

# Upper bounds of the JSON text, with the separators.
_MAX_COORDINATE_BYTES = 25
_MAX_QUERY_OVERHEAD_BYTES = 128
# The fields that select the version, the revision and the generation.
_MAX_BATCH_OVERHEAD_BYTES = 512
# Release 0.5.0 accepts no larger body, so only a large filter makes a batch exceed it.
_PREFERRED_BODY_BYTES = 1 << 20

_MAX_RESTART_COUNT = 3

# Sends a whole print at once, so that each worker scans its codes once for all batches.
_CONCURRENT_BATCH_COUNT = 12

# The other batches wait for the first one, which selects their version.
_FIRST_BATCH_SIZE = 8


class QuerySender(NamedTuple):
    """`send_query` sends fields to a path below that of the dataset, and returns the reply.

    It adds `common_byte_count` bytes to each request, for the filter, the attribute names and the case id.
    """

    send_query: Callable[[str, JsonObject], JsonObject]
    common_byte_count: int


def iterate_neighbors(
    sender: QuerySender, queries: NDArray[np.float32], k: int, version_fields: JsonObject
) -> Iterator[Hits]:
    """Yields the answer for each row of `queries`."""
    query_bytes = queries.shape[1] * _MAX_COORDINATE_BYTES + _MAX_QUERY_OVERHEAD_BYTES
    shared_bytes = _MAX_BATCH_OVERHEAD_BYTES + sender.common_byte_count
    if sender.common_byte_count < _PREFERRED_BODY_BYTES:
        available_bytes = _PREFERRED_BODY_BYTES - shared_bytes
    else:
        available_bytes = min(_PREFERRED_BODY_BYTES, _limits.MAX_JSON_BODY_BYTES - shared_bytes)
    batch_size = min(
        _limits.MAX_BATCH_QUERY_COUNT,
        _limits.MAX_BATCH_NEIGHBOR_COUNT // k,
        max(1, available_bytes // query_bytes),
    )

    def send_batch(rows: NDArray[np.float32], fields: JsonObject) -> list[Hits]:
        batch = [{"type": "knn", "vector": row, "k": k} for row in rows.tolist()]
        return list(map(parse_hits, sender.send_query("/query-batch", {"queries": batch} | fields)["answers"]))

    if len(queries) == 0:
        return
    first_count = len(queries) if len(queries) <= batch_size else min(batch_size, _FIRST_BATCH_SIZE)
    first_answers = send_batch(queries[:first_count], version_fields)
    yield from first_answers
    batches = [queries[start : start + batch_size] for start in range(first_count, len(queries), batch_size)]
    executor = ThreadPoolExecutor(_CONCURRENT_BATCH_COUNT)
    try:
        later_fields = _pin_version(version_fields, first_answers[0].version)
        for answers in executor.map(partial(send_batch, fields=later_fields), batches):
            yield from answers
    finally:
        executor.shutdown(wait=False, cancel_futures=True)


def iterate_pages(sender: QuerySender, query: JsonObject, page_size: int, version_fields: JsonObject) -> Iterator[Hits]:
    """Yields the pages of a range query. Halves `page_size` whenever the labels of a page exceed one answer."""
    if not 1 <= page_size <= _limits.MAX_PAGE_SIZE:
        raise ValueError(f"page_size must be between 1 and {_limits.MAX_PAGE_SIZE}, got {page_size}")
    page_fields = version_fields
    while True:
        try:
            page = parse_hits(sender.send_query("/query", query | page_fields | {"limit": page_size}))
        except ApiError as error:
            if error.code != "too_many_hits" or page_size == 1:
                raise
            page_size //= 2
            continue
        if len(page) > 0 or "after_id" not in page_fields:
            yield page
        if len(page) < page_size:
            return
        page_fields = _pin_version(version_fields, page.version) | {"after_id": page.ids.max()}


def _pin_version(version_fields: JsonObject, version: int) -> JsonObject:
    """Returns the fields of the requests that follow an answer from `version`."""
    return version_fields if version_fields.get("include_unindexed") else {"version": version}


def collect_hits(start_search: Callable[[], Iterator[Hits]]) -> list[Hits]:
    """Returns all that a search yields, and restarts it if its version is retired between two of its requests."""
    restart_count = 0
    while True:
        collected: list[Hits] = []
        try:
            for hits in start_search():
                collected.append(hits)
        except NotFoundError:
            if not collected or restart_count == _MAX_RESTART_COUNT:
                raise
            restart_count += 1
        else:
            return collected
