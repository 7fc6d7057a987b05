"""Deletions and corrections of rows, and their erasure."""

import time
from dataclasses import dataclass, fields, replace

from ._failover import FailoverCaller
from ._records import JsonObject
from ._request import Request, create_write, encode_json

_POLL_SECONDS = 1.0


@dataclass(frozen=True)
class Deletion:
    """`revision` is the revision of the dataset that the deletion created, or that a dry run read."""

    revision: int
    deleted_row_count: int


@dataclass(frozen=True)
class Update:
    """`revision` is the revision of the dataset that the update created, or that a dry run read."""

    revision: int
    updated_row_count: int


@dataclass(frozen=True)
class ErasureStatus:
    """What keeps deleted rows on the disks. All of them are erased once `pending_row_count` is 0."""

    revision: int
    pending_row_count: int
    blocking_versions: list[int]
    blocking_builds: list[int]
    compacting_row_count: int
    blocking_nodes: list[str]
    unreachable_nodes: list[str]
    blocking_orphans: list[int]
    blocking_exports: list[int]
    blocking_imports: list[int]
    omitted_directories: list[dict[str, str]]


def fetch_erasure_status(caller: FailoverCaller, dataset_path: str) -> ErasureStatus:
    reply = caller.execute_request(Request("GET", f"{dataset_path}/erasure"))
    reply = {"blocking_imports": [], "omitted_directories": [], **reply}  # A node of release 0.5.0 omits them.
    return ErasureStatus(**{field.name: reply[field.name] for field in fields(ErasureStatus)})


def recover_deletions(caller: FailoverCaller, dataset_path: str, apply: bool) -> Deletion:
    path = f"{dataset_path}/recover-deletions?apply={'true' if apply else 'false'}"
    reply = _submit_edit(caller, path)
    return Deletion(reply["revision"], reply["deleted_row_count"])


def delete_rows(caller: FailoverCaller, dataset_path: str, row_filter: JsonObject | None, dry_run: bool) -> Deletion:
    """Submits a deletion, and polls until it is no longer pending."""
    body = encode_json({"filter": row_filter, "dry_run": bool(dry_run)})
    reply = _submit_edit(caller, f"{dataset_path}/deletions", body)
    if reply["state"] == "pending":
        await_deletion(caller, dataset_path, reply["revision"])
    return Deletion(reply["revision"], reply["deleted_row_count"])


def update_rows(
    caller: FailoverCaller, dataset_path: str, row_filter: JsonObject | None, values: JsonObject | None, dry_run: bool
) -> Update:
    """Submits an update, and polls until it is no longer pending."""
    body = encode_json({"filter": row_filter, "set": values, "dry_run": bool(dry_run)})
    reply = _submit_edit(caller, f"{dataset_path}/updates", body)
    if reply["state"] == "pending":
        await_deletion(caller, dataset_path, reply["revision"])
    return Update(reply["revision"], reply["updated_row_count"])


def await_deletion(caller: FailoverCaller, dataset_path: str, revision: int) -> None:
    """Polls until no deletion or update up to `revision` is pending."""
    while caller.execute_request(Request("GET", f"{dataset_path}/deletions/{revision:d}"))["state"] == "pending":
        time.sleep(_POLL_SECONDS)


def _submit_edit(caller: FailoverCaller, path: str, body: bytes | None = None) -> JsonObject:
    return caller.execute_request(replace(create_write("POST", path, body), is_long_running=True))
