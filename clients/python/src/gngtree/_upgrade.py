"""The state of a rolling upgrade."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class UpgradeZone:
    """The members of one zone. `obstacles` says why `can_stop` is false."""

    name: str
    can_stop: bool
    obstacles: tuple[str, ...]


@dataclass(frozen=True)
class UpgradeNode:
    """A member, with the feature levels that its program supported at its latest start."""

    name: str
    zone: str
    release: str | None
    min_feature_level: int
    max_feature_level: int
    ready: bool
    can_stop: bool


@dataclass(frozen=True)
class UpgradeStatus:
    """The active feature level, and which zones and nodes can be stopped now."""

    feature_level: int
    zones: tuple[UpgradeZone, ...]
    nodes: tuple[UpgradeNode, ...]


def parse_upgrade_status(status: dict[str, Any]) -> UpgradeStatus:
    return UpgradeStatus(
        status["feature_level"],
        tuple(UpgradeZone(zone["name"], zone["can_stop"], tuple(zone["obstacles"])) for zone in status["zones"]),
        tuple(_parse_node(node) for node in status["nodes"]),
    )


def _parse_node(node: dict[str, Any]) -> UpgradeNode:
    return UpgradeNode(
        node["name"],
        node["zone"],
        node.get("release"),
        node["min_feature_level"],
        node["max_feature_level"],
        node["ready"],
        node["can_stop"],
    )
