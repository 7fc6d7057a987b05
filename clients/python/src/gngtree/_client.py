"""The connection to a cluster, and the operations that concern no single dataset."""

import math
import os
import time
from collections.abc import Callable, Sequence

from ._dataset import Dataset
from ._errors import BuildError, UnavailableError
from ._failover import FailoverCaller
from ._generations import KnownGenerations
from ._http import HttpSender
from ._orphans import Orphans
from ._records import Build, DatasetStatus, OpenImport, parse_build, parse_dataset_status, parse_open_import
from ._request import Request, create_write
from ._revisions import KnownRevisions
from ._tokens import Tokens
from ._upgrade import UpgradeStatus, parse_upgrade_status

_BUILD_POLL_INTERVAL_SECONDS = 0.25


class Client:
    """A thread-safe client that fails over between the nodes of a cluster.

    A request that gets a 503 or no reply is repeated at the next endpoint. All attempts of a write share one
    idempotency key, so it takes effect once.

    Args:
        endpoints: Base URLs of any nodes, as a sequence or separated by commas. Default: GNGTREE_ENDPOINT.
        token: A named token, or the contents of admin.token or query.token. Default: GNGTREE_TOKEN.
        ca_certificate: The path of the cluster's ca.pem. Default: GNGTREE_CA_CERTIFICATE.
        request_timeout: Seconds that one attempt may take.
        failover_timeout: Seconds that a node may answer neither the request nor a liveness probe.
        retry_timeout: Seconds after its first failure during which a request is retried; 0 makes one attempt.
            For a refused batch or candidate list it is five times as long.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_certificate: str | os.PathLike[str] | None = None,
        request_timeout: float = 120,
        failover_timeout: float = 2,
        retry_timeout: float = 60,
    ) -> None:
        if endpoints is None:
            endpoints = os.environ.get("GNGTREE_ENDPOINT")
        if not endpoints:
            raise ValueError("pass at least one endpoint, or set GNGTREE_ENDPOINT")
        if not (request_timeout > 0 and failover_timeout > 0 and retry_timeout >= 0):
            raise ValueError(
                "request_timeout and failover_timeout must be positive and retry_timeout must not be negative, "
                f"got {request_timeout}, {failover_timeout} and {retry_timeout}"
            )
        endpoint_list = endpoints.split(",") if isinstance(endpoints, str) else list(endpoints)
        self._sender = HttpSender(
            (token or os.environ.get("GNGTREE_TOKEN", "")).strip() or None,
            ca_certificate or os.environ.get("GNGTREE_CA_CERTIFICATE") or None,
            request_timeout,
            len(endpoint_list),
        )
        self._caller = FailoverCaller(endpoint_list, self._sender, failover_timeout, retry_timeout)
        self._generations = KnownGenerations()
        self._revisions = KnownRevisions()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        self._sender.close()

    def get_dataset(self, name: str) -> Dataset:
        """Returns a handle without sending a request. The first import creates the dataset."""
        return Dataset(self._caller, self._generations, self._revisions, name)

    def list_datasets(self) -> list[DatasetStatus]:
        snapshot = self._generations.get_snapshot()
        reply = self._caller.execute_request(Request("GET", "/datasets"))
        for dataset in reply["datasets"]:
            self._generations.record_reply(dataset["name"], dataset["generation"], snapshot)
        return [self._revisions.record_status(parse_dataset_status(dataset)) for dataset in reply["datasets"]]

    def list_imports(self) -> list[OpenImport]:
        """Returns the unfinished imports of all clients."""
        reply = self._caller.execute_request(Request("GET", "/imports"))
        return [parse_open_import(open_import) for open_import in reply["imports"]]

    def abort_import(self, import_id: int) -> None:
        """Discards an unfinished import and frees its disk space."""
        self._caller.execute_request(create_write("DELETE", f"/imports/{import_id:d}"))

    def create_backup(self) -> bytes:
        """Returns the catalog as a file for `gngtree coordinator --restore`. The rows stay on the workers."""
        reply = self._caller.execute_request(Request("GET", "/backup", binary_prefix=b"gngtree catalog backup\n"))
        return bytes(reply["content"])

    def get_orphans(self) -> Orphans:
        """Returns a handle for the files that a restore or a forced recovery has dropped from the catalog."""
        return Orphans(self._caller)

    def get_tokens(self) -> Tokens:
        """Returns a handle for the named tokens."""
        return Tokens(self._caller)

    def get_upgrade_status(self) -> UpgradeStatus:
        return parse_upgrade_status(self._caller.execute_request(Request("GET", "/cluster/upgrade")))

    def finalize_upgrade(self) -> int:
        """Raises the feature level once all nodes run the new release, and returns it. This cannot be undone."""
        return int(self._caller.execute_request(create_write("POST", "/cluster/finalize-upgrade"))["feature_level"])

    def get_build(self, build_id: int) -> Build:
        return self._fetch_build(Request("GET", f"/builds/{build_id:d}"))

    def list_builds(self) -> list[Build]:
        """Returns the builds of all datasets in submission order."""
        reply = self._caller.execute_request(Request("GET", "/builds"))
        return [self._revisions.record_build(parse_build(build)) for build in reply["builds"]]

    def cancel_build(self, build_id: int) -> Build:
        return parse_build(self._caller.execute_request(create_write("POST", f"/builds/{build_id:d}/cancel")))

    def wait_for_build(
        self, build_id: int, *, timeout: float | None = None, on_progress: Callable[[Build], object] | None = None
    ) -> Build:
        """Returns the build once it has committed. `on_progress` receives every status that was polled.

        Raises:
            BuildError: The build failed or was cancelled.
            TimeoutError: `timeout` seconds have passed. The build continues.
        """
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        request = Request("GET", f"/builds/{build_id:d}", deadline=deadline)
        while True:
            try:
                build = self._fetch_build(request)
            except UnavailableError as error:
                if time.monotonic() < deadline:
                    raise
                raise TimeoutError(f"the state of build {build_id} is unknown after {timeout} s: {error}") from error
            if on_progress is not None:
                on_progress(build)
            if build.state == "committed":
                return build
            if build.state in ("failed", "cancelled"):
                raise BuildError(build)
            if time.monotonic() >= deadline:
                reason = f": {build.waiting_reason}" if build.waiting_reason else ""
                raise TimeoutError(f"build {build_id} is still {build.state} after {timeout} s{reason}")
            time.sleep(_BUILD_POLL_INTERVAL_SECONDS)

    def _fetch_build(self, request: Request) -> Build:
        return self._revisions.record_build(parse_build(self._caller.execute_request(request)))
