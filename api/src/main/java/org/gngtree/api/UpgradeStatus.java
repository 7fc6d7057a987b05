package org.gngtree.api;

import java.util.List;

/** The active feature level, and the levels that the program of each member supported when the node last started. */
public record UpgradeStatus(int featureLevel, List<Node> nodes) {
    /** A member. */
    public record Node(String name, int minFeatureLevel, int maxFeatureLevel) {}
}
