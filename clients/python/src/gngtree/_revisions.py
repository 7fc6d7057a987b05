"""The dataset revisions that a client has seen, below which no later answer goes."""

import operator
import threading
from collections.abc import Callable

from ._errors import UnavailableError
from ._records import JsonObject

_MAX_ATTEMPT_COUNT = 3


class KnownRevisions:
    """The highest revision of each dataset in an answer from each cluster id. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._revisions: dict[tuple[str | None, str], int] = {}
        self._last_cluster_id: str | None = None
        # The revision and the version of the latest answer.
        self._positions: dict[tuple[str, str], tuple[int, int]] = {}

    def fetch_latest_answers(
        self, name: str, fields: JsonObject, send_query: Callable[[JsonObject], JsonObject]
    ) -> JsonObject:
        """Like `fetch_answers`, but repeats a query for the latest version if its node lags behind an earlier answer.

        A node with a later revision has applied all versions before it.
        """
        known_positions = self._positions
        reply = self.fetch_answers(name, fields, send_query)
        if fields.get("version") is not None:
            return reply
        answer = reply.get("answers", [reply])[0]
        revision, version = known_positions.get((answer["cluster_id"], name), (-1, 0))
        if answer["revision"] == revision and answer["version"] < version:
            reply = self.fetch_answers(name, fields | {"min_version": version}, send_query)
            answer = reply.get("answers", [reply])[0]
        key = (answer["cluster_id"], name)
        with self._lock:
            position = max((answer["revision"], answer["version"]), self._positions.get(key, (-1, 0)))
            self._positions = self._positions | {key: position}
        return reply

    def fetch_answers(
        self, name: str, fields: JsonObject, send_query: Callable[[JsonObject], JsonObject]
    ) -> JsonObject:
        """Sends the greater of the `min_revision` in `fields` and that known from the cluster that answered last.

        Another cluster ignores that bound, so the query is repeated if the answer is below the bound for that cluster.
        """
        requested = 0 if fields.get("min_revision") is None else operator.index(fields["min_revision"])
        if requested < 0:
            raise ValueError(f"min_revision must not be negative, got {requested}")
        for _ in range(_MAX_ATTEMPT_COUNT):
            expected_cluster_id = self._last_cluster_id
            known = self._revisions.get((expected_cluster_id, name), 0)
            bound = {"min_revision": known, "known_cluster_id": expected_cluster_id} if known > requested else {}
            reply = send_query(fields | bound)
            answer = reply.get("answers", [reply])[0]
            cluster_id, revision = answer["cluster_id"], answer["revision"]
            with self._lock:
                self._last_cluster_id = cluster_id
                known = self._revisions.get((cluster_id, name), 0)
                if cluster_id == expected_cluster_id or revision >= max(known, requested):
                    self._revisions[cluster_id, name] = max(known, revision)
                    return reply
        raise UnavailableError("unavailable", "the endpoints belong to clusters with different ids")
