"""One attempt of a request at one node."""

import json
import os
import re
import ssl
import threading
import time
from concurrent.futures import Future, wait
from dataclasses import replace
from typing import NamedTuple

import urllib3

from ._cancellation import POOL_CLASSES_BY_SCHEME, Cancellation
from ._errors import ApiError, NotFoundError, UnavailableError
from ._records import JsonObject
from ._request import Request

_MAX_IDLE_CONNECTIONS_PER_NODE = 16

# The share of the failover timeout that passes before each liveness probe.
_PROBE_DELAY_SHARE = 0.25

# Lets a healthy node answer a request whose deadline is near or past.
_MIN_TIMEOUT_SECONDS = 2.0
_LONG_TIMEOUT_SECONDS = 7 * 24 * 3600

# A long-running request waits for so many request timeouts while the probes say nothing about it.
_MAX_UNCONFIRMED_TIMEOUT_COUNT = 30


class NoReplyError(UnavailableError):
    """The node sent no complete reply."""


class ConnectionFailedError(NoReplyError):
    """The connection was refused, or the host name was not resolved."""


class UntrustedCertificateError(ConnectionFailedError):
    """The node's certificate failed verification, so nothing was sent."""


_LIVENESS_PROBE = Request("GET", "/node")


class _Response(NamedTuple):
    """`activity` tells, in the reply to a probe, whether the node serves the request that the probe names.

    Without `has_length`, the end of the connection has ended the reply, possibly within its header.
    """

    status: int
    body: bytes
    activity: str | None
    has_length: bool


class _AttemptTimer:
    """The timeout of one attempt. That of a long-running request restarts while the node confirms that it serves it."""

    def __init__(self, request: Request, timeout: float) -> None:
        self.timeout = timeout
        self._request = request
        self._start_time = self._confirmation_time = self._timeout_start_time = time.monotonic()

    def create_probe(self) -> Request:
        if not self._request.is_long_running:
            return _LIVENESS_PROBE
        headers = {
            "Gngtree-Probed-Request-Id": self._request.headers["Gngtree-Request-Id"],
            "Gngtree-Probed-Request-Age": str(int((time.monotonic() - self._start_time) * 1000)),
        }
        return replace(_LIVENESS_PROBE, headers=headers)

    def record_probe(self, activity: str | None) -> None:
        """A reply without `activity`, such as that of another node behind a load balancer, says nothing."""
        now = time.monotonic()
        if activity == "true":
            self._confirmation_time = now
        is_confirmed = (
            activity != "false" and now - self._confirmation_time < _MAX_UNCONFIRMED_TIMEOUT_COUNT * self.timeout
        )
        if self._request.is_long_running and is_confirmed:
            self._timeout_start_time = now

    def is_expired(self) -> bool:
        return time.monotonic() > self._timeout_start_time + self.timeout


