"""The operations on one dataset."""

import json
import operator
import os
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from urllib.parse import urlencode

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._arrays import round_to_float32
from ._attributes import AttributeTable, list_attribute_columns, split_table
from ._candidates import CandidateList, create_vector_request, parse_candidates
from ._columns import ColumnOptions, bind_queries, bind_rows
from ._deletions import (
    Deletion,
    ErasureStatus,
    Update,
    delete_rows,
    fetch_erasure_status,
    recover_deletions,
    update_rows,
)
from ._errors import NotFoundError
from ._exports import Export, S3Settings, create_worker_request, download_export, upload_export
from ._failover import FailoverCaller
from ._filters import Filter, encode_filter, encode_new_values
from ._generations import KnownGenerations
from ._import import ImportOptions, LabelSequence, import_rows
from ._limits import MAX_K
from ._records import (
    AttributeValue,
    Build,
    DatasetStatus,
    ImportedFile,
    JsonObject,
    parse_build,
    parse_dataset_status,
    parse_imported_file,
)
from ._request import Request, create_idempotency_header, create_write, encode_json
from ._results import Hits, Neighbors, merge_pages, stack_neighbors
from ._revisions import KnownRevisions
from ._search import QuerySender, collect_hits, iterate_neighbors, iterate_pages

# Bounds the size of a reply, which both sides hold in memory.
_DEFAULT_PAGE_SIZE = 250_000


