package org.gngtree.cli;

import org.gngtree.api.BuildRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The parameters of a submitted or scheduled build. */
final class BuildOptions {
    @Mixin
    TreeOptions tree = new TreeOptions();

    @Option(
            names = "--partitions",
            paramLabel = "P",
            description = "The number of input slices; it does not affect the tree.")
    @Nullable
    Integer partitionCount;

    @Mixin
    PlanOptions plan = new PlanOptions();

    BuildRequest createRequest() {
        return new BuildRequest(tree.seed, partitionCount, tree.leafSize, plan.toPlan());
    }
}
