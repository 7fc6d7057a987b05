"""Requests whose duration grows with the dataset, against a stub node that withholds its reply."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import gngtree

REQUEST_TIMEOUT = 0.1
# Each probe follows a delay of 0.5 s, so this many probes exceed the request timeout.
PROBE_COUNT = 3
REPLY = b'{"revision": 1, "row_count": 2, "state": "complete", "deleted_row_count": 2, "updated_row_count": 2}'


@contextmanager
def run_node(activity):
    """Yields a dataset at a node that reports `activity` for a write, and answers it after PROBE_COUNT probes."""
    probes = threading.Semaphore(0)
    request_ids = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request_ids.append(self.headers["Gngtree-Request-Id"])
            if all(probes.acquire(timeout=60) for _ in range(PROBE_COUNT)):
                self.send_reply(REPLY, {})

        def do_GET(self):
            is_known = self.headers["Gngtree-Probed-Request-Id"] in request_ids
            self.send_reply(b"{}", {"Gngtree-Request-Active": activity} if is_known else {})
            probes.release()

        def send_reply(self, body, headers):
            self.send_response(200)
            for name, value in (headers | {"Content-Length": str(len(body))}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            endpoint = f"http://127.0.0.1:{server.server_port}"
            yield gngtree.Client(endpoint, request_timeout=REQUEST_TIMEOUT, retry_timeout=0).get_dataset("prints")
        finally:
            probes.release(PROBE_COUNT)
            server.shutdown()


def test_attempt_outlasts_the_request_timeout_while_the_node_serves_it():
    with run_node("true") as dataset:
        assert dataset.export_rows("s3://bucket/prefix", on_workers=True).row_count == 2


@pytest.mark.parametrize(
    "submit_edit",
    [
        lambda dataset: dataset.delete_rows({"label": {"eq": "a"}}),
        lambda dataset: dataset.update_rows({"label": {"eq": "a"}}, {"label": "b"}),
        lambda dataset: dataset.recover_deletions(apply=True),
    ],
    ids=["delete_rows", "update_rows", "recover_deletions"],
)
def test_edit_outlasts_the_request_timeout_while_the_node_serves_it(submit_edit):
    with run_node("true") as dataset:
        assert submit_edit(dataset).revision == 1


def test_attempt_ends_once_the_node_no_longer_serves_it():
    with run_node("false") as dataset, pytest.raises(gngtree.UnavailableError, match=r"no reply within 0\.1 s"):
        dataset.export_rows("s3://bucket/prefix", on_workers=True)


@pytest.mark.parametrize("on_workers", [False, True])
@pytest.mark.parametrize("location", ["s3a://bucket/prefix", "S3://bucket/prefix", "gs://bucket/prefix"])
def test_url_with_another_scheme_is_no_directory(new_dataset, monkeypatch, tmp_path, location, on_workers):
    monkeypatch.chdir(tmp_path)

    with pytest.raises(ValueError, match="must be a directory, or an s3:// URL"):
        new_dataset.export_rows(location, on_workers=on_workers)
