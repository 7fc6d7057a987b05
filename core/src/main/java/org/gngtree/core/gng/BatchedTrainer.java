package org.gngtree.core.gng;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Round;

/**
 * Trains a tree node whose row count is known, by synchronous growing neural gas with a new small batch in each round. The result does
 * not depend on the order of the rows. See journal/training-scheme.md.
 */
public final class BatchedTrainer {
    private BatchedTrainer() {}

    /** Trains on {@code sample}, which holds at least the node's rows that {@link SampleSelector} selects. */
    public static Splitter train(TreeParameters parameters, NodeSpec spec, RowBlock sample) {
        return train(parameters, spec, sample, RowGroups.createRange(0, sample.getRowCount()), 0, sample.getRowCount());
    }

    /** Like {@link #train(TreeParameters, NodeSpec, RowBlock)}, on rows {@code rowIndexes[start]} to {@code rowIndexes[end - 1]}. */
    public static Splitter train(
            TreeParameters parameters, NodeSpec spec, RowBlock rows, int[] rowIndexes, int start, int end) {
        TrainingSchedule schedule = new TrainingSchedule(parameters, spec);
        SampleIndex sample = new SampleIndex(schedule, rows.getIds(), rowIndexes, start, end);
        return runRounds(
                parameters,
                spec,
                rows.getDimension(),
                schedule,
                (round, accumulator) -> accumulator.addRows(rows, sample.getBatch(round)));
    }

    /** Trains on a sample that does not fit in memory. Each call of {@code source}, one per round, passes all of it in pieces. */
    public static Splitter trainOnPieces(
            TreeParameters parameters, NodeSpec spec, int dimension, Consumer<Consumer<RowBlock>> source) {
        TrainingSchedule schedule = new TrainingSchedule(parameters, spec);
        return runRounds(
                parameters,
                spec,
                dimension,
                schedule,
                (round, accumulator) -> source.accept(piece -> accumulator.addRows(
                        piece,
                        IntStream.range(0, piece.getRowCount())
                                .filter(row -> schedule.isInBatch(round, piece.getId(row)))
                                .toArray())));
    }

    /** Returns the neurons as centres, or id ranges if there are fewer than two. */
    private static Splitter runRounds(
            TreeParameters parameters,
            NodeSpec spec,
            int dimension,
            TrainingSchedule schedule,
            BiConsumer<Round, BatchAccumulator> batchSource) {
        NeuronGraph graph = new NeuronGraph(dimension);
        for (Round round : schedule.getRounds()) {
            BatchAccumulator accumulator = new BatchAccumulator(round, graph);
            batchSource.accept(round, accumulator);
            graph = accumulator.updateGraph();
            if (graph.getNeuronCount() == 0) {
                break;
            }
        }
        return graph.getNeuronCount() < 2
                ? Splitter.ofIdRanges(spec.minId(), spec.maxId(), parameters.getTargetChildCount(spec.rowCount()))
                : Splitter.ofCentres(graph.toRowMajor(), dimension);
    }
}
