package org.gngtree.core.gng;

import java.nio.ByteBuffer;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Round;

/**
 * The training state of one tree node between two rounds of synchronous batch growing neural gas. Immutable.
 *
 * <p>In a round, every partition calls {@link #accumulate}, the results are merged in any order, and {@link #update}
 * gives the next state. {@link #train} runs all rounds on rows in one block. Both give the same bits.
 */
public final class GngState {
    private static final int VERSION_INITIAL = 1;

    private final TreeParameters parameters;
    private final NodeSpec spec;
    private final TrainingSchedule schedule;
    private final int roundIndex;
    private final NeuronGraph graph;

    private GngState(
            TreeParameters parameters, NodeSpec spec, TrainingSchedule schedule, int roundIndex, NeuronGraph graph) {
        this.parameters = parameters;
        this.spec = spec;
        this.schedule = schedule;
        this.roundIndex = roundIndex;
        this.graph = graph;
    }

    public static GngState start(TreeParameters parameters, NodeSpec spec, int dimension) {
        return new GngState(parameters, spec, new TrainingSchedule(parameters, spec), 0, new NeuronGraph(dimension));
    }

    /** Trains on {@code sample}, which holds at least the node's rows that {@link SampleSelector} selects, in any order. */
    public static Splitter train(TreeParameters parameters, NodeSpec spec, RowBlock sample) {
        return train(parameters, spec, sample, RowGroups.createRange(0, sample.getRowCount()), 0, sample.getRowCount());
    }

    /** Like {@link #train(TreeParameters, NodeSpec, RowBlock)}, on rows {@code rowIndexes[start]} to {@code rowIndexes[end - 1]}. */
    public static Splitter train(
            TreeParameters parameters, NodeSpec spec, RowBlock rows, int[] rowIndexes, int start, int end) {
        GngState state = start(parameters, spec, rows.getDimension());
        SampleIndex sample = new SampleIndex(state.schedule, rows.getIds(), rowIndexes, start, end);
        while (!state.isFinished()) {
            Round round = state.getRound();
            int[] batch = sample.getBatch(round);
            state = state.update(BatchAccumulator.accumulate(round, state.graph, rows, batch, batch.length));
        }
        return state.toSplitter();
    }

    public boolean isFinished() {
        return roundIndex == schedule.getRounds().size() || (roundIndex > 0 && graph.getNeuronCount() == 0);
    }

    int getNeuronCount() {
        return graph.getNeuronCount();
    }

    /** Returns the statistics of those {@code rows}, all of this tree node, that are in the current round's batch. */
    public RoundStatistics accumulate(RowBlock rows) {
        Round round = getRound();
        int[] batch = new int[rows.getRowCount()];
        int batchRowCount = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (schedule.isInBatch(round, rows.getIds()[row])) {
                batch[batchRowCount++] = row;
            }
        }
        return BatchAccumulator.accumulate(round, graph, rows, batch, batchRowCount);
    }

    /** Returns the next state, given the merged statistics of all rows of this tree node. */
    public GngState update(RoundStatistics statistics) {
        Round round = getRound();
        statistics.checkRound(round.key());
        return new GngState(parameters, spec, schedule, roundIndex + 1, GngUpdate.apply(round, graph, statistics));
    }

    /** Returns the result of a finished training: the neurons as centres, or id ranges if there are fewer than two. */
    public Splitter toSplitter() {
        if (!isFinished()) {
            throw new IllegalStateException("training has completed " + roundIndex + " of "
                    + schedule.getRounds().size() + " rounds");
        }
        return graph.getNeuronCount() < 2
                ? Splitter.ofIdRanges(spec.minId(), spec.maxId(), parameters.getTargetChildCount(spec.rowCount()))
                : Splitter.ofCentres(graph.toRowMajor(), graph.getDimension());
    }

    private Round getRound() {
        if (isFinished()) {
            throw new IllegalStateException("training finished after " + roundIndex + " rounds");
        }
        return schedule.getRounds().get(roundIndex);
    }

    /** Encodes uint8 version, int64 seed, int32 leaf size, the node spec, int32 round index and the neuron graph. */
    public byte[] toBytes() {
        int size = Long.BYTES + 2 * Integer.BYTES + NodeSpec.SERIALIZED_SIZE + graph.getSerializedSize();
        return Buffers.encodeVersioned(VERSION_INITIAL, size, buffer -> {
            buffer.putLong(parameters.seed()).putInt(parameters.leafSize());
            spec.writeTo(buffer);
            buffer.putInt(roundIndex);
            graph.writeTo(buffer);
        });
    }

    public static GngState fromBytes(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrapVersioned(bytes, "training state", VERSION_INITIAL);
        TreeParameters parameters = new TreeParameters(buffer.getLong(), buffer.getInt());
        NodeSpec spec = NodeSpec.readFrom(buffer);
        TrainingSchedule schedule = new TrainingSchedule(parameters, spec);
        return new GngState(parameters, spec, schedule, buffer.getInt(), NeuronGraph.readFrom(buffer));
    }
}
