"""The files that nodes keep because a restore or a forced recovery has dropped them from the catalog."""

from collections.abc import Iterator
from dataclasses import dataclass
from urllib.parse import quote

from ._failover import FailoverCaller
from ._records import JsonObject
from ._request import Request


@dataclass(frozen=True)
class OrphanedFile:
    """A file of the import or build `owner_id`, of which each of `nodes` has a copy."""

    name: str
    owner_id: int
    kind: str
    index: int
    byte_count: int
    nodes: tuple[str, ...]


@dataclass(frozen=True)
class OrphanList:
    """The orphaned files of all nodes except `unreachable_nodes`."""

    files: tuple[OrphanedFile, ...]
    unreachable_nodes: tuple[str, ...]


class Orphans:
    """Lists, reads and purges orphaned files. `Client.get_orphans` returns it."""

    def __init__(self, caller: FailoverCaller) -> None:
        self._caller = caller

    def list_files(self) -> OrphanList:
        return _parse_list(self._caller.execute_request(Request("GET", "/orphans")))

    def read_rows(self, node: str, file_name: str) -> Iterator[JsonObject]:
        """Yields the rows of the copy on `node`, each with the fields that the file stores, such as `vector`."""
        path = f"/nodes/{quote(node, safe='')}/orphans/{quote(file_name, safe='')}"
        first_row = 0
        while True:
            page = self._caller.execute_request(Request("GET", f"{path}?first_row={first_row}"))
            yield from page["rows"]
            first_row += len(page["rows"])
            if first_row >= page["row_count"]:
                return

    def purge_files(self, owner_id: int) -> OrphanList:
        """Deletes the files of `owner_id` on all reachable nodes for good, and returns the remaining ones."""
        return _parse_list(self._caller.execute_request(Request("DELETE", f"/orphans/{owner_id:d}")))


def _parse_list(reply: JsonObject) -> OrphanList:
    return OrphanList(tuple(_parse_file(file) for file in reply["files"]), tuple(reply["unreachable_nodes"]))


def _parse_file(file: JsonObject) -> OrphanedFile:
    return OrphanedFile(
        file["name"], file["owner_id"], file["kind"], file["index"], file["byte_count"], tuple(file["nodes"])
    )
