"""The headers that make the outcome of a write final."""

import socket
from contextlib import suppress
from unittest.mock import Mock, patch

import numpy as np
import pytest

import gngtree
from gngtree._http import HttpSender, NoReplyError


@pytest.fixture
def offline_client():
    return gngtree.Client("http://127.0.0.1:1")


def test_every_write_has_its_own_key_and_request_id(offline_client):
    def send_request(_endpoint, request, _timeout):
        if request.method == "PUT" or request.path.endswith("/imports"):
            return {"id": 1, "max_chunk_row_count": 10}
        raise gngtree.ApiError("conflict", "refused")

    dataset = offline_client.get_dataset("prints")
    with patch.object(HttpSender, "send_request", Mock(side_effect=send_request)) as sender:
        for write in (
            lambda: dataset.import_rows(np.ones((1, 2)), ["label"]),
            lambda: offline_client.cancel_build(1),
            lambda: offline_client.abort_import(1),
            lambda: dataset.submit_build(idempotency_key="nightly"),
            lambda: dataset.submit_build(idempotency_key="nightly"),
        ):
            with suppress(gngtree.ApiError):
                write()

    headers = [call.args[1].headers for call in sender.call_args_list if call.args[1].method != "GET"]
    assert len(headers) == 9
    assert len({header["Gngtree-Request-Id"] for header in headers}) == 9
    assert len({header["Idempotency-Key"] for header in headers}) == 8


def test_abandoned_write_closes_its_connection():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        client = gngtree.Client(f"http://127.0.0.1:{listener.getsockname()[1]}", retry_timeout=0)
        with pytest.raises(gngtree.UnavailableError):
            client.cancel_build(1)

        # The connection of the write precedes that of the probe. Its request timeout is 120 s.
        with listener.accept()[0] as connection:
            connection.settimeout(20)
            while connection.recv(4096):
                pass


@pytest.mark.parametrize("first_error_type", [NoReplyError, gngtree.UnavailableError])
def test_unknown_token_after_an_unanswered_attempt_is_an_unknown_outcome(offline_client, first_error_type):
    failures = [first_error_type("unavailable", "no reply"), gngtree.ApiError("unauthenticated", "unknown token")]
    with (
        patch.object(HttpSender, "send_request", Mock(side_effect=failures)),
        pytest.raises(gngtree.UnavailableError, match="unknown token"),
    ):
        offline_client.cancel_build(1)


@pytest.mark.parametrize("key", ["nightly ", " nightly", "\u6307", ""])
def test_key_that_http_cannot_carry_is_refused(offline_client, key):
    with pytest.raises(ValueError, match="idempotency_key must consist"):
        offline_client.get_dataset("prints").submit_build(idempotency_key=key)
