"""The operations on one dataset."""

import operator
import re
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
from numpy.typing import ArrayLike

from ._arrays import check_array, encode_vector, round_to_float32
from ._errors import NotFoundError
from ._failover import FailoverCaller
from ._import import LabelSequence, import_rows
from ._records import (
    Build,
    DatasetStatus,
    ImportedFile,
    JsonObject,
    parse_build,
    parse_dataset_status,
    parse_imported_file,
)
from ._request import Request, create_idempotency_header, encode_json
from ._results import Hits, Neighbors, merge_pages, parse_hits, stack_neighbors

# The server's limits.
_MAX_K = 10_000
_MAX_BATCH_QUERY_COUNT = 256
_MAX_BODY_BYTES = 1 << 20

# Upper bounds of the JSON text, with the separators.
_MAX_COORDINATE_BYTES = 25
_MAX_QUERY_OVERHEAD_BYTES = 128

# Bounds the size of a reply, which both sides hold in memory.
_MAX_BATCH_HIT_COUNT = 250_000
_DEFAULT_PAGE_SIZE = 250_000


class Dataset:
    """A handle of a dataset, from `Client.get_dataset`. Thread-safe.

    Every search is exact and is answered by one version of the index, however many requests it takes. `version`
    selects that version, and `min_version` is the oldest one that may answer; the default is the latest one.
    Coordinates are rounded to float32, and distances are squared Euclidean distances in float64.
    """

    def __init__(self, caller: FailoverCaller, name: str) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}", name):
            raise ValueError(
                "a dataset name has 1 to 128 letters, digits, '.', '_' or '-', "
                f"and starts with a letter or digit; got {name!r}"
            )
        self.name = name
        self._caller = caller
        self._path = f"/datasets/{name}"

    def __repr__(self) -> str:
        return f"Dataset({self.name!r})"

    def get_status(self) -> DatasetStatus:
        return parse_dataset_status(self._caller.execute_request(Request("GET", self._path)))

    def delete(self) -> None:
        """Deletes the rows and all versions. A missing dataset is no error."""
        with suppress(NotFoundError):
            self._caller.execute_request(Request("DELETE", self._path, headers=create_idempotency_header(None)))

    def import_rows(
        self, rows: ArrayLike, labels: LabelSequence | None = None, *, file_name: str | None = None
    ) -> DatasetStatus:
        """Creates the dataset or appends to it: all rows or none. They become searchable with the next build.

        Args:
            rows: An array of shape (count, dimension). It is read chunk by chunk, so a memory map may exceed memory.
            labels: One string per row, which searches return beside the ids.
            file_name: The name under which `list_files` shows these rows.
        """
        return import_rows(self._caller, self._path, check_array("rows", rows, 2), labels, file_name)

    def list_files(self) -> list[ImportedFile]:
        """Returns the imported files in the order of their row ids."""
        reply = self._caller.execute_request(Request("GET", f"{self._path}/files"))
        return [parse_imported_file(file) for file in reply["files"]]

    def remove_file(self, file_id: int) -> DatasetStatus:
        """Omits the rows of an imported file from later builds. The ids of other rows do not change."""
        request = Request("DELETE", f"{self._path}/files/{file_id:d}", headers=create_idempotency_header(None))
        return parse_dataset_status(self._caller.execute_request(request))

    def submit_build(
        self,
        *,
        seed: int | None = None,
        leaf_size: int | None = None,
        partitions: int | None = None,
        idempotency_key: str | None = None,
    ) -> Build:
        """Queues a build of the current rows; `Client.wait_for_build` waits for it.

        Calls with the same `idempotency_key` return the same build.
        """
        body = encode_json({"seed": seed, "leaf_size": leaf_size, "partitions": partitions})
        request = Request("POST", f"{self._path}/builds", body, create_idempotency_header(idempotency_key))
        return parse_build(self._caller.execute_request(request))

    def search(
        self, queries: ArrayLike, k: int, *, version: int | None = None, min_version: int | None = None
    ) -> Neighbors:
        """Returns the `k` nearest rows of each query: `distances, ids = dataset.search(queries, k)`.

        Queries of shape (count, dimension) give arrays of shape (count, k), and one of shape (dimension,) gives (k,).
        """
        k = operator.index(k)
        if not 1 <= k <= _MAX_K:
            raise ValueError(f"k must be between 1 and {_MAX_K}, got {k}")
        vectors = round_to_float32("queries", check_array("queries", queries, 1, 2))
        matrix = np.atleast_2d(vectors)
        query_bytes = matrix.shape[1] * _MAX_COORDINATE_BYTES + _MAX_QUERY_OVERHEAD_BYTES
        batch_size = max(1, min(_MAX_BATCH_QUERY_COUNT, _MAX_BODY_BYTES // query_bytes, _MAX_BATCH_HIT_COUNT // k))
        version_fields: JsonObject = {"version": version, "min_version": min_version}
        answers: list[Hits] = []
        for start in range(0, len(matrix), batch_size):
            batch = [{"type": "knn", "vector": row, "k": k} for row in matrix[start : start + batch_size].tolist()]
            reply = self._post_json("/query-batch", {"queries": batch} | version_fields)
            answers.extend(parse_hits(answer) for answer in reply["answers"])
            version_fields = {"version": answers[0].version}
        return stack_neighbors(answers, (*vectors.shape[:-1], k))

    def search_radius(
        self, vector: ArrayLike, radius: float, *, version: int | None = None, min_version: int | None = None
    ) -> Hits:
        """Returns all rows whose squared distance from `vector` is at most `radius * radius`."""
        return merge_pages(list(self.iterate_radius_pages(vector, radius, version=version, min_version=min_version)))

    def search_box(
        self, lower: ArrayLike, upper: ArrayLike, *, version: int | None = None, min_version: int | None = None
    ) -> Hits:
        """Returns all rows within the bounds, inclusive."""
        return merge_pages(list(self.iterate_box_pages(lower, upper, version=version, min_version=min_version)))

    def iterate_radius_pages(
        self,
        vector: ArrayLike,
        radius: float,
        *,
        page_size: int = _DEFAULT_PAGE_SIZE,
        version: int | None = None,
        min_version: int | None = None,
    ) -> Iterator[Hits]:
        """Yields the hits of `search_radius` in pages of ascending id ranges. Only the first page can be empty."""
        if not 0 <= radius < np.inf:
            raise ValueError(f"radius must be finite and not negative, got {radius}")
        query = {"type": "radius", "vector": encode_vector("vector", vector), "radius": float(radius)}
        return self._iterate_pages(query, page_size, {"version": version, "min_version": min_version})

    def iterate_box_pages(
        self,
        lower: ArrayLike,
        upper: ArrayLike,
        *,
        page_size: int = _DEFAULT_PAGE_SIZE,
        version: int | None = None,
        min_version: int | None = None,
    ) -> Iterator[Hits]:
        """Yields the hits of `search_box` in pages of ascending id ranges. Only the first page can be empty."""
        query = {"type": "box", "lower": encode_vector("lower", lower), "upper": encode_vector("upper", upper)}
        return self._iterate_pages(query, page_size, {"version": version, "min_version": min_version})

    def _iterate_pages(self, query: JsonObject, page_size: int, version_fields: JsonObject) -> Iterator[Hits]:
        query = query | {"limit": page_size}
        page = parse_hits(self._post_json("/query", query | version_fields))
        yield page
        while len(page) == page_size:
            page = parse_hits(self._post_json("/query", query | {"version": page.version, "after_id": page.ids.max()}))
            if len(page) > 0:
                yield page

    def _post_json(self, suffix: str, fields: JsonObject) -> JsonObject:
        return self._caller.execute_request(Request("POST", self._path + suffix, encode_json(fields)))
