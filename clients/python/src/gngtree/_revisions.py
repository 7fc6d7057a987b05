"""The dataset revisions that a client has seen, below which no later answer goes."""

import operator
import threading
from collections.abc import Callable

from ._errors import UnavailableError
from ._generations import LINEARIZABLE_GENERATION
from ._records import Build, DatasetStatus, JsonObject

_MAX_ATTEMPT_COUNT = 3


class KnownRevisions:
    """The highest revision of each dataset in an answer from each cluster id. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._revisions: dict[tuple[str | None, str], int] = {}
        self._last_cluster_id: str | None = None
        # The revision and the version of the latest answer.
        self._positions: dict[tuple[str, str], tuple[int, int]] = {}
        # The versions that no answer has confirmed yet. A status has no cluster id, and a recovery may lose a version.
        self._published_versions: dict[str, int] = {}

    def record_build(self, build: Build) -> Build:
        """Records the version of `build`, if it has one, and returns `build`."""
        self._record_publication(build.dataset, build.version or 0)
        return build

    def record_status(self, status: DatasetStatus) -> DatasetStatus:
        """Records the latest version of `status`, and returns `status`."""
        self._record_publication(status.name, max((entry.version for entry in status.versions), default=0))
        return status

    def _record_publication(self, name: str, version: int) -> None:
        with self._lock:
            self._published_versions[name] = max(version, self._published_versions.get(name, 0))

    def fetch_latest_answers(
        self, name: str, fields: JsonObject, send_query: Callable[[JsonObject], JsonObject]
    ) -> JsonObject:
        """Like `fetch_answers`, but repeats a query for the latest version if its node lags behind an earlier reply.

        A node with a later revision has applied all versions before it.
        """
        is_latest = fields.get("version") is None
        published_version = self._published_versions.get(name, 0)
        known_positions = self._positions
        reply = self.fetch_answers(name, fields, send_query)
        answer = _get_first_answer(reply)
        revision, version = known_positions.get((answer["cluster_id"], name), (-1, 0))
        if is_latest and answer["revision"] == revision and answer["version"] < version:
            reply = self.fetch_answers(name, fields | {"min_version": version}, send_query)
        if is_latest and _get_first_answer(reply)["version"] < published_version:
            reply = self.fetch_answers(name, fields | {"known_generation": LINEARIZABLE_GENERATION}, send_query)
        answer = _get_first_answer(reply)
        key = (answer["cluster_id"], name)
        with self._lock:
            position = max((answer["revision"], answer["version"]), self._positions.get(key, (-1, 0)))
            self._positions = self._positions | {key: position}
            if is_latest and self._published_versions.get(name) == published_version:
                del self._published_versions[name]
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
            answer = _get_first_answer(reply)
            cluster_id, revision = answer.get("cluster_id"), answer["revision"]
            if cluster_id is None:
                return reply
            with self._lock:
                self._last_cluster_id = cluster_id
                known = self._revisions.get((cluster_id, name), 0)
                if cluster_id == expected_cluster_id or revision >= max(known, requested):
                    self._revisions[cluster_id, name] = max(known, revision)
                    return reply
        raise UnavailableError("unavailable", "the endpoints belong to clusters with different ids")


def _get_first_answer(reply: JsonObject) -> JsonObject:
    answer: JsonObject = reply.get("answers", [reply])[0]
    return answer
