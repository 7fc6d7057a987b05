package org.gngtree.cluster.build.source;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/** The leader's side of the {@link BuildSources} of one build. Thread-safe. */
public final class SourcePlanner {
    private final NodeContext node;
    private final Leadership leadership;
    private final RowSources sources;
    private final long buildId;
    private final CompletableFuture<Boolean> choice;

    /** Starts to choose the sources, unless an earlier leader has. If that fails, the build reads the chunks. */
    public SourcePlanner(
            NodeContext node, Leadership leadership, SourceChooser chooser, RowSources sources, long buildId) {
        this.node = node;
        this.leadership = leadership;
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

    /** Replaces the row files of the workers that are down, removed or slow, and returns the current generation. */
    public int updateGeneration() {
        choice.join();
        int generation = findGeneration();
        if (generation == BuildSources.NO_GENERATION) {
            return generation;
        }
        node.catalogClient().awaitRevision(leadership.getCatalog().revision());
        replaceRowFiles(
                generation,
                worker -> node.catalogClient().hasHeartbeatTimedOut(worker)
                        || node.catalogClient().isSlow(worker)
                        || !leadership.getCatalog().members().containsKey(worker),
                "their workers are down or slow");
        return findGeneration();
    }

    /** Has the chunks supply all rows. Returns false if they do already in {@code generation}. */
    public boolean replaceAllRowFiles(int generation, String reason) {
        return replaceRowFiles(generation, _ -> true, reason);
    }

    private boolean replaceRowFiles(int generation, Predicate<String> isSelected, String reason) {
        List<Integer> shardIndexes = sources.getPlan(generation).listShards(isSelected);
        if (!shardIndexes.isEmpty()) {
            sources.replaceShards(shardIndexes, reason);
        }
        return !shardIndexes.isEmpty();
    }

    private int findGeneration() {
        BuildSources current = findSources();
        return current == null ? BuildSources.NO_GENERATION : current.findGeneration();
    }

    private @Nullable BuildSources findSources() {
        return leadership.getCatalog().requireBuild(buildId).sources();
    }
}
