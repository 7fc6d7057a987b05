package org.gngtree.cluster.build.workspace;

import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.rpc.TrafficMeter;

/**
 * The part that every build request has in common.
 *
 * @param revision a catalog revision at which the build has started
 * @param repair whether the request rebuilds a lost shard of a committed build
 * @param sender the node that sent the request, which holds every shared value that the request needs
 */
public record BuildJob(BuildKey key, long revision, boolean repair, String sender) {
    public BuildJob forwardFrom(String node) {
        return new BuildJob(key, revision, repair, node);
    }

    /** A request of a build. */
    public interface Request extends TrafficMeter.Metered {
        BuildJob job();

        @Override
        default long getOwnerId() {
            return job().key().id();
        }
    }
}
