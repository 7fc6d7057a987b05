"""Authentication, failover and retries against a real cluster."""

import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest
import urllib3
from numpy.testing import assert_array_equal

import gngtree
from gngtree._generations import KnownGenerations
from gngtree._request import Request


@contextmanager
def pause_processes(*pids):
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextmanager
def run_proxy(cluster, choose_fault):
    """Yields the endpoint of a proxy that forwards each request and then applies `choose_fault(method, path)`.

    The fault is "drop" to close the connection, "cut" to do so within the header, an HTTP status to reply with, or None
    to pass the reply on.
    """
    pools = urllib3.PoolManager(ca_certs=str(cluster.ca_certificate))

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name: value for name, value in self.headers.items() if name != "Host"}
            reply = pools.request(self.command, cluster.endpoints[1] + self.path, body=body, headers=headers)
            fault = choose_fault(self.command, self.path)
            if fault is None:
                self.send_response(reply.status)
                self.send_header("Content-Length", str(len(reply.data)))
                self.end_headers()
                self.wfile.write(reply.data)
            elif fault == "cut":
                self.wfile.write(f"HTTP/1.1 {reply.status} \r\nContent-Le".encode())
            elif fault != "drop":
                self.send_error(fault)

        do_GET = do_POST = do_PUT = do_DELETE = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, pools:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.fixture
def refusing_endpoint():
    """A port that is bound, so that no other process takes it, but does not listen."""
    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        yield f"https://127.0.0.1:{bound_socket.getsockname()[1]}"


def test_example_reads_its_settings_from_the_environment(cluster, tmp_path):
    environment = os.environ | {
        "GNGTREE_ENDPOINT": ", ".join(cluster.endpoints),
        "GNGTREE_TOKEN": cluster.read_token("admin"),
        "GNGTREE_CA_CERTIFICATE": str(cluster.ca_certificate),
    }
    example = Path(__file__).parents[1] / "examples/search.py"

    output = subprocess.check_output([sys.executable, example], env=environment, cwd=tmp_path, text=True, timeout=300)

    assert output.splitlines() == [
        "nearest rows: [40 41 42]",
        "squared distances: [0. 0. 0.]",
        "labels within 0.5 of row 42: ['print-42']",
    ]


def test_query_token_searches_but_does_not_build(cluster, dataset, rows):
    restricted = cluster.create_client(token=cluster.read_token("query")).get_dataset(dataset.name)

    assert restricted.search(rows[0], 1).distances[0] == 0
    with pytest.raises(gngtree.ApiError) as error:
        restricted.submit_build()
    assert error.value.code == "forbidden"


@pytest.mark.parametrize(("option", "message"), [("token", "GNGTREE_TOKEN"), ("ca_certificate", "set ca_certificate")])
def test_missing_credential_is_named(cluster, option, message):
    with pytest.raises(gngtree.ApiError, match=message) as error:
        cluster.create_client(**{option: None}).list_datasets()
    assert error.value.code == "unauthenticated"


def test_certificate_for_another_host_is_refused(cluster):
    # 127.1 resolves to 127.0.0.1, but the certificate does not name it.
    client = cluster.create_client(cluster.endpoints[1].replace("127.0.0.1", "127.1"))

    with pytest.raises(gngtree.ApiError, match=r"127\.1.*host from cluster\.json"):
        client.list_datasets()


def test_fails_over_from_a_refused_connection(cluster, dataset, refusing_endpoint):
    client = cluster.create_client([refusing_endpoint, cluster.endpoints[1]])

    assert client.get_dataset(dataset.name).get_status() == dataset.get_status()


def test_does_not_retry_if_no_endpoint_ever_accepted_a_connection(refusing_endpoint):
    with pytest.raises(gngtree.UnavailableError, match=f"{refusing_endpoint}: cannot connect"):
        gngtree.Client(refusing_endpoint, retry_timeout=float("inf")).list_datasets()


@pytest.mark.parametrize(("endpoint_count", "omitted_parts"), [(2, []), (5, []), (300, ["and 295 more"])])
def test_names_the_first_five_unreachable_endpoints(refusing_endpoint, endpoint_count, omitted_parts):
    endpoints = [f"{refusing_endpoint}/{index}" for index in range(endpoint_count)]

    with pytest.raises(gngtree.UnavailableError) as error:
        gngtree.Client(endpoints).list_datasets()

    summary, details = str(error.value).split(": ", 1)
    assert summary == f"tried {endpoint_count} of {endpoint_count} endpoints without a reply"
    assert [part.split(": cannot connect")[0] for part in details.split("; ")] == endpoints[:5] + omitted_parts


