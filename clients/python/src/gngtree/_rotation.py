"""The spreading of queries over the nodes of a cluster."""

import random
import threading
import time

# A silent endpoint costs a query the failover timeout, so it is seldom tried again.
_SKIP_SECONDS = 60


class EndpointRotation:
    """Gives queries to the endpoints in turn, and skips those that have failed recently. Thread-safe."""

    def __init__(self, endpoint_count: int) -> None:
        self._lock = threading.Lock()
        self._skip_end_times = [-float("inf")] * endpoint_count
        self._has_sent_query = False
        # Random, so that clients with the same list of endpoints do not move in step.
        self._position = random.randrange(endpoint_count)

    def select_endpoint(self, default_index: int) -> int:
        """Returns `default_index`, whose connection is likely open, for the first query and while all are skipped."""
        with self._lock:
            for _ in self._skip_end_times if self._has_sent_query else ():
                self._position = (self._position + 1) % len(self._skip_end_times)
                if time.monotonic() >= self._skip_end_times[self._position]:
                    return self._position
            self._has_sent_query = True
            return default_index

    def record_failure(self, index: int) -> None:
        self._skip_end_times[index] = time.monotonic() + _SKIP_SECONDS
