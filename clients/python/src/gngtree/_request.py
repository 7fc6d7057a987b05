"""A request of the HTTP API."""

import json
import operator
import uuid
from dataclasses import dataclass, field

from ._records import JsonObject


@dataclass(frozen=True)
class Request:
    """`path` is relative to /v1."""

    method: str
    path: str
    body: bytes | None = None
    headers: dict[str, str] = field(default_factory=dict)


def encode_json(fields: JsonObject) -> bytes:
    """Returns a request body without the fields whose value is None. NumPy integers count as integers."""
    present_fields = {name: value for name, value in fields.items() if value is not None}
    return json.dumps(present_fields, separators=(",", ":"), ensure_ascii=False, default=operator.index).encode()


def create_idempotency_header(key: str | None) -> dict[str, str]:
    """Returns the header that makes all attempts of a write take effect once. A missing `key` is generated."""
    return {"Idempotency-Key": str(uuid.uuid4()) if key is None else key}