def test_fails_over_from_a_paused_node_without_the_request_timeout(cluster, dataset, rows):
    handle = cluster.create_client(cluster.endpoints[1:], request_timeout=86_400).get_dataset(dataset.name)
    expected = handle.search(rows[:5], 3)

    with pause_processes(cluster.pids[1]):
        assert_array_equal(handle.search(rows[:5], 3).ids, expected.ids)


def test_reports_unavailable_after_the_retry_timeout(cluster):
    client = cluster.create_client(cluster.endpoints[1], failover_timeout=0.1, retry_timeout=0.2)

    with pause_processes(cluster.pids[1]), pytest.raises(gngtree.UnavailableError, match=cluster.endpoints[1]):
        client.list_datasets()


def test_backs_off_after_each_overloaded_reply(monkeypatch):
    """The first four delays take at least 375 ms, so the retry timeout expires by the fifth attempt."""
    attempted_endpoints = []

    def refuse_request(_sender, endpoint, *_):
        attempted_endpoints.append(endpoint)
        raise gngtree.UnavailableError("overloaded", "too many queries")

    monkeypatch.setattr("gngtree._http.HttpSender.send_request", refuse_request)
    client = gngtree.Client([f"http://127.0.0.1:{7400 + index}" for index in range(20)], retry_timeout=0.35)

    with pytest.raises(gngtree.UnavailableError, match="too many queries"):
        client.list_datasets()
    assert len(attempted_endpoints) <= 5


def test_waits_for_a_slow_reply_while_the_node_answers_probes(cluster):
    probes = threading.Semaphore(0)

    def delay_reply(method, path):
        if path == "/v1/node":
            probes.release()
        else:
            # Five probe delays exceed the failover timeout.
            for _ in range(5):
                probes.acquire(timeout=60)

    with run_proxy(cluster, delay_reply) as endpoint:
        start_time = time.monotonic()
        cluster.create_client(endpoint, retry_timeout=0).list_datasets()
        assert time.monotonic() - start_time > 2


@pytest.mark.parametrize("fault", ["drop", "cut", 503])
def test_writes_apply_once_when_each_first_reply_is_lost(cluster, client, new_dataset, fault):
    seen_requests = set()

    def fail_first_attempt(method, path):
        is_first_attempt = (method, path) not in seen_requests
        seen_requests.add((method, path))
        return fault if is_first_attempt and method != "GET" else None

    with run_proxy(cluster, fail_first_attempt) as endpoint:
        handle = cluster.create_client(endpoint).get_dataset(new_dataset.name)
        handle.import_rows(np.eye(3), ["a", "b", "c"])
        build = client.wait_for_build(handle.submit_build().id)

        assert new_dataset.get_status().row_count == 3
        assert [other.id for other in client.list_builds() if other.dataset == new_dataset.name] == [build.id]

        handle.delete()


def test_retried_deletion_spares_a_dataset_created_in_between(cluster, new_dataset):
    new_dataset.import_rows(np.eye(3))
    recreated = threading.Event()

    def recreate_and_drop_first_reply(method, path):
        if method != "DELETE" or recreated.is_set():
            return None
        recreated.set()
        new_dataset.import_rows(np.eye(2))
        return "drop"

    with run_proxy(cluster, recreate_and_drop_first_reply) as endpoint:
        cluster.create_client(endpoint).get_dataset(new_dataset.name).delete()

    assert new_dataset.get_status().row_count == 2


def test_search_restarts_when_its_version_is_retired_between_batches(cluster, client, new_dataset):
    new_dataset.import_rows([[5]])
    client.wait_for_build(new_dataset.submit_build().id)
    client._caller.execute_request(Request("PUT", f"/datasets/{new_dataset.name}/retention?version_count=1"))

    def switch_version_once(_method, path):
        if path.endswith("/query-batch") and new_dataset.get_status().row_count == 1:
            new_dataset.import_rows([[0]])
            client.wait_for_build(new_dataset.submit_build().id)

    with run_proxy(cluster, switch_version_once) as endpoint:
        handle = cluster.create_client(endpoint).get_dataset(new_dataset.name)
        result = handle.search(np.zeros((300, 1)), 1)
        with pytest.raises(gngtree.NotFoundError, match="no version 1"):
            handle.search([0], 1, version=1)

    assert (result.version, result.ids.tolist()) == (2, [[1]] * 300)


