"""Endpoints that cannot serve a request, and the timeout of a wait."""

import socket

import pytest

import gngtree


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
