package org.gngtree.cli;

import org.gngtree.api.ExecutionPlan;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select an {@link ExecutionPlan}. They affect the speed of a build, never its tree. */
final class PlanOptions {
    @Option(
            names = "--placement-plan",
            paramLabel = "PLAN",
            description = "In a first build, each worker gets one region of the tree (contiguous, the default) or eight"
                    + " (scattered).")
    ExecutionPlan.@Nullable Placement placement;

    @Option(
            names = "--row-files",
            paramLabel = "PLAN",
            description =
                    "The builder of a shard keeps its rows (on_builder, the default), or searches read the input (none).")
    ExecutionPlan.@Nullable RowFiles rowFiles;

    @Option(
            names = "--codebooks",
            paramLabel = "PLAN",
            description = "Reuse those of the previous version while they fit (keep, the default), or not (train).")
    ExecutionPlan.@Nullable Codebooks codebooks;

    @Option(
            names = "--standby-filter",
            paramLabel = "PLAN",
            description =
                    "What filters a box on another replica: a byte per row (axis_errors, the default), a copy of the cell file (exact_cells), or only the codes (codes).")
    ExecutionPlan.@Nullable StandbyFilter standbyFilter;

    ExecutionPlan toPlan() {
        return new ExecutionPlan(placement, rowFiles, codebooks, standbyFilter);
    }
}
