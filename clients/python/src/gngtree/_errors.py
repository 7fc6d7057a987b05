"""The exceptions of the client. Invalid arguments raise the built-in ValueError and TypeError."""

from ._records import Build


class GngTreeError(Exception):
    """The base class of the client's exceptions."""


class ApiError(GngTreeError):
    """A failed request. `code` is the stable error code of the HTTP API, such as "conflict"."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return self.detail


class NotFoundError(ApiError):
    """The dataset, version or build does not exist."""


class UnavailableError(ApiError):
    """No node completed the request before the retry timeout. The outcome of a write is unknown."""


class BuildError(GngTreeError):
    """An awaited build failed or was cancelled."""

    def __init__(self, build: Build) -> None:
        super().__init__(build)
        self.build = build

    def __str__(self) -> str:
        outcome = "was cancelled" if self.build.state == "cancelled" else f"failed: {self.build.error}"
        return f"build {self.build.id} of dataset {self.build.dataset!r} {outcome}"
