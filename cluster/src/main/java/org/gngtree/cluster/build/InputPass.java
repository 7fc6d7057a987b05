package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.build.shuffle.RowAssignment;
import org.gngtree.cluster.build.source.SourcePlanner;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.core.tree.Level;

/**
 * The leader's pass over the rows of one build, which it repeats whenever row files are replaced by chunks. The workers remember the
 * partitions that they have read, so a repetition reads only the replacements.
 */
final class InputPass implements AutoCloseable {
    private final BuildServices services;
    private final Leadership leadership;
    private final Workspace workspace;
    private final BuildJob job;
    private final SourcePlanner planner;
    private int seenGeneration = BuildSources.NO_GENERATION;
    private int levelCount;
    private int holderGeneration = BuildSources.NO_GENERATION;
    private Set<String> holders = Set.of();

    InputPass(BuildServices services, Leadership leadership, Workspace workspace, BuildJob job) {
        this.services = services;
        this.leadership = leadership;
        this.workspace = workspace;
        this.job = job;
        planner = new SourcePlanner(
                services.node,
                leadership,
                services.sourceChooser,
                workspace.getRowSources(),
                job.key().id());
        services.addSourcePlanner(planner);
    }

    @Override
    public void close() {
        services.removeSourcePlanner(planner);
    }

    /** Starts the scan for the row files that have been replaced since the pass or the last call. */
    void monitorLosses() {
        if (planner.findGeneration() > seenGeneration) {
            int generation = planner.awaitGeneration();
            seenGeneration = generation;
            services.shuffle.startScan(
                    job.withSources(generation, leadership.getCatalog().revision()), levelCount, planner);
        }
    }

    /** See {@link SourcePlanner#monitorBacklogs}. */
    void monitorBacklogs(Function<Duration, List<String>> holdersByMinDelay) {
        planner.monitorBacklogs(holdersByMinDelay);
    }

    /** Returns whether pulls read row files from {@code worker}, as of the pass or the last {@link #monitorLosses}. */
    boolean isRowFileSource(String worker) {
        if (holderGeneration != seenGeneration) {
            holderGeneration = seenGeneration;
            holders = planner.listUsedHolders();
        }
        return holders.contains(worker) && !services.node.catalogClient().hasHeartbeatTimedOut(worker);
    }

    /** Returns whether builders may be waiting for the scan of the chunks, for which their duplicates would wait too. */
    boolean isReplacingRowFiles() {
        return planner.hasScannedRecently();
    }

    /** Returns the result of a pass through {@code levels} in the latest generation. */
    Result assignRows(List<Level> levels) {
        while (true) {
            int generation = planner.awaitGeneration();
            BuildJob sourcedJob =
                    job.withSources(generation, leadership.getCatalog().revision());
            try {
                RowAssignment assignment = services.shuffle.assignRows(workspace, sourcedJob, levels, planner);
                boolean matchesInput = assignment
                        .getChecksum()
                        .matchesInput(leadership.getCatalog().getInput(job.key().id()));
                if (matchesInput
                        || !planner.replaceAllRowFiles(generation, "their rows differ from the imported ones")) {
                    seenGeneration = generation;
                    levelCount = levels.size();
                    planner.finishPass();
                    return new Result(sourcedJob, assignment);
                }
                throw new ApiException(ErrorCode.UNAVAILABLE, "the row files differ from the imported rows");
            } catch (ApiException error) {
                if (planner.findGeneration() == generation) {
                    throw error;
                }
            }
        }
    }

    /** {@code job} names the partitions that {@code assignment} covers. */
    record Result(BuildJob job, RowAssignment assignment) {}
}
