"""The import of an array: open, upload chunks in parallel, commit."""

import logging
import re
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from threading import Event, Thread
from typing import Any, NamedTuple
from urllib.parse import quote

from numpy.typing import NDArray

from ._arrays import normalize_rows, round_to_float32
from ._attributes import AttributeColumn
from ._deletions import await_deletion
from ._errors import ApiError
from ._failover import FailoverCaller
from ._records import DatasetStatus, parse_dataset_status
from ._request import Request, create_write, encode_json
from ._rounding import check_rounding

LabelSequence = Sequence[str] | NDArray[Any]

_LOGGER = logging.getLogger("gngtree")
_KEEPALIVE_INTERVAL_SECONDS = 20.0
_PARALLEL_UPLOAD_COUNT = 4
_MAX_COLUMNS_BODY_BYTES = 32 << 20


class _Chunk(NamedTuple):
    rows_body: bytes
    columns_body: bytes | None
    first_row: int


class ImportOptions(NamedTuple):
    file_name: str | None
    column_names: list[str]
    label_column: str | None
    normalize: bool
    allow_rounding: bool
    attributes: Sequence[AttributeColumn] = ()
    replace_by: str | None = None
    column_lengths: Sequence[int] = ()


def import_rows(
    caller: FailoverCaller, dataset_path: str, rows: NDArray[Any], labels: LabelSequence | None, options: ImportOptions
) -> DatasetStatus:
    """Appends all rows or none, with at most five chunks of up to 32 MiB and their labels in memory."""
    if isinstance(labels, str):
        raise TypeError("labels must hold one string per row, got a single string")
    # Iterating over a data frame yields its column names.
    if len(shape := getattr(labels, "shape", ())) > 1:
        raise TypeError(f"labels must hold one string per row, got the shape {shape}; select one column")
    if labels is not None and len(labels) != len(rows):
        raise ValueError(f"got {len(labels)} labels for {len(rows)} rows")
    fields = {
        "dimension": rows.shape[1],
        "expected_row_count": len(rows),
        "column_names": options.column_names,
        **({"column_lengths": list(options.column_lengths)} if options.column_lengths else {}),
        "label_column": options.label_column,
        "attribute_columns": [column.get_definition() for column in options.attributes] or None,
        "normalized": options.normalize,
        "resumable": False,
        "replace_by": options.replace_by,
    }
    begin_request = create_write("POST", f"{dataset_path}/imports", encode_json(fields))
    session = caller.execute_request(begin_request)
    import_path = f"/imports/{session['id']}"
    finished = Event()
    Thread(target=_send_keepalives, args=(caller, begin_request, finished), daemon=True).start()
    try:
        chunks = _split_into_chunks(rows, labels, session["max_chunk_row_count"], options)
        chunk_count = _upload_chunks(caller, import_path, chunks, options.file_name)
        commit_request = create_write("POST", f"{import_path}/commit?chunk_count={chunk_count}")
        status = parse_dataset_status(caller.execute_request(commit_request))
    except BaseException:
        # If the abort fails too, the cluster discards the import once it has been idle for two minutes.
        with suppress(ApiError):
            caller.execute_request(create_write("DELETE", import_path))
        raise
    finally:
        finished.set()
    if status.deleted_row_count is not None:
        await_deletion(caller, dataset_path, status.revision)
    imported_keys = {column.name.strip().lower() for column in options.attributes}
    if missing_names := [name for name, _ in status.attribute_columns if name.strip().lower() not in imported_keys]:
        # A warning could be raised as an exception, although the import is committed.
        _LOGGER.warning("the attributes %s of dataset %s are null in the imported rows", missing_names, status.name)
    return status


def _send_keepalives(caller: FailoverCaller, begin_request: Request, finished: Event) -> None:
    while not finished.wait(_KEEPALIVE_INTERVAL_SECONDS):
        with suppress(ApiError):
            caller.execute_request(begin_request)


def _split_into_chunks(
    rows: NDArray[Any], labels: LabelSequence | None, chunk_row_count: int, options: ImportOptions
) -> Iterator[_Chunk]:
    start = 0
    while start < len(rows):
        end = start + chunk_row_count
        columns_body = _encode_columns(labels, options.attributes, start, end)
        if columns_body is not None and len(columns_body) > _MAX_COLUMNS_BODY_BYTES and chunk_row_count > 1:
            chunk_row_count = min(chunk_row_count, len(rows) - start + 1) // 2
            continue
        values = round_to_float32("rows", rows[start:end], start)
        if not options.allow_rounding:
            check_rounding(rows[start:end], values, start)
        yield _Chunk((normalize_rows(values, start) if options.normalize else values).tobytes(), columns_body, start)
        start = end


def _encode_columns(
    labels: LabelSequence | None, attributes: Sequence[AttributeColumn], start: int, end: int
) -> bytes | None:
    if labels is None and not attributes:
        return None
    values = {column.name: column.encode_values(start, end) for column in attributes}
    checked_labels = None if labels is None else _check_labels(labels[start:end], start)
    return encode_json({"labels": checked_labels, "attributes": values or None})


def _check_labels(labels: LabelSequence, first_row: int) -> list[str]:
    for row, label in enumerate(labels, first_row):
        if not isinstance(label, str):
            raise TypeError(f"labels[{row}] must be a string, got {label!r}")
    return list(labels)


def _upload_chunks(caller: FailoverCaller, import_path: str, chunks: Iterator[_Chunk], file_name: str | None) -> int:
    """Returns the chunk count. Concurrent uploads go through different endpoints."""
    query_string = "" if file_name is None else f"?file={quote(file_name, safe='')}"

    def upload_chunk(index: int, chunk: _Chunk) -> None:
        path, endpoint_offset = f"{import_path}/chunks/{index}", index % _PARALLEL_UPLOAD_COUNT
        caller.execute_request(create_write("PUT", path + query_string, chunk.rows_body), endpoint_offset)
        if chunk.columns_body is not None:
            try:
                caller.execute_request(create_write("PUT", f"{path}/labels", chunk.columns_body), endpoint_offset)
            except ApiError as error:
                # The cluster counts rows from the start of the chunk.
                if (row := re.search(rf"(\d+) of chunk {index}\b", error.detail)) is None:
                    raise
                detail = error.detail.replace(row[0], str(chunk.first_row + int(row[1])), 1)
                raise ApiError(error.code, detail) from None

    chunk_count = 0
    uploads: deque[Future[None]] = deque()
    with ThreadPoolExecutor(_PARALLEL_UPLOAD_COUNT) as executor:
        for chunk in chunks:
            if len(uploads) == _PARALLEL_UPLOAD_COUNT:
                uploads.popleft().result()
            uploads.append(executor.submit(upload_chunk, chunk_count, chunk))
            chunk_count += 1
        for upload in uploads:
            upload.result()
    return chunk_count
