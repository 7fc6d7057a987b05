package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/** Build parameters. The defaults are seed 1, leaf size 1,024 and a partition count that suits the cluster. */
public record BuildRequest(
        @Nullable Long seed,
        @Nullable Integer partitions,
        @Nullable Integer leafSize,
        @Nullable ExecutionPlan plan) {
    public static final long DEFAULT_SEED = 1;
    public static final int DEFAULT_LEAF_SIZE = 1024;

    @JsonCreator
    public BuildRequest {}

    /** Creates a request with the default execution plan. */
    public BuildRequest(@Nullable Long seed, @Nullable Integer partitions, @Nullable Integer leafSize) {
        this(seed, partitions, leafSize, null);
    }
}
