"""The dataset generations that a client has seen, which keep a lagging node from answering for a deleted dataset."""

import threading
from collections.abc import Mapping

# Exceeds every generation, so a node asks the leader for the current one.
_AFTER_DELETION = 2**63 - 1


class KnownGenerations:
    """The `known_generation` of each dataset, by name. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._generations: dict[str, int] = {}

    def get_snapshot(self) -> Mapping[str, int]:
        """Returns a mapping that later changes leave as it is."""
        return self._generations

    def record_reply(self, name: str, generation: int, snapshot: Mapping[str, int]) -> None:
        """Records the `generation` of a reply. `snapshot` was taken before its request was sent.

        A generation below that of the snapshot comes from the leader. It is accepted unless another reply or a deletion
        has been recorded since.
        """
        with self._lock:
            current = self._generations.get(name, 0)
            if generation > current or (generation < current and current == snapshot.get(name)):
                self._generations = self._generations | {name: generation}

    def record_deletion(self, name: str) -> None:
        with self._lock:
            self._generations = self._generations | {name: _AFTER_DELETION}
