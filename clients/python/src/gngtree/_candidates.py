"""The request and the result of `Dataset.find_candidates`."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from . import _limits
from ._records import AttributeValue, JsonObject
from ._request import Request, encode_json


@dataclass(frozen=True)
class Candidate:
    """A group of rows.

    `value` is a tuple if `group_by` was a sequence. `score` is the number of vectors that have a row of the group among
    their k nearest. `matches`, if requested, has one row of vector index and row id per match.
    """

    value: AttributeValue | tuple[AttributeValue, ...]
    score: int
    matches: NDArray[np.int64] | None = field(default=None, compare=False, repr=False)


class CandidateList(list[Candidate]):
    """Candidates by descending score, then by ascending value, with the `version` and `revision` that answered."""

    def __init__(self, candidates: Sequence[Candidate], version: int, revision: int) -> None:
        super().__init__(candidates)
        self.version = version
        self.revision = revision


def create_vector_request(vectors: NDArray[np.float32], path: str, fields: JsonObject) -> Request:
    """Returns a request whose body is `fields` as one line of JSON, followed by `vectors` as in a .fbin file."""
    body = b"".join([encode_json(fields), b"\n", struct.pack("<II", *vectors.shape), vectors.tobytes()])
    if not 1 <= len(vectors) <= _limits.MAX_CANDIDATE_VECTOR_COUNT or len(body) > _limits.MAX_CANDIDATE_BODY_BYTES:
        raise ValueError(
            f"a request takes 1 to {_limits.MAX_CANDIDATE_VECTOR_COUNT} vectors and "
            f"{_limits.MAX_CANDIDATE_BODY_BYTES} bytes, got {len(vectors)} vectors and {len(body)} bytes"
        )
    return Request("POST", path, body, {"Content-Type": "application/octet-stream"}, is_query=True)


def parse_candidates(reply: JsonObject) -> CandidateList:
    candidates = [
        Candidate(
            tuple(candidate["value"]) if isinstance(candidate["value"], list) else candidate["value"],
            candidate["score"],
            np.array(candidate["matches"], dtype=np.int64) if "matches" in candidate else None,
        )
        for candidate in reply["candidates"]
    ]
    return CandidateList(candidates, reply["version"], reply["revision"])
