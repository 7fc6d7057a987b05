"""The status records of the HTTP API."""

from dataclasses import dataclass, fields
from typing import Any, Literal

JsonObject = dict[str, Any]
AttributeValue = str | int | None


@dataclass(frozen=True)
class Version:
    """A retained version of a dataset's index."""

    version: int
    build_id: int
    row_count: int
    tree_digest: str
    pinned: bool = False


@dataclass(frozen=True)
class DatasetStatus:
    """A dataset. `row_count` includes rows that are not indexed yet, and the last of `versions` answers by default.

    `generation` is greater than that of any deleted dataset that had the same name and any rows.
    `column_names` are the vector columns of the schema, and are empty if its axes are known by position only.
    `column_lengths` counts the values in each of them, if there are several and one is a list.
    `attribute_columns` holds the name and the type of each attribute: "string", "integer" or "date".
    `revision` grows with each import, file removal and deletion, and never decreases for a dataset name.
    `deleted_row_count` counts the rows that an import with `replace_by` has deleted.
    `unindexed_row_count` counts the rows that the last version lacks.
    `rolled_back_to` is the original number of the last version, if a rollback has published it.
    """

    name: str
    dimension: int
    row_count: int
    retained_version_count: int
    versions: tuple[Version, ...]
    generation: int
    column_names: tuple[str, ...]
    normalized: bool
    label_column: str | None = None
    attribute_columns: tuple[tuple[str, str], ...] = ()
    revision: int = 0
    unindexed_row_count: int = 0
    deleted_row_count: int | None = None
    rolled_back_to: int | None = None
    column_lengths: tuple[int, ...] = ()


@dataclass(frozen=True)
class OpenImport:
    """An import that is neither committed nor aborted. Byte counts refer to one replica."""

    id: int
    dataset: str
    expected_row_count: int
    stored_row_count: int
    stored_bytes: int
    reserved_bytes: int
    idle_seconds: int
    resumable: bool


@dataclass(frozen=True)
class ImportedFile:
    """The rows from `first_id` to `first_id + row_count - 1`. A `removed` file is kept only for older versions."""

    id: int
    name: str
    first_id: int
    row_count: int
    labelled: bool
    removed: bool
    deleted_row_count: int = 0


@dataclass(frozen=True)
class Build:
    """The status of a build. The fields from `version` on, except `revision`, are set once it has committed."""

    id: int
    dataset: str
    seed: int
    leaf_size: int
    row_count: int
    state: Literal["queued", "running", "committed", "failed", "cancelled"]
    progress: float
    phase: str
    waiting_reason: str | None = None
    error: str | None = None
    version: int | None = None
    tree_digest: str | None = None
    elapsed_seconds: float | None = None
    phase_seconds: dict[str, float] | None = None
    network_bytes: int | None = None
    revision: int | None = None
    row_file_row_count: int | None = None
    moved_row_count: int | None = None


def parse_build(reply: JsonObject) -> Build:
    return Build(**_select_fields(Build, reply))


def parse_dataset_status(reply: JsonObject) -> DatasetStatus:
    versions = tuple(Version(**_select_fields(Version, version)) for version in reply["versions"])
    attributes = tuple((column["name"], column["type"]) for column in reply.get("attribute_columns", ()))
    tuples = {"versions": versions, "attribute_columns": attributes, "column_names": tuple(reply["column_names"])}
    tuples["column_lengths"] = tuple(reply.get("column_lengths", ()))
    return DatasetStatus(**_select_fields(DatasetStatus, reply | tuples))


def parse_open_import(reply: JsonObject) -> OpenImport:
    return OpenImport(**_select_fields(OpenImport, reply))


def parse_imported_file(reply: JsonObject) -> ImportedFile:
    return ImportedFile(**_select_fields(ImportedFile, reply))


def _select_fields(record_type: type[Any], reply: JsonObject) -> JsonObject:
    """Drops the fields that the record does not declare, which a newer server may add."""
    return {field.name: reply[field.name] for field in fields(record_type) if field.name in reply}
