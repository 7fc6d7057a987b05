package org.gngtree.cluster.build.source;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** The leader's side of the {@link BuildSources} of one build. Thread-safe. */
public final class SourcePlanner {
    private final NodeContext node;
    private final Leadership leadership;
    private final SourceChooser chooser;
    private final RowSources sources;
    private final long buildId;
    private final CompletableFuture<Boolean> choice;
    private volatile int settledGeneration;
    private CompletableFuture<Boolean> settling = CompletableFuture.completedFuture(true);

    /** Starts to choose the sources, unless an earlier leader has. If that fails, the build reads the chunks. */
    public SourcePlanner(
            NodeContext node, Leadership leadership, SourceChooser chooser, RowSources sources, long buildId) {
        this.node = node;
        this.leadership = leadership;
        this.chooser = chooser;
        this.sources = sources;
        this.buildId = buildId;
        choice = node.tasks()
                .forkTask(() -> Tasks.tryAction("Choosing the sources of build " + buildId, () -> {
                    if (findSources() == null) {
                        chooser.chooseSources(leadership.getCatalog(), buildId)
                                .ifPresent(chosen ->
                                        leadership.commitCommand(new BuildSources.ChooseSources(buildId, chosen)));
                    }
                }));
    }

    /**
     * Returns the generation that a pass should read. After a loss it first asks all holders, because failures come in groups, and
     * each generation scans the chunks.
     */
    public int settleGeneration() {
        choice.join();
        Catalog catalog =
                node.catalogClient().awaitRevision(leadership.getCatalog().revision());
        BuildSources current = catalog.requireBuild(buildId).sources();
        if (current != null && current.findGeneration() > settledGeneration) {
            sources.replaceShards(
                    chooser.listLostShards(current, listShards(current.findGeneration())),
                    "their workers are down or lack them");
            settledGeneration = findGeneration();
            node.catalogClient().awaitRevision(leadership.getCatalog().revision());
            return settledGeneration;
        }
        return current == null ? BuildSources.NO_GENERATION : current.findGeneration();
    }

    /** Like {@link #settleGeneration}, in the background. After the pass, builders would otherwise find each lost holder only when they need it. */
    public synchronized void startSettling() {
        if (settling.isDone() && findGeneration() > settledGeneration) {
            settling = node.tasks().forkTask(() -> Tasks.tryAction("Listing the row files", this::settleGeneration));
        }
    }

    /** Has the chunks supply all rows. Returns false if they do already in {@code generation}. */
    public boolean replaceAllRowFiles(int generation, String reason) {
        List<Integer> shardIndexes = listShards(generation);
        sources.replaceShards(shardIndexes, reason);
        return !shardIndexes.isEmpty();
    }

    private List<Integer> listShards(int generation) {
        return sources.getPlan(generation).listShards(_ -> true);
    }

    /** Returns the latest generation. */
    public int findGeneration() {
        BuildSources current = findSources();
        return current == null ? BuildSources.NO_GENERATION : current.findGeneration();
    }

    private @Nullable BuildSources findSources() {
        return leadership.getCatalog().requireBuild(buildId).sources();
    }
}
