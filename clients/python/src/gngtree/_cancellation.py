"""Closes the connection of an abandoned attempt, so that a paused node drops its request instead of applying it."""

import socket
import threading
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection


class Cancellation:
    """Connects the thread of an exchange with the thread that may cancel it. urllib3 has no such operation."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._is_cancelled = False

    def bind_thread(self) -> None:
        _current_cancellation.set(self)

    def register_socket(self, connected_socket: socket.socket) -> None:
        with self._lock:
            if self._is_cancelled:
                raise ConnectionAbortedError("the attempt was cancelled")
            self._socket = connected_socket

    def cancel_exchange(self) -> None:
        with self._lock, suppress(OSError):
            self._is_cancelled = True
            if self._socket is not None:
                # SSLSocket.shutdown would discard the TLS state that the other thread is using.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)


_current_cancellation: ContextVar[Cancellation] = ContextVar("cancellation")


class _CancellableConnection(HTTPConnection):
    def send(self, data: Any) -> None:
        if self.sock is None:
            self.connect()
        _current_cancellation.get().register_socket(self.sock)
        super().send(data)


class _CancellableTlsConnection(_CancellableConnection, HTTPSConnection):
    pass


class _CancellablePool(urllib3.HTTPConnectionPool):
    ConnectionCls = _CancellableConnection


class _CancellableTlsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _CancellableTlsConnection


POOL_CLASSES_BY_SCHEME: dict[str, type[urllib3.HTTPConnectionPool]] = {
    "http": _CancellablePool,
    "https": _CancellableTlsPool,
}
