"""A real loopback cluster with TLS and tokens, shared by all tests."""

import json
import random
import socket
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import gngtree

LAUNCHER = Path(__file__).parents[3] / "gngtree"
WORKER_COUNT = 3
PORTS_PER_NODE = 3


@dataclass(frozen=True)
class Cluster:
    """Index 0 of `endpoints` and `pids` is the coordinator, and the others are workers."""

    directory: Path
    endpoints: list[str]
    pids: list[int]

    @property
    def ca_certificate(self):
        return self.directory / "ca.pem"

    def read_token(self, role):
        return (self.directory / f"{role}.token").read_text()

    def create_client(self, endpoints=None, **options):
        defaults = {"token": self.read_token("admin"), "ca_certificate": self.ca_certificate}
        return gngtree.Client(endpoints or self.endpoints, **(defaults | options))


def run_gngtree(*arguments):
    command = [LAUNCHER, *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=900).stdout)


def find_free_ports(port_count):
    """Returns the first of `port_count` consecutive free ports, between those of the Java tests."""
    while True:
        first_port = random.randrange(16_400, 19_900)
        try:
            with ExitStack() as sockets:
                for port in range(first_port, first_port + port_count):
                    sockets.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return first_port


@pytest.fixture(autouse=True)
def _clear_environment(monkeypatch):
    for name in ("GNGTREE_ENDPOINT", "GNGTREE_TOKEN", "GNGTREE_CA_CERTIFICATE"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    first_port = find_free_ports((1 + WORKER_COUNT) * PORTS_PER_NODE)
    addresses = [f"127.0.0.1:{first_port + index * PORTS_PER_NODE}" for index in range(1 + WORKER_COUNT)]
    run_gngtree("init", "--secure", "--directory", directory, "--coordinator", addresses[0], "--worker", *addresses[1:])
    try:
        status = run_gngtree("cluster", "start", "--directory", directory)
        yield Cluster(directory, status["endpoints"], [node["pid"] for node in status["nodes"]])
    finally:
        run_gngtree("cluster", "stop", "--directory", directory)


@pytest.fixture(scope="session")
def client(cluster):
    with cluster.create_client() as client:
        yield client


@pytest.fixture(scope="session")
def rows():
    """Coordinates on a grid give duplicate rows and tied distances."""
    return np.random.default_rng(1).integers(-8, 8, (5_000, 4)) * np.float32(0.1)


@pytest.fixture(scope="session")
def labels(rows):
    return np.array([f'<b>"{index}"</b>/..\\ü\U0001f50e' for index in range(len(rows))], dtype=object)


@pytest.fixture(scope="session")
def dataset(client, rows, labels):
    """A dataset of `rows` and `labels` with one version. Tests do not change it."""
    dataset = client.get_dataset("shared")
    dataset.import_rows(rows, labels)
    client.wait_for_build(dataset.submit_build(leaf_size=64).id)
    return dataset


@pytest.fixture
def new_dataset(client):
    """A handle of a dataset that does not exist yet."""
    return client.get_dataset(f"dataset-{random.getrandbits(64)}")


@pytest.fixture
def environment(cluster, monkeypatch):
    monkeypatch.setenv("GNGTREE_ENDPOINT", ",".join(cluster.endpoints))
    monkeypatch.setenv("GNGTREE_TOKEN", cluster.read_token("admin"))
    monkeypatch.setenv("GNGTREE_CA_CERTIFICATE", str(cluster.ca_certificate))
