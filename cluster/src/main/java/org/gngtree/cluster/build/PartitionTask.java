package org.gngtree.cluster.build;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.RoundStatistics;
import org.gngtree.core.tree.ChildStatistics;
import org.gngtree.core.tree.Level;

/**
 * A pure function of one partition whose results merge exactly, so the total is the same for any partitioning.
 *
 * @param <T> the result type
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "task")
@JsonSubTypes({
    @JsonSubTypes.Type(PartitionTask.Accumulate.class),
    @JsonSubTypes.Type(PartitionTask.CountChildren.class),
    @JsonSubTypes.Type(PartitionTask.SortByShard.class)
})
sealed interface PartitionTask<T> {
    /** Fetches the shared values that the task needs, so that this node can pass them on. */
    void fetchValues(SharedValues values, BuildJob job);

    /** Returns the function that computes the result of each of {@code partitions}. */
    IntFunction<T> prepareTask(NodeContext node, Workspace workspace, BuildJob job, List<Integer> partitions);

    T mergeResults(T first, T second);

    byte[] encodeResult(T result);

    T decodeResult(byte[] bytes);

    /** Accumulates one training round for the open nodes {@code treeNodeIds}, whose frozen neurons are {@code states}. */
    record Accumulate(int levelCount, int[] treeNodeIds, List<byte[]> states)
            implements PartitionTask<List<RoundStatistics>> {
        private static final Codec<byte[][]> RESULT_CODEC = Codec.createCbor(byte[][].class);

        @Override
        public void fetchValues(SharedValues values, BuildJob job) {
            values.getLevels(job, levelCount);
            values.getOpenNodes(job, levelCount);
        }

        @Override
        public IntFunction<List<RoundStatistics>> prepareTask(
                NodeContext node, Workspace workspace, BuildJob job, List<Integer> partitions) {
            List<GngState> decoded = states.stream().map(GngState::fromBytes).toList();
            RowBlock noRows = new RowBlock(workspace.getDimension(), 0);
            return partitionIndex -> {
                Map<Integer, RowBlock> sample =
                        workspace.getPartitionState(partitionIndex).getSample(job, levelCount);
                return node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.BACKGROUND,
                                () -> IntStream.range(0, treeNodeIds.length)
                                        .mapToObj(index -> decoded.get(index)
                                                .accumulate(sample.getOrDefault(treeNodeIds[index], noRows)))
                                        .toList());
            };
        }

        @Override
        public List<RoundStatistics> mergeResults(List<RoundStatistics> first, List<RoundStatistics> second) {
            return IntStream.range(0, treeNodeIds.length)
                    .mapToObj(index -> first.get(index).merge(second.get(index)))
                    .toList();
        }

        @Override
        public byte[] encodeResult(List<RoundStatistics> result) {
            return RESULT_CODEC
                    .encoder()
                    .apply(result.stream().map(RoundStatistics::toBytes).toArray(byte[][]::new));
        }

        @Override
        public List<RoundStatistics> decodeResult(byte[] bytes) {
            return Arrays.stream(RESULT_CODEC.decoder().apply(bytes))
                    .map(RoundStatistics::fromBytes)
                    .toList();
        }
    }

    /** Assigns the rows to the children of level {@code levelCount - 1} and counts them. */
    record CountChildren(int levelCount) implements PartitionTask<ChildStatistics> {
        @Override
        public void fetchValues(SharedValues values, BuildJob job) {
            values.getLevels(job, levelCount);
            values.getOpenNodes(job, levelCount - 1);
        }

        @Override
        public IntFunction<ChildStatistics> prepareTask(
                NodeContext node, Workspace workspace, BuildJob job, List<Integer> partitions) {
            Level level = workspace.getValues().getLevels(job, levelCount).getLast();
            return index -> {
                PartitionState state = workspace.getPartitionState(index);
                int[] treeNodeIds =
                        state.getTreeNodeIds(job, levelCount, workspace.getCandidateSelectors(job, levelCount));
                return node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.BACKGROUND,
                                () -> level.countChildren(state.getPartition().getFirstId(), treeNodeIds));
            };
        }

        @Override
        public ChildStatistics mergeResults(ChildStatistics first, ChildStatistics second) {
            return first.merge(second);
        }

        @Override
        public byte[] encodeResult(ChildStatistics result) {
            return result.toBytes();
        }

        @Override
        public ChildStatistics decodeResult(byte[] bytes) {
            return ChildStatistics.fromBytes(bytes);
        }
    }

    /** Sorts the rows by shard and returns their checksum. They go to scratch files, or to {@code pushTargets} if there are any. */
    record SortByShard(int levelCount, List<String> pushTargets) implements PartitionTask<InputChecksum> {
        private static final Codec<InputChecksum> RESULT_CODEC = Codec.createCbor(InputChecksum.class);

        @Override
        public void fetchValues(SharedValues values, BuildJob job) {
            values.getLevels(job, levelCount);
            values.getShardMap(job);
        }

        @Override
        public IntFunction<InputChecksum> prepareTask(
                NodeContext node, Workspace workspace, BuildJob job, List<Integer> partitions) {
            workspace.getShuffleStore().planRuns(partitions);
            return index -> pushTargets.isEmpty()
                    ? workspace.getShuffleStore().sortPartition(job, levelCount, index)
                    : RowPush.pushPartition(node, workspace, job, levelCount, index, pushTargets);
        }

        @Override
        public InputChecksum mergeResults(InputChecksum first, InputChecksum second) {
            return first.addChecksum(second);
        }

        @Override
        public byte[] encodeResult(InputChecksum result) {
            return RESULT_CODEC.encoder().apply(result);
        }

        @Override
        public InputChecksum decodeResult(byte[] bytes) {
            return RESULT_CODEC.decoder().apply(bytes);
        }
    }
}
