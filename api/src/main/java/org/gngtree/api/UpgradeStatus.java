package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The active feature level, the program of each member, and which zones and nodes can be stopped now. */
public record UpgradeStatus(int featureLevel, List<Zone> zones, List<Node> nodes) {
    /**
     * The members of one zone.
     *
     * @param canStop whether all other members are ready, and have a majority of the voters and a replica of each file
     * @param obstacles why {@code canStop} is false
     */
    public record Zone(String name, boolean canStop, List<String> obstacles) {}

    /**
     * A member. Its levels are those of its latest start.
     *
     * @param release null if the node has not stated one to the leader
     * @param ready whether the node has just replied that it is ready, has registered its levels and, as a voter, votes
     * @param canStop like that of a {@link Zone}, for this node alone
     */
    public record Node(
            String name,
            String zone,
            @Nullable String release,
            int minFeatureLevel,
            int maxFeatureLevel,
            boolean ready,
            boolean canStop) {}
}
