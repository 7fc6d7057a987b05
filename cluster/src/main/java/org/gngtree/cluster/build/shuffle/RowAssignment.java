package org.gngtree.cluster.build.shuffle;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.shuffle.NodeStatistics;

/** What the pass has found in some or all partitions. Immutable. */
public final class RowAssignment {
    static final RowAssignment EMPTY = new RowAssignment(NodeStatistics.EMPTY, InputChecksum.EMPTY, new TreeMap<>());

    private static final Codec<Message> MESSAGE_CODEC = Codec.createCbor(Message.class);

    static final Codec<RowAssignment> CODEC = new Codec<>(
            value -> MESSAGE_CODEC
                    .encoder()
                    .apply(new Message(value.statistics.toBytes(), value.checksum, value.workers)),
            bytes -> {
                Message message = MESSAGE_CODEC.decoder().apply(bytes);
                return new RowAssignment(
                        NodeStatistics.fromBytes(message.statistics), message.checksum, message.workers);
            });

    private final NodeStatistics statistics;
    private final InputChecksum checksum;
    private final SortedMap<String, WorkerSummary> workers;

    RowAssignment(NodeStatistics statistics, InputChecksum checksum, SortedMap<String, WorkerSummary> workers) {
        this.statistics = statistics;
        this.checksum = checksum;
        this.workers = workers;
    }

    public NodeStatistics getStatistics() {
        return statistics;
    }

    public InputChecksum getChecksum() {
        return checksum;
    }

    SortedMap<String, WorkerSummary> getWorkers() {
        return workers;
    }

    /** Returns the statistics of the subtrees with many rows in the row files of {@code worker}. */
    NodeStatistics decodeCounts(String worker) {
        WorkerSummary summary = workers.get(worker);
        return summary == null ? NodeStatistics.EMPTY : summary.decodeCounts();
    }

    /** Counts the rows from row files, and those that the builders of {@code plan} lacked. {@code builders} is by shard index. */
    public Build.RowCounts countRows(ShardPlan plan, List<String> builders) {
        long[] localCounts = countLocalRows(plan, builders);
        long movedRowCount = IntStream.range(0, localCounts.length)
                .mapToLong(shardIndex -> plan.getRowCount(shardIndex) - localCounts[shardIndex])
                .sum();
        return new Build.RowCounts(
                workers.values().stream()
                        .mapToLong(WorkerSummary::clusteredRowCount)
                        .sum(),
                movedRowCount);
    }

    /** Returns by shard index the rows that its element of {@code builders} has in row files. */
    long[] countLocalRows(ShardPlan plan, List<String> builders) {
        Map<String, NodeStatistics> countsByWorker = new HashMap<>();
        return IntStream.range(0, builders.size())
                .mapToLong(shardIndex -> Arrays.stream(plan.getTreeNodeIds(shardIndex))
                        .mapToLong(
                                countsByWorker.computeIfAbsent(builders.get(shardIndex), this::decodeCounts)
                                        ::getRowCount)
                        .sum())
                .toArray();
    }

    /** Returns the live rows in the row files of {@code worker}. */
    long getClusteredRowCount(String worker) {
        WorkerSummary summary = workers.get(worker);
        return summary == null ? 0 : summary.clusteredRowCount();
    }

    RowAssignment merge(RowAssignment other) {
        SortedMap<String, WorkerSummary> merged = new TreeMap<>(workers);
        other.workers.forEach((name, summary) -> merged.merge(name, summary, WorkerSummary::merge));
        return new RowAssignment(statistics.merge(other.statistics), checksum.addChecksum(other.checksum), merged);
    }

    private record Message(byte[] statistics, InputChecksum checksum, SortedMap<String, WorkerSummary> workers) {}
}
