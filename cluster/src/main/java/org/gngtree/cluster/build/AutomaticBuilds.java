package org.gngtree.cluster.build;

import java.util.Optional;
import java.util.function.ToLongFunction;
import org.gngtree.api.BuildRequest;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.FeatureLevels;

/** Submits the builds that no operator has requested, because the latest version cannot answer a query. Their versions are {@link Version#provisional}. */
public final class AutomaticBuilds {
    private AutomaticBuilds() {}

    /**
     * Returns the unfinished build of {@code dataset}, or else submits one successor of {@code version} with the last build's parameters. Returns nothing
     * if that would undo a rollback, repeat a build that has failed or was cancelled, or retire a regular version.
     */
    public static Optional<Long> requestBuild(
            Catalog catalog, Dataset dataset, Version version, long epochMillis, ToLongFunction<Command> submitter) {
        Optional<Build> lastBuild = catalog.builds().values().stream()
                .filter(build -> build.specification().dataset().equals(dataset.name())
                        && build.id() >= dataset.findFirstBuildId())
                .reduce((_, later) -> later);
        if (lastBuild.isPresent() && !lastBuild.get().state().isFinal()) {
            return lastBuild.map(Build::id);
        }
        // Feature level 1 has no provisional versions.
        boolean hasLevel2 = catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2;
        if (lastBuild.filter(build -> build.id() != version.buildId()).isPresent()
                || (!hasLevel2 && dataset.isRetentionFull())) {
            return Optional.empty();
        }
        var command = BuildCommands.SubmitBuild.fromRequest(
                "unindexed/" + catalog.getGeneration(dataset.name()) + "/" + version.number(),
                dataset.name(),
                lastBuild
                        .map(Build::specification)
                        .map(last -> new BuildRequest(last.seed(), null, last.leafSize(), last.plan()))
                        .orElse(new BuildRequest(null, null, null)),
                epochMillis);
        return Optional.of(submitter.applyAsLong(hasLevel2 ? command.markProvisional() : command));
    }
}