class Dataset:
    """A handle of a dataset, from `Client.get_dataset`. Thread-safe.

    Every search is exact and is answered by one version of the index, however many requests it takes. `version`
    selects that version, and `min_version` is the oldest one that may answer; the default is the latest one.
    `min_revision` is the oldest revision that may answer; the client raises it to the highest of its earlier answers.
    `include_unindexed` adds the rows that were imported since the latest version. No version is then pinned, so each
    request of a large search covers all imports that were acknowledged before it.
    `filter` restricts a search to the rows that meet its conditions, as in `{"finger": {"in": [1, 2]}}`.
    `attributes` names the attribute columns whose values come with each hit. `case_id` goes into the audit log.
    Coordinates are rounded to float32, and distances are squared Euclidean distances in float64.
    The columns of a data frame and the elements of a Series are matched to the dataset's column names.
    """

    def __init__(
        self, caller: FailoverCaller, generations: KnownGenerations, revisions: KnownRevisions, name: str
    ) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,127}", name):
            raise ValueError(
                "a dataset name has 1 to 128 letters, digits, '.', '_' or '-', "
                f"and starts with a letter or digit; got {name!r}"
            )
        self.name = name
        self._caller = caller
        self._generations = generations
        self._revisions = revisions
        self._path = f"/datasets/{name}"

    def __repr__(self) -> str:
        return f"Dataset({self.name!r})"

    def get_status(self) -> DatasetStatus:
        return self._fetch_status(Request("GET", self._path))

    def delete(self) -> None:
        """Deletes the rows and all versions. A missing dataset is no error."""
        with suppress(NotFoundError):
            self._caller.execute_request(Request("DELETE", self._path, headers=create_idempotency_header(None)))
        self._generations.record_deletion(self.name)

    def import_rows(
        self,
        rows: ArrayLike,
        labels: LabelSequence | None = None,
        *,
        vector_columns: str | Sequence[str] = (),
        label_column: str | None = None,
        attribute_columns: str | Sequence[str] = (),
        attributes: AttributeTable | None = None,
        column_map: Mapping[str, str] | None = None,
        allow_integer_columns: bool = False,
        file_name: str | None = None,
        normalize: bool = False,
        allow_rounding: bool = False,
        replace_by: str | None = None,
    ) -> DatasetStatus:
        """Creates the dataset or appends to it: all rows or none.

        Until the next build, only `include_unindexed` finds them.

        Args:
            rows: An array of shape (count, dimension). It is read chunk by chunk, so a memory map may exceed memory.
                The columns of a data frame are matched by name to the schema that the first import stored.
            labels: One string per row, which searches return beside the ids.
            vector_columns: The columns that form the vector. By default they are the schema's, and in a first import
                the only list, or all columns if each holds a fraction.
            label_column: The column that holds the labels. By default it is the schema's.
            attribute_columns: Columns to store as attributes, in addition to the schema's. A name such as
                "enrolled:string" declares the type, also in `attributes`.
            attributes: Attribute columns that are not in `rows`, as a dictionary of sequences or as a data frame.
                A value is a string, a 64-bit integer, a Boolean, a date or None.
            column_map: The name in `rows` of each column of the dataset that has another name there.
            allow_integer_columns: Whether the default vector may include columns that hold no fraction.
            file_name: The name under which `list_files` shows these rows.
            normalize: Whether to scale each row to length 1. All imports of a dataset must agree.
            allow_rounding: Whether to accept values that float32 changes by 1 or more, or merges.
            replace_by: An attribute, or "label". The same commit deletes the earlier rows whose value occurs in `rows`.
        """
        column_options = ColumnOptions(
            _list_names(vector_columns),
            None if label_column is None else str(label_column),
            {str(name): str(source_name) for name, source_name in (column_map or {}).items()},
            allow_integer_columns,
            has_labels=labels is not None,
            attribute_columns=_list_names(attribute_columns),
            separate_attributes={} if attributes is None else split_table(attributes),
        )
        find_status = cache(self._find_status)
        bound = bind_rows(rows, column_options, find_status)
        typed_attributes = list_attribute_columns(
            [*bound.attributes, *column_options.separate_attributes.items()], len(bound.vectors), find_status
        )
        snapshot = self._generations.get_snapshot()
        options = ImportOptions(
            file_name,
            list(bound.vector_columns),
            bound.label_column,
            normalize,
            allow_rounding,
            typed_attributes,
            replace_by,
            bound.column_lengths,
        )
        status = import_rows(
            self._caller, self._path, bound.vectors, bound.labels if labels is None else labels, options
        )
        self._generations.record_reply(self.name, status.generation, snapshot)
        return self._revisions.record_status(status)

    def list_files(self) -> list[ImportedFile]:
        """Returns the imported files in the order of their row ids."""
        reply = self._caller.execute_request(Request("GET", f"{self._path}/files"))
        return [parse_imported_file(file) for file in reply["files"]]

    def remove_file(self, file_id: int) -> DatasetStatus:
        """Omits the rows of an imported file from later builds. The ids of other rows do not change."""
        request = Request("DELETE", f"{self._path}/files/{file_id:d}", headers=create_idempotency_header(None))
        return self._fetch_status(request)

    def delete_rows(self, filter: Filter, *, dry_run: bool = False) -> Deletion:
        """Hides the rows that match `filter` in every version, and omits them from later builds.

        Returns once no request can see them, which takes over two minutes while a node is unreachable.
        With `dry_run`, it only counts them.
        """
        return delete_rows(self._caller, self._path, encode_filter(filter, self.get_status), dry_run)

    def update_rows(self, filter: Filter, values: Mapping[str, AttributeValue], *, dry_run: bool = False) -> Update:
        """Gives the rows that match `filter` new `values` by column, in every version. "label" names the label.

        Ids are unchanged. It waits like `delete_rows`, and with `dry_run` only counts the rows.
        """
        return update_rows(
            self._caller,
            self._path,
            encode_filter(filter, self.get_status),
            encode_new_values(values, self.get_status),
            dry_run,
        )

    def get_erasure_status(self) -> ErasureStatus:
        """Tells whether deleted rows are still on a disk, and what keeps them there."""
        return fetch_erasure_status(self._caller, self._path)

    def recover_deletions(self, *, apply: bool) -> Deletion:
        """Applies or discards the deletions that a restore has lost, after which the dataset answers again."""
        return recover_deletions(self._caller, self._path, apply)

    def export_rows(
        self, location: str | os.PathLike[str], *, on_workers: bool = False, s3: S3Settings | None = None
    ) -> Export:
        """Writes the ids, rows, labels and attributes to a new or empty directory, as Parquet files with a manifest.

        With `on_workers`, the workers write to a directory that they share, or to an `s3://` URL.
        """
        if not on_workers:
            return download_export(self._caller, self._path, os.fspath(location))
        reply = self._caller.execute_request(create_worker_request(f"{self._path}/export", os.fspath(location), s3))
        return Export(reply["revision"], reply["row_count"])

    def restore_rows(
        self, location: str | os.PathLike[str], *, on_workers: bool = False, s3: S3Settings | None = None
    ) -> DatasetStatus:
        """Creates this dataset from an export, with the same ids. The arguments are those of `export_rows`."""
        if not on_workers:
            return upload_export(self._caller, self._path, os.fspath(location), self._fetch_status)
        return self._fetch_status(create_worker_request(f"{self._path}/restore", os.fspath(location), s3))

    def pin_version(self, version: int) -> DatasetStatus:
        """Exempts a retained version from the retention."""
        return self._fetch_status(create_write("PUT", f"{self._path}/pins/{version:d}"))

    def unpin_version(self, version: int) -> DatasetStatus:
        """Subjects a version to the retention again, which can retire it at once."""
        return self._fetch_status(create_write("DELETE", f"{self._path}/pins/{version:d}"))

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
        return self._revisions.record_build(parse_build(self._caller.execute_request(request)))

    def search(
        self,
        queries: ArrayLike,
        k: int,
        *,
        filter: Filter | None = None,
        attributes: str | Sequence[str] = (),
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> Neighbors:
        """Returns the `k` nearest rows of each query: `distances, ids = dataset.search(queries, k)`.

        Queries of shape (count, dimension) give arrays of shape (count, k), and one of shape (dimension,) gives (k,).
        """
        k = operator.index(k)
        if not 1 <= k <= MAX_K:
            raise ValueError(f"k must be between 1 and {MAX_K}, got {k}")
        vectors = self._convert_coordinates("queries", queries, 1, 2)
        matrix = np.atleast_2d(vectors)
        version_fields = _select_version(version, min_version, min_revision, include_unindexed)
        attribute_names = _list_names(attributes)
        sender = self._create_sender(filter, attribute_names, case_id)
        answers = collect_hits(partial(iterate_neighbors, sender, matrix, k, version_fields))
        return stack_neighbors(answers, (*vectors.shape[:-1], k), attribute_names)

    def find_candidates(
        self,
        vectors: ArrayLike,
        group_by: str | Sequence[str],
        *,
        k: int = 1,
        filter: Filter | None = None,
        max_distance: float | None = None,
        limit: int = 20,
        include_matches: bool = False,
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> CandidateList:
        """Ranks groups of rows, such as persons, by the votes of up to 10,000 vectors, in one request.

        Each vector votes once for each group that has a row among its `k` nearest, within `max_distance`.
        `group_by` names the attributes that identify a group, or "label". A row without any of them is in no group.
        """
        matrix = np.atleast_2d(self._convert_coordinates("vectors", vectors, 1, 2))
        fields: JsonObject = {
            "group_by": group_by if isinstance(group_by, str) else _list_names(group_by),
            "k": operator.index(k),
            "filter": encode_filter(filter, self.get_status),
            "max_distance": None if max_distance is None or max_distance == np.inf else float(max_distance),
            "limit": operator.index(limit),
            "include_matches": bool(include_matches),
            "case_id": case_id,
        } | _select_version(version, min_version, min_revision, include_unindexed)
        create_request = partial(create_vector_request, matrix, f"{self._path}/candidates")
        send_query = partial(self._send_with_generation, create_request)
        return parse_candidates(self._revisions.fetch_latest_answers(self.name, fields, send_query))

    def search_radius(
        self,
        vector: ArrayLike,
        radius: float | None = None,
        *,
        squared_radius: float | None = None,
        filter: Filter | None = None,
        attributes: str | Sequence[str] = (),
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> Hits:
        """Returns all rows whose squared distance from `vector` is at most `radius * radius`, or `squared_radius`.

        Pass a distance from another search as `squared_radius`. Its square root is rounded, and may exclude that row.
        """
        query = self._encode_radius_query(vector, radius, squared_radius)
        sender = self._create_sender(filter, attributes, case_id)
        version_fields = _select_version(version, min_version, min_revision, include_unindexed)
        return merge_pages(collect_hits(partial(iterate_pages, sender, query, _DEFAULT_PAGE_SIZE, version_fields)))

    def search_box(
        self,
        lower: ArrayLike,
        upper: ArrayLike,
        *,
        filter: Filter | None = None,
        attributes: str | Sequence[str] = (),
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> Hits:
        """Returns all rows within the bounds, inclusive."""
        query = self._encode_box_query(lower, upper)
        sender = self._create_sender(filter, attributes, case_id)
        version_fields = _select_version(version, min_version, min_revision, include_unindexed)
        return merge_pages(collect_hits(partial(iterate_pages, sender, query, _DEFAULT_PAGE_SIZE, version_fields)))

    def iterate_radius_pages(
        self,
        vector: ArrayLike,
        radius: float | None = None,
        *,
        squared_radius: float | None = None,
        page_size: int = _DEFAULT_PAGE_SIZE,
        filter: Filter | None = None,
        attributes: str | Sequence[str] = (),
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> Iterator[Hits]:
        """Yields the hits of `search_radius` in pages of ascending id ranges. Only the first page can be empty."""
        query = self._encode_radius_query(vector, radius, squared_radius)
        sender = self._create_sender(filter, attributes, case_id)
        version_fields = _select_version(version, min_version, min_revision, include_unindexed)
        return iterate_pages(sender, query, page_size, version_fields)

    def iterate_box_pages(
        self,
        lower: ArrayLike,
        upper: ArrayLike,
        *,
        page_size: int = _DEFAULT_PAGE_SIZE,
        filter: Filter | None = None,
        attributes: str | Sequence[str] = (),
        case_id: str | None = None,
        version: int | None = None,
        min_version: int | None = None,
        min_revision: int | None = None,
        include_unindexed: bool = False,
    ) -> Iterator[Hits]:
        """Yields the hits of `search_box` in pages of ascending id ranges. Only the first page can be empty."""
        query = self._encode_box_query(lower, upper)
        sender = self._create_sender(filter, attributes, case_id)
        version_fields = _select_version(version, min_version, min_revision, include_unindexed)
        return iterate_pages(sender, query, page_size, version_fields)

    def get_row(self, row_id: int, *, filter: Filter | None = None) -> NDArray[np.float32]:
        """Returns the stored vector of a row. The row need not be indexed yet, but must pass `filter`."""
        return np.array(self._fetch_row(row_id, filter)["vector"], dtype=np.float32)

    def get_attributes(self, row_id: int, *, filter: Filter | None = None) -> dict[str, AttributeValue]:
        """Returns all attributes of a row, indexed or not. A date has the form YYYY-MM-DD."""
        return dict(self._fetch_row(row_id, filter).get("attributes", {}))

    def _fetch_row(self, row_id: int, filter: Filter | None) -> JsonObject:
        def create_request(parameters: JsonObject) -> Request:
            query = urlencode({name: value for name, value in parameters.items() if value is not None})
            return Request("GET", f"{self._path}/rows/{row_id:d}" + (f"?{query}" if query else ""))

        fields = {"filter": None if filter is None else json.dumps(encode_filter(filter, self.get_status))}
        return self._revisions.fetch_answers(self.name, fields, partial(self._send_with_generation, create_request))

    def _find_status(self) -> DatasetStatus | None:
        with suppress(NotFoundError):
            return self.get_status()
        return None

    def _convert_coordinates(self, name: str, values: ArrayLike, *allowed_axis_counts: int) -> NDArray[np.float32]:
        """Returns the coordinates of queries in the order of the dataset's axes."""
        return round_to_float32(name, bind_queries(name, values, self.get_status, *allowed_axis_counts))

    def _encode_vector(self, name: str, values: ArrayLike) -> list[float]:
        coordinates: list[float] = self._convert_coordinates(name, values, 1).tolist()
        return coordinates

    def _encode_radius_query(self, vector: ArrayLike, radius: float | None, squared_radius: float | None) -> JsonObject:
        query = {"type": "radius", "vector": self._encode_vector("vector", vector)}
        return query | _encode_radius(radius, squared_radius)

    def _encode_box_query(self, lower: ArrayLike, upper: ArrayLike) -> JsonObject:
        return {
            "type": "box",
            "lower": self._encode_vector("lower", lower),
            "upper": self._encode_vector("upper", upper),
        }

    def _create_sender(
        self, filter: Filter | None, attributes: str | Sequence[str], case_id: str | None
    ) -> QuerySender:
        """Reads the arguments once for all requests and restarts of a search, since they may contain iterators."""
        common_fields = {
            "filter": encode_filter(filter, self.get_status),
            "attributes": _list_names(attributes) or None,
            "case_id": case_id,
        }

        def send_query(suffix: str, fields: JsonObject) -> JsonObject:
            send_fields = partial(self._send_with_generation, partial(_create_json_request, self._path + suffix))
            return self._revisions.fetch_latest_answers(self.name, fields | common_fields, send_fields)

        return QuerySender(send_query, len(encode_json(common_fields)))

    def _send_with_generation(self, create_request: Callable[[JsonObject], Request], fields: JsonObject) -> JsonObject:
        snapshot = self._generations.get_snapshot()
        request = create_request({"known_generation": snapshot.get_generation(self.name)} | fields)
        reply = self._caller.execute_request(request)
        self._generations.record_reply(self.name, reply.get("answers", [reply])[0]["generation"], snapshot)
        return reply

    def _fetch_status(self, request: Request) -> DatasetStatus:
        snapshot = self._generations.get_snapshot()
        reply = self._caller.execute_request(request)
        self._generations.record_reply(self.name, reply["generation"], snapshot)
        return self._revisions.record_status(parse_dataset_status(reply))


def _select_version(
    version: int | None, min_version: int | None, min_revision: int | None, include_unindexed: bool
) -> JsonObject:
    return {
        "version": version,
        "min_version": min_version,
        "min_revision": min_revision,
        "include_unindexed": True if include_unindexed else None,
    }


def _create_json_request(path: str, fields: JsonObject) -> Request:
    return Request("POST", path, encode_json(fields), is_query=True)


def _list_names(names: str | Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(map(str, names))


def _encode_radius(radius: float | None, squared_radius: float | None) -> JsonObject:
    name, value = ("radius", radius) if squared_radius is None else ("squared_radius", squared_radius)
    if value is None or (radius is not None and squared_radius is not None):
        raise TypeError("pass exactly one of radius and squared_radius")
    if not 0 <= value < np.inf:
        raise ValueError(f"{name} must be finite and not negative, got {value}")
    return {name: float(value)}
