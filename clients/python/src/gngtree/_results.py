"""Search results as NumPy arrays. Distances are squared Euclidean distances."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._records import JsonObject

Distances = NDArray[np.float64]
Ids = NDArray[np.int64]
Labels = NDArray[np.object_]
Attributes = dict[str, NDArray[np.object_]]


class Neighbors(tuple[Distances, Ids]):
    """The result of a k-nearest-neighbour search, which unpacks as `distances, ids`.

    The last axis has length k and is ordered by (distance, id). If the version has fewer than k rows, the remaining
    entries are infinity, -1 and None. `labels` is None for a dataset without labels, and `version` and `revision`
    are None if there were no queries. If the search took several requests, `revision` is that of the first.
    `attributes` has an array like `labels` for each requested attribute: strings, integers, None, and dates as
    YYYY-MM-DD.
    """

    labels: Labels | None
    version: int | None
    revision: int | None
    attributes: Attributes

    def __new__(
        cls,
        distances: Distances,
        ids: Ids,
        labels: Labels | None,
        version: int | None,
        revision: int | None = None,
        attributes: Attributes | None = None,
    ) -> "Neighbors":
        neighbors = super().__new__(cls, (distances, ids))
        neighbors.labels = labels
        neighbors.version = version
        neighbors.revision = revision
        neighbors.attributes = attributes or {}
        return neighbors

    def __getnewargs__(self) -> tuple[Any, ...]:
        return self.distances, self.ids, self.labels, self.version, self.revision, self.attributes

    @property
    def distances(self) -> Distances:
        return self[0]

    @property
    def ids(self) -> Ids:
        return self[1]


@dataclass(frozen=True, eq=False)
class Hits:
    """The result of a radius search, ordered by (distance, id), or of a box search, ordered by id.

    `distances` is None for a box search, and `labels` is None for a dataset without labels.
    """

    ids: Ids
    distances: Distances | None
    labels: Labels | None
    version: int
    revision: int
    attributes: Attributes = field(default_factory=dict)

    def __len__(self) -> int:
        return len(self.ids)


def parse_hits(answer: JsonObject) -> Hits:
    distances, labels = answer.get("squared_distances"), answer.get("labels")
    return Hits(
        ids=np.array(answer["ids"], dtype=np.int64),
        distances=None if distances is None else np.array(distances, dtype=np.float64),
        labels=None if labels is None else np.array(labels, dtype=np.object_),
        version=answer["version"],
        revision=answer["revision"],
        attributes={name: np.array(values, dtype=np.object_) for name, values in answer.get("attributes", {}).items()},
    )


def merge_pages(pages: Sequence[Hits]) -> Hits:
    """Returns the hits of one or more pages, which cover ascending id ranges, in the order of an unpaged answer."""
    ids = np.concatenate([page.ids for page in pages])
    distances = _concatenate_present([page.distances for page in pages])
    has_labels = any(page.labels is not None for page in pages)
    labels = np.concatenate([_get_labels(page) for page in pages]) if has_labels else None
    attributes = {name: np.concatenate([page.attributes[name] for page in pages]) for name in pages[0].attributes}
    if distances is None:
        return Hits(ids, None, labels, pages[0].version, pages[0].revision, attributes)
    order = np.lexsort((ids, distances))
    return Hits(
        ids[order],
        distances[order],
        None if labels is None else labels[order],
        pages[0].version,
        pages[0].revision,
        {name: values[order] for name, values in attributes.items()},
    )


def stack_neighbors(answers: Sequence[Hits], shape: tuple[int, ...], attribute_names: Sequence[str]) -> Neighbors:
    """Stacks one answer per query into arrays of `shape`, whose last axis has length k."""
    matrix_shape = (len(answers), shape[-1])
    distances = np.full(matrix_shape, np.inf)
    ids = np.full(matrix_shape, -1, dtype=np.int64)
    has_labels = any(answer.labels is not None for answer in answers)
    labels = np.full(matrix_shape, None, dtype=np.object_) if has_labels else None
    attributes = {name: np.full(matrix_shape, None, dtype=np.object_) for name in attribute_names}
    for index, answer in enumerate(answers):
        for name, values in attributes.items():
            values[index, : len(answer)] = answer.attributes[name]
        distances[index, : len(answer)] = answer.distances
        ids[index, : len(answer)] = answer.ids
        if labels is not None:
            labels[index, : len(answer)] = _get_labels(answer)
    return Neighbors(
        distances.reshape(shape),
        ids.reshape(shape),
        None if labels is None else labels.reshape(shape),
        answers[0].version if answers else None,
        answers[0].revision if answers else None,
        {name: values.reshape(shape) for name, values in attributes.items()},
    )


def _get_labels(hits: Hits) -> Labels:
    """With `include_unindexed`, a dataset can get its first labels between two requests. Earlier rows then have ""."""
    return np.full(len(hits), "", dtype=np.object_) if hits.labels is None else hits.labels


def _concatenate_present(arrays: Sequence[NDArray[Any] | None]) -> NDArray[Any] | None:
    present_arrays = [array for array in arrays if array is not None]
    return np.concatenate(present_arrays) if present_arrays else None
