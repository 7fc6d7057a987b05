package org.gngtree.cluster.erasure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Broadcast;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.storage.BlobStore;

/** Asks nodes which files they lack, without reading any. Needs feature level 2. */
final class AbsentFiles {
    private static final RpcMethod<Names, Names> SELECT = RpcMethod.define(
            "erasure.select-absent", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(10), Names.class, Names.class);

    private AbsentFiles() {}

    static void registerHandler(NodeContext node, BlobStore store) {
        node.rpc().registerHandler(SELECT, request -> {
            Set<String> absentNames = new TreeSet<>(request.names);
            store.listBlobFiles().forEach(absentNames::remove);
            return new Names(List.copyOf(absentNames));
        });
    }

    /** Returns the names of those of {@code blobs} of which each replica confirms that it has no copy, not even a damaged one. */
    static Set<String> selectAbsentNames(NodeContext node, List<Blob> blobs) {
        SortedMap<String, List<String>> namesByNode = new TreeMap<>();
        for (Blob blob : blobs) {
            blob.replicas().stream()
                    .filter(replica -> !node.catalogClient().hasHeartbeatTimedOut(replica))
                    .forEach(replica -> namesByNode
                            .computeIfAbsent(replica, _ -> new ArrayList<>())
                            .add(blob.name()));
        }
        Map<String, Set<String>> replies = Broadcast.callEach(
                node.scheduler(),
                HedgePolicy.LARGE_QUERY,
                namesByNode.keySet(),
                name -> Set.copyOf(node.peers()
                        .callNode(name, SELECT, new Names(Objects.requireNonNull(namesByNode.get(name))))
                        .names));
        Set<String> absentNames = new TreeSet<>();
        blobs.stream()
                .filter(blob -> blob.replicas().stream()
                        .allMatch(replica ->
                                replies.getOrDefault(replica, Set.of()).contains(blob.name())))
                .forEach(blob -> absentNames.add(blob.name()));
        return absentNames;
    }

    private record Names(List<String> names) {}
}
