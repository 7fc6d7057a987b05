package org.gngtree.cluster.storage;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.rpc.RpcMethod;

/**
 * Asks the leader to checksum the input that some files duplicate, and to repair what is lost. All reads start after the
 * request, so they also find damage that no worker has reported.
 *
 * @param node the holder of {@code fileNames}
 */
public record InputCheck(String node, List<String> fileNames) {
    public static final RpcMethod<LeaderRequest<InputCheck>, Reply> METHOD =
            LeaderRequest.defineMethod("input.check", RpcMethod.LONG_TIMEOUT, InputCheck.class, Reply.class);

    /**
     * The result of a check.
     *
     * @param revision a catalog revision that includes the repairs, which may have made a file a replica again
     * @param releasedNames the files of which no readable row is a last copy
     * @param missingRows for each chunk that was restored only in part, a description of the missing ids
     */
    public record Reply(long revision, Set<String> releasedNames, Map<String, String> missingRows) {}
}
