"""Client for gngtree, a distributed cluster tree with exact vector search."""

from ._candidates import Candidate, CandidateList
from ._client import Client
from ._dataset import Dataset
from ._deletions import Deletion, ErasureStatus, Update
from ._errors import ApiError, BuildError, GngTreeError, NotFoundError, UnavailableError
from ._exports import Export, S3Settings
from ._orphans import OrphanedFile, OrphanList, Orphans
from ._records import Build, DatasetStatus, ImportedFile, OpenImport, Version
from ._results import Hits, Neighbors
from ._tokens import Token, Tokens
from ._upgrade import UpgradeNode, UpgradeStatus, UpgradeZone

__all__ = [
    "ApiError",
    "Build",
    "BuildError",
    "Candidate",
    "CandidateList",
    "Client",
    "Dataset",
    "DatasetStatus",
    "Deletion",
    "ErasureStatus",
    "Export",
    "GngTreeError",
    "Hits",
    "ImportedFile",
    "Neighbors",
    "NotFoundError",
    "OpenImport",
    "OrphanList",
    "OrphanedFile",
    "Orphans",
    "S3Settings",
    "Token",
    "Tokens",
    "UnavailableError",
    "Update",
    "UpgradeNode",
    "UpgradeStatus",
    "UpgradeZone",
    "Version",
]
