package org.gngtree.cli;

import org.gngtree.api.ExecutionPlan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select an {@link ExecutionPlan}. They affect the speed of a build, never its tree. */
final class PlanOptions {
    @Option(names = "--placement-plan", paramLabel = "PLAN", description = "contiguous (default) or scattered.")
    ExecutionPlan.@Nullable Placement placement;

    @Option(names = "--row-files", paramLabel = "PLAN", description = "on_builder (default) or none.")
    ExecutionPlan.@Nullable RowFiles rowFiles;

    @Option(names = "--codebooks", paramLabel = "PLAN", description = "keep (default) or train.")
    ExecutionPlan.@Nullable Codebooks codebooks;

    ExecutionPlan toPlan() {
        return new ExecutionPlan(placement, rowFiles, codebooks);
    }
}
