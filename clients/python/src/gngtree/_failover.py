"""Retries of a request across the nodes of a cluster."""

import random
import time
from collections.abc import Sequence
from urllib.parse import urlsplit

from ._errors import ApiError, UnavailableError
from ._http import ConnectionFailedError, HttpSender, NoReplyError, UntrustedCertificateError
from ._records import JsonObject
from ._request import Request
from ._rotation import EndpointRotation

_INITIAL_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_DOUBLINGS = 5

# Frequent retries of a backlog of requests would keep a cluster overloaded.
_MAX_OVERLOAD_BACKOFF_DOUBLINGS = 8

# The failover timeout doubles each round, up to this often, so that a request completes when all nodes are slow.
_MAX_TIMEOUT_DOUBLINGS = 3

_MAX_REPORTED_ENDPOINT_COUNT = 5

# A request tries this many endpoints even after its deadline, so that two faulty ones cannot hide a healthy cluster.
_MIN_ENDPOINT_COUNT = 3
# A refused batch is retried for this many retry timeouts, because many prints at once take minutes.
_BATCH_TIMEOUT_COUNT = 5


class FailoverCaller:
    """Sends queries to the endpoints in turn, and other requests to one until it fails. Thread-safe.

    A delay with exponential backoff follows each round over the endpoints and each "overloaded" reply.
    """

    def __init__(
        self, endpoints: Sequence[str], sender: HttpSender, failover_timeout: float, retry_timeout: float
    ) -> None:
        self._endpoints = [_parse_endpoint(endpoint) for endpoint in endpoints]
        self._sender = sender
        self._failover_timeout = failover_timeout
        self._retry_timeout = retry_timeout
        self._current_index = 0
        self._rotation = EndpointRotation(len(self._endpoints))
        # Until a node has accepted a connection, refusals by all endpoints mean wrong settings rather than a restart.
        self._cluster_reached = False

    def execute_request(self, request: Request, endpoint_offset: int = 0) -> JsonObject:
        """Returns the first successful reply, starting `endpoint_offset` endpoints after the current one."""
        endpoint_count = len(self._endpoints)
        first_index = self._current_index + endpoint_offset
        if request.is_query and self._retry_timeout > 0:
            first_index = self._rotation.select_endpoint(first_index)
        reported_error: UnavailableError | None = None
        failure_messages: dict[int, str] = {}
        first_failure_time = 0.0
        round_index = 0
        backoff_count = 0
        has_unanswered_attempt = False
        timeout_count = 1
        untrusted_count = 0
        while True:
            failover_timeout = self._failover_timeout * 2 ** min(round_index, _MAX_TIMEOUT_DOUBLINGS)
            for step in range(endpoint_count):
                index = (first_index + step) % endpoint_count
                try:
                    reply = self._sender.send_request(self._endpoints[index], request, failover_timeout)
                except UnavailableError as error:
                    failure_messages[index] = error.detail
                    is_overloaded = error.code == "overloaded"
                    # An overload usually concerns the whole cluster; skipping endpoints would send all queries to one.
                    if not is_overloaded:
                        self._rotation.record_failure(index)
                    if not isinstance(error, ConnectionFailedError):
                        self._cluster_reached = True
                        has_unanswered_attempt |= not is_overloaded
                    if self._current_index == index:
                        self._current_index = (index + 1) % endpoint_count
                    untrusted_count += isinstance(error, UntrustedCertificateError)
                    if round_index == 0 and untrusted_count == endpoint_count:
                        raise ApiError("unauthenticated", error.detail) from error.__cause__
                    if reported_error is None:
                        first_failure_time = time.monotonic()
                    if is_overloaded and request.is_query_batch:
                        timeout_count = _BATCH_TIMEOUT_COUNT
                    deadline = first_failure_time + timeout_count * self._retry_timeout
                    if len(failure_messages) >= min(endpoint_count, _MIN_ENDPOINT_COUNT):
                        deadline = min(deadline, request.deadline)
                    # A node's own explanation takes precedence over another node's missing reply.
                    if not isinstance(error, NoReplyError) or isinstance(reported_error, NoReplyError | None):
                        reported_error = error
                    all_refused = step == endpoint_count - 1 and not self._cluster_reached
                    if all_refused or time.monotonic() >= deadline:
                        cause = reported_error.__cause__
                        if isinstance(reported_error, NoReplyError) and len(failure_messages) > 1:
                            summary = _summarize_failures(list(failure_messages.values()), endpoint_count)
                            raise NoReplyError("unavailable", summary) from cause
                        raise reported_error from cause
                    # Immediate retries would multiply the load on an overloaded cluster by the number of endpoints.
                    if step == endpoint_count - 1 or is_overloaded:
                        max_doublings = _MAX_OVERLOAD_BACKOFF_DOUBLINGS if is_overloaded else _MAX_BACKOFF_DOUBLINGS
                        backoff_seconds = _INITIAL_BACKOFF_SECONDS * 2 ** min(backoff_count, max_doublings)
                        time.sleep(min(backoff_seconds * random.uniform(0.5, 1), max(0, deadline - time.monotonic())))
                        backoff_count += 1
                except ApiError as error:
                    is_write = "Idempotency-Key" in request.headers
                    if error.code == "unauthenticated" and has_unanswered_attempt and is_write:
                        # The cluster cannot record this refusal, and the silent node may accept other tokens.
                        problem = "the outcome is unknown, because one attempt got no result and the next was refused"
                        raise UnavailableError("unavailable", f"{problem}: {error.detail}") from error
                    raise
                else:
                    self._cluster_reached = True
                    return reply
            round_index += 1


def _summarize_failures(messages: list[str], endpoint_count: int) -> str:
    """`messages` has the last failure of each endpoint that was tried."""
    parts = messages[:_MAX_REPORTED_ENDPOINT_COUNT]
    if len(messages) > len(parts):
        parts.append(f"and {len(messages) - len(parts)} more")
    return f"tried {len(messages)} of {endpoint_count} endpoints without a reply: {'; '.join(parts)}"


def _parse_endpoint(text: str) -> str:
    endpoint = text.strip().rstrip("/")
    problem = f"an endpoint must be a URL such as http://HOST:PORT or https://HOST:PORT, got {text!r}"
    try:
        url = urlsplit(endpoint)
        port = url.port
    except ValueError as error:
        raise ValueError(problem) from error
    if url.scheme not in ("http", "https") or not url.hostname or port == 0 or url.query or url.fragment:
        raise ValueError(problem)
    return endpoint
