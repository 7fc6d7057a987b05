package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.TrainingSchedule.Phase;
import org.gngtree.core.gng.TrainingSchedule.Round;
import org.junit.jupiter.api.Test;

/** Checks each rule of the update on one-dimensional neurons and rows. */
class GngUpdateTest {
    @Test
    void winnersMoveToTheMeansOfTheirRows() {
        NeuronGraph graph = runRound(Phase.FINAL, 2, createGraph(0, 10), 1, 2, 3, 11, 13);
        assertThat(graph.toRowMajor()).containsExactly(2, 12);
    }

    @Test
    void neighboursAttractEachOtherSlightly() {
        NeuronGraph graph = runRound(Phase.GROWTH, 2, createGraph(0, 101), 0, 101);
        assertThat(graph.toRowMajor()).containsExactly(new float[] {1, 100}, within(0.01f));
    }

    @Test
    void neuronIsInsertedBesideTheHighestErrorAndJoinedToIt() {
        NeuronGraph graph = runRound(Phase.GROWTH, 3, createGraph(0, 100), -1, 1, 80, 120);
        assertThat(graph.getNeuronCount()).isEqualTo(3);
        assertThat(Math.abs(graph.getCentre(2)[0] - graph.getCentre(1)[0])).isBetween(5f, 10f);
        assertThat(graph.getNeighbours(2)).isEqualTo(1 << 1);
    }

    @Test
    void bisectionReplacesANeuronWithTheMeansOfTheHalvesOfItsCell() {
        NeuronGraph graph = runRound(Phase.BISECTION, 2, createGraph(5), 1, 3, 7, 9);

        assertThat(graph.toRowMajor()).containsExactlyInAnyOrder(2, 8);
        assertThat(graph.hasEdge(0, 1)).isTrue();
    }

    @Test
    void unusedEdgeAgesAndIsDropped() {
        NeuronGraph graph = createGraph(0, 10, 20);
        graph.setEdgeAge(0, 2, 0);
        graph = runRound(Phase.GROWTH, 3, graph, 0, 10, 20);
        assertThat(graph.getEdgeAge(0, 1)).isZero();
        assertThat(graph.getEdgeAge(0, 2)).isEqualTo(1);
        graph = runRound(Phase.GROWTH, 3, graph, 0, 10, 20);
        assertThat(graph.getEdgeAge(0, 1)).isZero();
        assertThat(graph.hasEdge(0, 2)).isFalse();
    }

    @Test
    void isolatedNeuronIsRemovedAndOtherEdgesSurvive() {
        NeuronGraph graph = runRound(Phase.GROWTH, 3, createGraph(-500, 0, 10, 25), 0, 10, 25);
        assertThat(graph.toRowMajor()).containsExactly(new float[] {25, 0, 10}, within(0.5f));
        assertThat(graph.getNeighbours(2)).isEqualTo(0b011);
        assertThat(graph.hasEdge(0, 1)).isFalse();
    }

    /** The first two neurons each make the other redundant, and the third covers two clusters. */
    @Test
    void oneOfTwoRedundantNeuronsMovesToWhereTheErrorIs() {
        float[] rows = {-0.1f, 0, 0.2f, 0.3f, 60, 60, 140, 140};
        NeuronGraph graph = runRound(Phase.GROWTH, 3, createGraph(0, 0.2f, 100), rows);
        float[] centres = runRound(Phase.FINAL, 3, graph, rows).toRowMajor();
        Arrays.sort(centres);
        assertThat(centres).containsExactly(new float[] {0.1f, 60, 140}, within(0.05f));
    }

    private static NeuronGraph createGraph(float... centres) {
        NeuronGraph graph = new NeuronGraph(1);
        for (float centre : centres) {
            graph.addNeuron(new float[] {centre});
        }
        return graph;
    }

    private static NeuronGraph runRound(Phase phase, int targetNeuronCount, NeuronGraph graph, float... rows) {
        Round round = new Round(phase, targetNeuronCount, 1, 0, 1);
        int[] rowIndexes = IntStream.range(0, rows.length).toArray();
        BatchAccumulator accumulator = new BatchAccumulator(round, graph);
        accumulator.addRows(RowBlock.wrap(1, 0, rows), rowIndexes);
        return accumulator.updateGraph();
    }
}
