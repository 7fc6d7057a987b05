"""Exports of a dataset to a directory of Parquet files, and restores from one."""

import hashlib
import os
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import TypeVar

from ._errors import ApiError
from ._failover import FailoverCaller
from ._records import DatasetStatus
from ._request import Request, create_write, encode_json

_MANIFEST_NAME = "_manifest.json"
_PARALLEL_PART_COUNT = 4

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Export:
    """A complete export, which has the rows of `revision`."""

    revision: int
    row_count: int


@dataclass(frozen=True)
class S3Settings:
    """How the workers reach an `s3://` location. The cluster does not store the credentials."""

    endpoint: str
    region: str
    access_key_id: str
    secret_access_key: str = field(repr=False)


def create_worker_request(path: str, location: str, s3: S3Settings | None) -> Request:
    """Returns the request that has the workers write or read the export at `location`."""
    absolute_location = location if location.startswith("s3://") else os.path.abspath(_parse_directory(location))
    body = encode_json({"location": absolute_location, "s3": None if s3 is None else asdict(s3)})
    return replace(create_write("POST", path, body), is_long_running=True)


def download_export(caller: FailoverCaller, dataset_path: str, location: str) -> Export:
    """Writes the parts and then the manifest. After a failure, it deletes the parts."""
    directory = _parse_directory(location)
    _check_empty(directory, set())
    session = caller.execute_request(create_write("POST", f"{dataset_path}/exports"))
    path = f"{dataset_path}/exports/{session['id']:d}"
    names: list[str] = session["part_names"]

    def download_part(index: int) -> str:
        part = caller.execute_request(Request("GET", f"{path}/parts/{index}", binary_prefix=b"PAR1"), index)["content"]
        _write_file(directory / names[index], part)
        return hashlib.sha256(part).hexdigest()

    try:
        _create_directories(directory.absolute())
        body = encode_json({"sha256": _map_parts(download_part, len(names))})
        _check_empty(directory, set(names))
        manifest = caller.execute_request(Request("POST", f"{path}/manifest", body, binary_prefix=b'{"sha256"'))
        _write_file(directory / _MANIFEST_NAME, manifest["content"])
    except BaseException:
        for name in names:
            with suppress(OSError):
                (directory / name).unlink()
        raise
    finally:
        # Otherwise the cluster ends the export after its timeout.
        with suppress(ApiError):
            caller.execute_request(Request("DELETE", path))
    return Export(session["revision"], session["row_count"])


def upload_export(
    caller: FailoverCaller, dataset_path: str, location: str, fetch_status: Callable[[Request], DatasetStatus]
) -> DatasetStatus:
    """Sends the manifest and the parts, and commits them. After a failure, the cluster discards them."""
    directory = _parse_directory(location)
    manifest = _require_file(directory, _MANIFEST_NAME).read_bytes()
    session = caller.execute_request(create_write("POST", f"{dataset_path}/restores", manifest))
    import_id = session["id"]
    try:
        files = [_require_file(directory, name) for name in session["part_names"]]

        def upload_part(index: int) -> None:
            path = f"{dataset_path}/restores/{import_id:d}/parts/{index}"
            caller.execute_request(create_write("PUT", path, files[index].read_bytes()), index)

        _map_parts(upload_part, len(files))
        return fetch_status(create_write("POST", f"/imports/{import_id:d}/commit?chunk_count={len(files)}"))
    except BaseException:
        with suppress(ApiError):
            caller.execute_request(create_write("DELETE", f"/imports/{import_id:d}"))
        raise


def _parse_directory(location: str) -> Path:
    if not location or re.match(r"[A-Za-z][A-Za-z0-9+.-]+://", location):
        raise ValueError(f"location must be a directory, or an s3:// URL with on_workers=True; got {location!r}")
    return Path(location)


def _check_empty(directory: Path, own_names: set[str]) -> None:
    other_names = set(os.listdir(directory)) - own_names if directory.exists() else set()
    if other_names:
        raise FileExistsError(f"{directory} contains {min(other_names)}; an export needs a new or empty directory")


def _require_file(directory: Path, name: str) -> Path:
    if not (directory / name).is_file():
        raise FileNotFoundError(f"{directory} is not a complete export: it lacks {name}")
    return directory / name


def _map_parts(function: Callable[[int], _Result], part_count: int) -> list[_Result]:
    """The first failure cancels the calls that have not started."""
    with ThreadPoolExecutor(_PARALLEL_PART_COUNT) as executor:
        return list(executor.map(function, range(part_count)))


def _write_file(path: Path, contents: bytes) -> None:
    """A restore detects a partial file by its digest, so the file needs no temporary name."""
    with path.open("xb") as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    _sync_directory(path.parent)


def _create_directories(directory: Path) -> None:
    """Fsyncs the parent of each new directory, whose entry a power loss could otherwise drop."""
    if not directory.is_dir() and directory != directory.parent:
        _create_directories(directory.parent)
        directory.mkdir(exist_ok=True)
        _sync_directory(directory.parent)


def _sync_directory(directory: Path) -> None:
    if os.name == "posix":
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
