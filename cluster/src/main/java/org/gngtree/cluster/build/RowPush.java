package org.gngtree.cluster.build;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.InputChecksum;

/** The push plan of the shuffle. It is an optimization only: a builder pulls whatever has not arrived. */
final class RowPush {
    private static final RpcMethod<PushRequest, Boolean> PUSH = RpcMethod.define(
            "build.push", RpcMethod.Purpose.SHUFFLE, Duration.ofSeconds(10), PushRequest.class, Boolean.class);
    private static final int CONCURRENCY = 16;

    private RowPush() {}

    static void registerHandler(Workspaces workspaces) {
        workspaces.registerHandler(PUSH, (workspace, request) -> {
            workspace.getShuffleStore().addToInbox(request.partitionIndex(), request.segments());
            return true;
        });
    }

    /** Sends the segments of a partition to {@code builders}, which lists the builder of each shard, and returns its checksums. */
    static InputChecksum pushPartition(
            NodeContext node,
            Workspace workspace,
            BuildJob job,
            int levelCount,
            int partitionIndex,
            List<String> builders) {
        return workspace.getShuffleStore().useSortedRows(job, levelCount, List.of(partitionIndex), rows -> {
            Map<String, SortedMap<Integer, byte[]>> segmentsByBuilder = new TreeMap<>();
            node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, () -> {
                for (int shardIndex = 0; shardIndex < builders.size(); shardIndex++) {
                    ByteBuffer segment = rows.encodeSegment(shardIndex);
                    byte[] bytes = new byte[segment.remaining()];
                    segment.get(bytes);
                    segmentsByBuilder
                            .computeIfAbsent(builders.get(shardIndex), key -> new TreeMap<>())
                            .put(shardIndex, bytes);
                }
                return true;
            });
            List<Map.Entry<String, SortedMap<Integer, byte[]>>> messages =
                    new ArrayList<>(segmentsByBuilder.entrySet());
            Collections.rotate(messages, partitionIndex);
            node.tasks()
                    .mapParallel(
                            messages,
                            CONCURRENCY,
                            message -> !node.peers().isSuspected(message.getKey())
                                    && Tasks.tryAction(
                                            "Pushing rows",
                                            () -> node.peers()
                                                    .callNode(
                                                            message.getKey(),
                                                            PUSH,
                                                            new PushRequest(job, partitionIndex, message.getValue()))));
            return rows.getChecksums()[0];
        });
    }

    /** Adds the pushed rows of a shard to {@code collector}, and returns the partitions that are still missing. */
    static List<Integer> readInbox(
            NodeContext node, Workspace workspace, int shardIndex, RowSegments.Collector collector) {
        return node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
            List<Integer> missingPartitions = new ArrayList<>();
            for (int partitionIndex : workspace.listPartitionIndexes()) {
                SegmentFile.Location location = workspace.getShuffleStore().findInInbox(shardIndex, partitionIndex);
                if (location == null || !tryReadSegment(location, collector)) {
                    missingPartitions.add(partitionIndex);
                }
            }
            return missingPartitions;
        });
    }

    private static boolean tryReadSegment(SegmentFile.Location location, RowSegments.Collector collector) {
        ByteBuffer segment = Codec.allocateBulk(location.length());
        try {
            location.owner().readSegments(List.of(location), segment);
        } catch (IOException error) {
            return false;
        }
        collector.addSegments(segment.flip());
        return true;
    }

    private record PushRequest(BuildJob job, int partitionIndex, SortedMap<Integer, byte[]> segments)
            implements BuildJob.Request {}
}