@pytest.mark.parametrize(("operator", "expected_ids"), [("in", [1, 3]), ("not_in", [0, 2])])
@pytest.mark.parametrize(("method", "arguments"), [("search_box", ([0], [9])), ("search_radius", ([0], 9))])
def test_restarted_range_search_keeps_the_values_of_iterators(
    cluster, client, new_dataset, monkeypatch, method, arguments, operator, expected_ids
):
    new_dataset.import_rows([[0], [1], [2], [3]], attributes={"finger": [0, 1, 0, 1]})
    client.wait_for_build(new_dataset.submit_build().id)
    client._caller.execute_request(Request("PUT", f"/datasets/{new_dataset.name}/retention?version_count=1"))
    monkeypatch.setattr("gngtree._dataset._DEFAULT_PAGE_SIZE", 1)
    builds = []

    def switch_version_once(_method, path):
        if path.endswith("/query") and not builds:
            builds.append(client.wait_for_build(new_dataset.submit_build().id))
            new_dataset.search([0], 1, min_version=2)

    with run_proxy(cluster, switch_version_once) as endpoint:
        search = getattr(cluster.create_client(endpoint).get_dataset(new_dataset.name), method)
        hits = search(*arguments, filter={"finger": {operator: iter([1])}}, attributes=iter(["finger"]))

    assert (hits.version, hits.ids.tolist(), list(hits.attributes)) == (2, expected_ids, ["finger"])


def test_labels_stay_aligned_if_the_first_labels_arrive_between_pages(cluster, new_dataset, monkeypatch):
    new_dataset.import_rows([[0], [1]])
    monkeypatch.setattr("gngtree._dataset._DEFAULT_PAGE_SIZE", 2)

    def import_labels_once(_method, path):
        if path.endswith("/query") and new_dataset.get_status().row_count == 2:
            new_dataset.import_rows([[2]], ["p2"])
            new_dataset.search([0], 1, include_unindexed=True)

    with run_proxy(cluster, import_labels_once) as endpoint:
        hits = (
            cluster.create_client(endpoint).get_dataset(new_dataset.name).search_box([0], [9], include_unindexed=True)
        )

    assert (hits.ids.tolist(), hits.labels.tolist()) == ([0, 1, 2], ["", "", "p2"])


def test_keeps_a_connection_pool_for_each_endpoint():
    endpoints = [f"http://127.0.0.1:{7400 + index}" for index in range(16)]
    pools = gngtree.Client(endpoints)._sender._pools

    first_pools = list(map(pools.connection_from_url, endpoints))

    assert list(map(pools.connection_from_url, endpoints)) == first_pools


def test_reads_name_the_newest_generation_that_the_client_has_seen(cluster, new_dataset, monkeypatch):
    old_generation = new_dataset.import_rows([[1]]).generation
    client = cluster.create_client()
    handle = client.get_dataset(new_dataset.name)
    spy = Mock(wraps=client._caller.execute_request)
    monkeypatch.setattr(client._caller, "execute_request", spy)

    handle.delete()
    generation = new_dataset.import_rows([[2]]).generation
    client.wait_for_build(new_dataset.submit_build().id)

    assert generation > old_generation
    assert handle.search([0], 1).distances == [4]
    assert json.loads(spy.call_args.args[0].body)["known_generation"] == 2**63 - 1
    assert client.get_dataset(handle.name).get_row(0) == [2]
    assert f"/rows/0?known_generation={generation}&" in spy.call_args.args[0].path

    for observe_dataset in (handle.get_status, client.list_datasets, lambda: handle.import_rows([[4]])):
        new_dataset.delete()
        generation = new_dataset.import_rows([[3]]).generation
        observe_dataset()
        assert handle.get_row(0) == [3]
        assert f"?known_generation={generation}&" in spy.call_args.args[0].path


def test_delayed_reply_does_not_undo_a_second_deletion():
    generations = KnownGenerations()
    generations.record_deletion("d")
    delayed = generations.get_snapshot()

    generations.record_deletion("d")
    after_deletion = generations.get_snapshot()
    generations.record_reply("d", 4, delayed)

    assert generations.get_snapshot() == after_deletion


def test_waiting_ends_at_the_timeout_or_on_cancellation(cluster, client, new_dataset):
    new_dataset.import_rows(np.eye(3))
    coordinator_client = cluster.create_client(cluster.endpoints[0])

    # Without workers the build cannot commit.
    with pause_processes(*cluster.pids[1:]):
        build = coordinator_client.get_dataset(new_dataset.name).submit_build()
        with pytest.raises(TimeoutError, match=f"build {build.id} is still"):
            coordinator_client.wait_for_build(build.id, timeout=0)
        assert coordinator_client.cancel_build(build.id).state == "cancelled"

    with pytest.raises(gngtree.BuildError, match="was cancelled"):
        client.wait_for_build(build.id)


def test_upgrade_status_lists_each_node_and_zone(cluster):
    status = cluster.create_client().get_upgrade_status()

    assert status.feature_level == 2
    assert {zone.name for zone in status.zones} == {node.zone for node in status.nodes}
    assert all(zone.can_stop == (not zone.obstacles) for zone in status.zones)
    assert {(node.min_feature_level, node.max_feature_level) for node in status.nodes} == {(1, 2)}


def test_finalize_upgrade_returns_the_feature_level(cluster):
    assert cluster.create_client().finalize_upgrade() == 2
