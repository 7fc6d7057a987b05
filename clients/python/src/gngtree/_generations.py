"""The dataset generations that a client has seen, which keep a lagging node from answering for a deleted dataset."""

import threading
from collections.abc import Mapping
from typing import NamedTuple

# Exceeds every generation, so a node asks the leader for the current one.
LINEARIZABLE_GENERATION = 2**63 - 1


class _Entry(NamedTuple):
    """`change_count` distinguishes two deletions, which store the same `generation`."""

    generation: int
    change_count: int


_UNKNOWN = _Entry(0, 0)


class Snapshot(NamedTuple):
    """The known generations before a request is sent. Later changes leave it as it is."""

    entries: Mapping[str, _Entry]

    def get_generation(self, name: str) -> int | None:
        return self.entries[name].generation if name in self.entries else None


class KnownGenerations:
    """The `known_generation` of each dataset, by name. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[str, _Entry] = {}

    def get_snapshot(self) -> Snapshot:
        return Snapshot(self._entries)

    def record_reply(self, name: str, generation: int, snapshot: Snapshot) -> None:
        """Records the `generation` of a reply. `snapshot` was taken before its request was sent.

        A generation below that of the snapshot comes from the leader. It is accepted unless another reply or a deletion
        has been recorded since.
        """
        with self._lock:
            current = self._entries.get(name, _UNKNOWN)
            is_unchanged = current == snapshot.entries.get(name)
            if generation > current.generation or (generation < current.generation and is_unchanged):
                self._put_generation(name, generation)

    def record_deletion(self, name: str) -> None:
        with self._lock:
            self._put_generation(name, LINEARIZABLE_GENERATION)

    def _put_generation(self, name: str, generation: int) -> None:
        change_count = self._entries.get(name, _UNKNOWN).change_count + 1
        self._entries = self._entries | {name: _Entry(generation, change_count)}
