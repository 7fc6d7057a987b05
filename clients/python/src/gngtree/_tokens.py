"""Named API tokens, which take effect without a restart."""

import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import datetime, timedelta, timezone
from typing import Literal
from urllib.parse import quote

from ._failover import FailoverCaller
from ._records import JsonObject
from ._request import Request, create_write, encode_json

_POLL_INTERVAL_SECONDS = 1

Role = Literal["query", "import", "admin"]


@dataclass(frozen=True)
class Token:
    """A named token. Only the result of `Tokens.create_token` has the secret, `token`."""

    name: str
    role: Role
    datasets: tuple[str, ...] | None
    expiry_time: datetime | None
    state: Literal["active", "expired", "revoking", "revoked"]
    token: str | None = field(repr=False)


class Tokens:
    """Creates, lists and revokes tokens. `Client.get_tokens` returns it."""

    def __init__(self, caller: FailoverCaller) -> None:
        self._caller = caller

    def create_token(
        self,
        name: str,
        role: Role,
        *,
        datasets: str | Sequence[str] | None = None,
        expires: datetime | timedelta | None = None,
    ) -> Token:
        """Creates a token for `datasets`, by default all. A datetime without a time zone is local time."""
        body: JsonObject = {"name": name, "role": role}
        if datasets is not None:
            body["datasets"] = [datasets] if isinstance(datasets, str) else list(datasets)
        if expires is not None:
            expiry_time = datetime.now(timezone.utc) + expires if isinstance(expires, timedelta) else expires
            body["expiry_time"] = expiry_time.astimezone(timezone.utc).isoformat()
        return _parse_token(self._caller.execute_request(create_write("POST", "/tokens", encode_json(body))))

    def list_tokens(self) -> list[Token]:
        return [_parse_token(token) for token in self._caller.execute_request(Request("GET", "/tokens"))["tokens"]]

    def revoke_token(self, name: str) -> None:
        """Returns once no node accepts the token, which takes over two minutes while a node is unreachable."""
        tokens = [_parse_token(self._caller.execute_request(create_write("DELETE", f"/tokens/{quote(name, safe='')}")))]
        while any(token.name == name and token.state == "revoking" for token in tokens):
            time.sleep(_POLL_INTERVAL_SECONDS)
            tokens = self.list_tokens()


def _parse_token(reply: JsonObject) -> Token:
    return Token(
        reply["name"],
        reply["role"],
        tuple(reply["datasets"]) if "datasets" in reply else None,
        # Python 3.10 does not parse the suffix Z.
        datetime.fromisoformat(reply["expiry_time"].replace("Z", "+00:00")) if "expiry_time" in reply else None,
        reply["state"],
        reply.get("token"),
    )
