package org.gngtree.cluster.build.workspace;

import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.BuildSources;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.jspecify.annotations.Nullable;

/**
 * The part that every build request has in common.
 *
 * @param revision a catalog revision at which the build has started
 * @param repair whether the request rebuilds a lost shard of a committed build
 * @param sender the node that sent the request, which holds every shared value that the request needs
 * @param movesId identifies the list of moved partitions, or is null if there are none; see {@link PartitionOwners}
 * @param sourceGeneration selects the partitions; see {@link BuildSources}
 */
public record BuildJob(
        BuildKey key,
        long revision,
        boolean repair,
        String sender,
        @Nullable MovesId movesId,
        int sourceGeneration) {
    /** Creates the job of {@code buildId} as the leader {@code sender} starts or resumes it. */
    public static BuildJob fromCatalog(Catalog catalog, long buildId, boolean repair, String sender) {
        return new BuildJob(
                catalog.getBuildKey(buildId), catalog.revision(), repair, sender, null, BuildSources.NO_GENERATION);
    }

    /** Throws if the build has ended in {@code catalog}, which must have reached {@link #revision}. A repair has no end there. */
    public void checkActive(Catalog catalog) {
        if (!repair && !catalog.isOwnerActive(key.id())) {
            throw new ApiException(ErrorCode.CONFLICT, "build " + key.id() + " has ended");
        }
    }

    public BuildJob forwardFrom(String node) {
        return new BuildJob(key, revision, repair, node, movesId, sourceGeneration);
    }

    /** Returns this job with the partitions of {@code generation}, which the catalog has at {@code newRevision}. */
    public BuildJob withSources(int generation, long newRevision) {
        return new BuildJob(key, newRevision, repair, sender, movesId, generation);
    }

    BuildJob withMovesId(@Nullable MovesId newMovesId) {
        return new BuildJob(key, revision, repair, sender, newMovesId, sourceGeneration);
    }

    /** Names a shared value that is fetched from {@code leader}, because a node can forward a job without having needed the value. */
    public record MovesId(String leader, String valueName) {}

    /** A request of a build. */
    public interface Request extends TrafficMeter.Metered {
        BuildJob job();

        @Override
        default long getOwnerId() {
            return job().key().id();
        }
    }
}