class HttpSender:
    """Sends requests over pooled connections. Thread-safe.

    The kernel of a paused node still accepts connections, and a healthy node may need minutes for a request. To tell
    the two apart, the exchange runs in a daemon thread while the calling thread probes the node.
    """

    def __init__(
        self,
        token: str | None,
        ca_certificate: str | os.PathLike[str] | None,
        request_timeout: float,
        endpoint_count: int,
    ) -> None:
        if token is not None and not re.fullmatch(r"[!-~]+", token):
            raise ValueError("token must consist of printable ASCII characters without spaces")
        self._headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        self._request_timeout = request_timeout
        ca_path = None if ca_certificate is None else _check_certificate_file(ca_certificate)
        self._pools = urllib3.PoolManager(
            num_pools=endpoint_count, maxsize=_MAX_IDLE_CONNECTIONS_PER_NODE, ca_certs=ca_path
        )
        self._pools.pool_classes_by_scheme = POOL_CLASSES_BY_SCHEME

    def send_request(self, endpoint: str, request: Request, failover_timeout: float) -> JsonObject:
        """Returns the reply's JSON body, waiting for as long as the node answers probes within `failover_timeout`."""
        timeout = min(self._request_timeout, max(request.deadline - time.monotonic(), _MIN_TIMEOUT_SECONDS))
        socket_timeout = _LONG_TIMEOUT_SECONDS if request.is_long_running else timeout
        cancellation = Cancellation()
        try:
            response = self._start_exchange(endpoint, request, socket_timeout, cancellation)
            self._wait_for_response(endpoint, response, _AttemptTimer(request, timeout), failover_timeout)
        except BaseException:
            cancellation.cancel_exchange()
            raise
        try:
            status, body, _, has_length = response.result()
        except urllib3.exceptions.HTTPError as error:
            raise _convert_failure(endpoint, error) from error
        if status == 200 and request.binary_prefix and body.startswith(request.binary_prefix):
            return {"content": body}
        return _parse_reply(endpoint, status, body, has_length)

    def close(self) -> None:
        self._pools.clear()

    def _wait_for_response(
        self, endpoint: str, response: Future[_Response], timer: _AttemptTimer, failover_timeout: float
    ) -> None:
        probe_delay = failover_timeout * _PROBE_DELAY_SHARE
        while not wait([response], probe_delay).done:
            probe = self._start_exchange(endpoint, timer.create_probe(), failover_timeout, Cancellation())
            probe_deadline = time.monotonic() + failover_timeout - probe_delay
            wait([response, probe], failover_timeout - probe_delay, return_when="FIRST_COMPLETED")
            if probe.done() and probe.exception() is None:
                timer.record_probe(probe.result().activity)
            elif not wait([response], max(0, probe_deadline - time.monotonic())).done:
                raise NoReplyError("unavailable", f"{endpoint}: no reply to a probe within {failover_timeout} s")
            if timer.is_expired() and not response.done():
                raise NoReplyError("unavailable", f"{endpoint}: no reply within {timer.timeout:g} s")

    def _start_exchange(
        self, endpoint: str, request: Request, timeout: float, cancellation: Cancellation
    ) -> Future[_Response]:
        result: Future[_Response] = Future()

        def run_exchange() -> None:
            cancellation.bind_thread()
            try:
                response = self._pools.request(
                    request.method,
                    f"{endpoint}/v1{request.path}",
                    body=request.body,
                    headers=self._headers | request.headers,
                    timeout=timeout,
                    retries=False,
                    redirect=False,
                )
                activity = response.headers.get("Gngtree-Request-Active")
                has_length = response.chunked or response.headers.get("Content-Length", "").isdigit()
                result.set_result(_Response(response.status, response.data, activity, has_length))
            except Exception as error:
                result.set_exception(error)

        threading.Thread(target=run_exchange, name="gngtree-request", daemon=True).start()
        return result


def _check_certificate_file(path: str | os.PathLike[str]) -> str:
    """Returns the absolute path. urllib3 reads the file only when it connects, and its error would be retried."""
    try:
        ssl.create_default_context(cafile=path)
    except OSError as error:
        raise ValueError(f"ca_certificate '{path}' is not a readable PEM file: {error}") from error
    return os.path.abspath(path)


def _convert_failure(endpoint: str, error: urllib3.exceptions.HTTPError) -> ApiError:
    # The certificate errors of the ssl module and of urllib3 both derive from ValueError.
    if isinstance(error, urllib3.exceptions.SSLError) and any(isinstance(cause, ValueError) for cause in error.args):
        advice = "set ca_certificate to the cluster's ca.pem, and use the node's host from cluster.json"
        return UntrustedCertificateError("unavailable", f"{endpoint}: {error}; {advice}")
    if isinstance(error, urllib3.exceptions.NewConnectionError):
        return ConnectionFailedError("unavailable", f"{endpoint}: cannot connect: {error.__context__}")
    return NoReplyError("unavailable", f"{endpoint}: {error}")


def _parse_reply(endpoint: str, status: int, body: bytes, has_length: bool) -> JsonObject:
    try:
        reply = {} if status == 204 else json.loads(body)
    except ValueError:
        if not has_length:
            detail = f"{endpoint}: the connection closed before the reply with HTTP status {status} had a JSON body"
            raise NoReplyError("unavailable", detail) from None
        reply = None
    if isinstance(reply, dict) and status // 100 == 2:
        return reply
    if isinstance(reply, dict) and "code" in reply and "detail" in reply:
        error_type = {404: NotFoundError, 503: UnavailableError}.get(status, ApiError)
        raise error_type(reply["code"], reply["detail"])
    detail = f"{endpoint}: the reply with HTTP status {status} is not from a gngtree node"
    # A proxy in front of a node reports the node's failure with these statuses.
    if status in (502, 503, 504):
        raise NoReplyError("unavailable", detail)
    raise ApiError("internal", detail)
