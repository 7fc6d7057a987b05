package org.gngtree.cluster.build.train;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.build.workspace.BuildJob;
import org.gngtree.cluster.build.workspace.PartitionTask;
import org.gngtree.cluster.build.workspace.SharedValues;
import org.gngtree.cluster.build.workspace.Workspace;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.GngState;
import org.gngtree.core.gng.RoundStatistics;

/** Accumulates the statistics of one training round for some open tree nodes. */
final class AccumulateTask implements PartitionTask<AccumulateTask.Round, List<RoundStatistics>> {
    private final Scheduler scheduler;

    AccumulateTask(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public String getName() {
        return "Accumulate";
    }

    @Override
    public RpcMethod.Purpose getPurpose() {
        return RpcMethod.Purpose.STATISTICS;
    }

    @Override
    public Codec<Round> getArgumentCodec() {
        return Codec.createCbor(Round.class);
    }

    @Override
    public Codec<List<RoundStatistics>> getResultCodec() {
        Codec<byte[][]> listCodec = Codec.createCbor(byte[][].class);
        return new Codec<>(
                result -> listCodec
                        .encoder()
                        .apply(result.stream().map(RoundStatistics::toBytes).toArray(byte[][]::new)),
                bytes -> Arrays.stream(listCodec.decoder().apply(bytes))
                        .map(RoundStatistics::fromBytes)
                        .toList());
    }

    @Override
    public boolean allowsDelegation() {
        return false;
    }

    @Override
    public void fetchValues(SharedValues values, BuildJob job, Round round) {
        values.getLevels(job, round.levelCount);
        values.getOpenNodes(job, round.levelCount);
    }

    @Override
    public Function<List<Integer>, List<RoundStatistics>> prepareTask(Workspace workspace, BuildJob job, Round round) {
        List<GngState> states = round.states.stream().map(GngState::fromBytes).toList();
        int dimension = workspace.getInput().dimension();
        RowBlock noRows = new RowBlock(dimension, 0);
        Function<Map<Integer, RowBlock>, List<RoundStatistics>> accumulator = piece -> scheduler.runWork(
                Scheduler.WorkClass.BACKGROUND,
                () -> IntStream.range(0, states.size())
                        .mapToObj(index ->
                                states.get(index).accumulate(piece.getOrDefault(round.treeNodeIds[index], noRows)))
                        .toList());
        return batch -> {
            Stream<Map<Integer, RowBlock>> pieces = batch.stream()
                    .map(workspace.getPartitions()::getState)
                    .flatMap(state -> state.getSamples()
                            .selectRows(job, round.levelCount, round.treeNodeIds)
                            .pieces());
            return batch.size() > 1
                    ? accumulator.apply(concatenatePieces(pieces, round.treeNodeIds, dimension))
                    : pieces.map(accumulator).reduce(this::mergeResults).orElseGet(() -> accumulator.apply(Map.of()));
        };
    }

    private static Map<Integer, RowBlock> concatenatePieces(
            Stream<Map<Integer, RowBlock>> pieces, int[] treeNodeIds, int dimension) {
        Map<Integer, RowBlock> blocks = new HashMap<>();
        for (int treeNodeId : treeNodeIds) {
            blocks.put(treeNodeId, new RowBlock(dimension, 0));
        }
        pieces.forEach(piece -> piece.forEach((treeNodeId, rows) -> {
            RowBlock block = blocks.get(treeNodeId);
            if (block != null) {
                block.addRows(rows);
            }
        }));
        return blocks;
    }

    @Override
    public List<RoundStatistics> mergeResults(List<RoundStatistics> first, List<RoundStatistics> second) {
        return IntStream.range(0, first.size())
                .mapToObj(index -> first.get(index).merge(second.get(index)))
                .toList();
    }

    /** The frozen neurons {@code states} of {@code treeNodeIds}, which are open after {@code levelCount} levels. */
    record Round(int levelCount, int[] treeNodeIds, List<byte[]> states) {}
}
