"""Endpoints that cannot serve a request, and the timeout of a wait."""

import socket
import threading
from collections import Counter
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import chain, repeat
from unittest.mock import Mock

import pytest

import gngtree
from gngtree import _failover
from gngtree._request import Request


@contextmanager
def run_leaderless_node(reply_delay):
    """Yields the endpoint of a node that answers probes, and the other paths, which get 503 after `reply_delay` s."""
    refused_paths = []
    is_stopped = threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/node":
                self.send_response(200)
                self.send_header("Content-Length", "0")
                self.end_headers()
            elif not is_stopped.wait(reply_delay):
                refused_paths.append(self.path)
                self.send_error(503)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", refused_paths
        finally:
            is_stopped.set()
            server.shutdown()


def test_endpoint_with_a_wrong_certificate_is_left(cluster):
    # 127.1 resolves to 127.0.0.1, but the certificate does not name it.
    endpoints = [cluster.endpoints[0].replace("127.0.0.1", "127.1"), cluster.endpoints[1]]

    with gngtree.Client(endpoints, token=cluster.read_token("admin"), ca_certificate=cluster.ca_certificate) as client:
        assert isinstance(client.list_datasets(), list)


def test_wait_for_build_fails_over_after_its_timeout(cluster, dataset):
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        endpoints = [f"https://127.0.0.1:{closed_socket.getsockname()[1]}", cluster.endpoints[0]]

        with cluster.create_client(endpoints) as client:
            build_id = dataset.get_status().versions[0].build_id
            assert client.wait_for_build(build_id, timeout=0).state == "committed"


def test_wait_for_build_times_out_while_no_node_replies():
    with socket.create_server(("127.0.0.1", 0)) as silent_socket:
        client = gngtree.Client(f"http://127.0.0.1:{silent_socket.getsockname()[1]}")

        with pytest.raises(TimeoutError, match="the state of build 1 is unknown"):
            client.wait_for_build(1, timeout=0.1)


def test_wait_for_build_starts_no_retry_after_its_timeout():
    with run_leaderless_node(reply_delay=0) as (endpoint, refused_paths):
        with gngtree.Client(endpoint, retry_timeout=10) as client, pytest.raises(TimeoutError):
            client.wait_for_build(1, timeout=0)

        assert len(refused_paths) <= 1


def test_wait_for_build_ends_an_attempt_while_the_node_answers_probes():
    with run_leaderless_node(reply_delay=30) as (endpoint, refused_paths):
        with gngtree.Client(endpoint, retry_timeout=0) as client, pytest.raises(TimeoutError):
            client.wait_for_build(1, timeout=0)

        assert not refused_paths


def test_queries_go_to_the_healthy_endpoints_in_turn(cluster, dataset, monkeypatch):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        endpoints = [*cluster.endpoints[:2], f"https://127.0.0.1:{unused.getsockname()[1]}"]
        client = cluster.create_client(endpoints)
        spy = Mock(wraps=client._sender.send_request)
        monkeypatch.setattr(client._sender, "send_request", spy)

        for _ in range(30):
            client.get_dataset(dataset.name).search([0, 0, 0, 0], 1)

    counts = Counter(call.args[0] for call in spy.call_args_list)
    assert counts[endpoints[2]] == 1
    assert 13 <= counts[endpoints[1]] <= 15


@pytest.mark.parametrize(
    ("route", "code", "expected_seconds"),
    [
        ("query-batch", "overloaded", 300),
        ("candidates", "overloaded", 300),
        ("query-batch", "unavailable", 60),
        ("query", "overloaded", 60),
    ],
)
def test_only_a_refused_batch_is_retried_for_five_timeouts(monkeypatch, route, code, expected_seconds):
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(_failover, "time", clock)

    def advance_time(seconds):
        clock.monotonic.return_value += seconds

    clock.sleep = advance_time
    # A batch that is admitted at last can still time out.
    errors = map(gngtree.UnavailableError, chain([code], repeat("unavailable")), repeat("refused"))
    sender = Mock(send_request=Mock(side_effect=errors))
    caller = _failover.FailoverCaller(["http://127.0.0.1:1"], sender, 2, 60)

    with pytest.raises(gngtree.UnavailableError, match="refused"):
        caller.execute_request(Request("POST", f"/datasets/gallery/{route}"))
    assert clock.monotonic() == pytest.approx(expected_seconds)


@pytest.mark.xfail(strict=True, reason="K1053: a list that is admitted in a backlog and times out twice is not retried")
def test_candidate_list_outlasts_a_backlog_of_four_minutes(monkeypatch):
    clock = Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(_failover, "time", clock)

    def send_request(*_arguments, **_options):
        if clock.monotonic() + 100 > 240:
            return {}
        clock.monotonic.return_value += 100
        raise gngtree.UnavailableError("unavailable", "the query timed out after 100.0 s")

    caller = _failover.FailoverCaller(["http://127.0.0.1:1"], Mock(send_request=send_request), 2, 60)

    caller.execute_request(Request("POST", "/datasets/gallery/candidates"))
