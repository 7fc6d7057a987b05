"""A request of the HTTP API."""

import json
import math
import operator
import re
import uuid
from dataclasses import dataclass, field

from ._records import JsonObject


@dataclass(frozen=True)
class Request:
    """`path` is relative to /v1. No retry starts after the monotonic time `deadline`."""

    method: str
    path: str
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)
    deadline: float = math.inf
    binary_prefix: bytes | None = None
    """A successful reply that starts with these bytes is returned as `{"content": body}`."""
    is_query: bool = False
    is_long_running: bool = False
    """The duration grows with the dataset, so the request timeout counts from the node's last confirmation."""

    @property
    def is_query_batch(self) -> bool:
        """A candidate list counts, because the nodes admit and refuse its vectors as batches."""
        return self.path.endswith(("/query-batch", "/candidates"))


def encode_json(fields: JsonObject) -> bytes:
    """Returns a request body without the fields whose value is None. NumPy integers count as integers."""
    present_fields = {name: value for name, value in fields.items() if value is not None}
    return json.dumps(present_fields, separators=(",", ":"), ensure_ascii=False, default=operator.index).encode()


def create_idempotency_header(key: str | None) -> dict[str, str]:
    """Returns the headers that make all attempts of a write take effect once, and a refusal final for all of them.

    A missing `key` is generated.
    """
    # HTTP strips the spaces around a header value, so two such keys would collide.
    if key is not None and not re.fullmatch(r"(?! )[ -~\xa0-\xff]+(?<! )", key):
        raise ValueError(
            "idempotency_key must consist of printable ASCII or Latin-1 characters, "
            f"without a space at either end; got {key!r}"
        )
    request_id = str(uuid.uuid4())
    return {"Idempotency-Key": request_id if key is None else key, "Gngtree-Request-Id": request_id}


def create_write(method: str, path: str, body: bytes | None = None) -> Request:
    """Returns a request that changes the cluster, with a generated idempotency key."""
    return Request(method, path, body, create_idempotency_header(None))
