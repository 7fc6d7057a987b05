"""Deletions of rows."""

import time
from dataclasses import dataclass

from ._failover import FailoverCaller
from ._records import JsonObject
from ._request import Request, create_write, encode_json

_POLL_SECONDS = 1.0


@dataclass(frozen=True)
class Deletion:
    """`revision` is the revision of the dataset that the deletion created, or that a dry run read."""

    revision: int
    deleted_row_count: int


def delete_rows(caller: FailoverCaller, dataset_path: str, row_filter: JsonObject | None, dry_run: bool) -> Deletion:
    """Submits a deletion, and polls until it is no longer pending."""
    body = encode_json({"filter": row_filter, "dry_run": bool(dry_run)})
    reply = caller.execute_request(create_write("POST", f"{dataset_path}/deletions", body))
    while reply["state"] == "pending":
        time.sleep(_POLL_SECONDS)
        reply = caller.execute_request(Request("GET", f"{dataset_path}/deletions/{reply['revision']:d}"))
    return Deletion(reply["revision"], reply["deleted_row_count"])
