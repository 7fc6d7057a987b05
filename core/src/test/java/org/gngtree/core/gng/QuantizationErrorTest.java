package org.gngtree.core.gng;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.junit.jupiter.api.Test;

/**
 * Compares the quantization error of 32 centres with that of {@link ReferenceQuantizers}, and prints the means over five
 * seeds. The system property {@code gngtree.test.fbin} replaces the generated rows by those of an .fbin file.
 */
class QuantizationErrorTest {
    private static final int CENTRE_COUNT = 32;
    private static final int SEED_COUNT = 5;

    @Test
    void errorIsCloseToThatOfKMeansAndOnlineGng() throws IOException {
        RowBlock rows = loadRows();
        double batchError = 0;
        double kMeansError = 0;
        double equalRowsOnlineError = 0;
        double convergedOnlineError = 0;
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            TreeParameters parameters = new TreeParameters(seed, TreeParameters.DEFAULT_LEAF_SIZE);
            NodeSpec spec = NodeSpec.createRoot(parameters, rows.getRowCount(), 0, rows.getRowCount() - 1);
            int sampleRowCount = (int) SampleSelector.of(parameters, spec).getExpectedRowCount();
            SplittableRandom random = new SplittableRandom(seed);
            batchError += computeError(
                            rows, BatchedTrainer.train(parameters, spec, rows).getCentres())
                    / SEED_COUNT;
            kMeansError +=
                    computeError(rows, ReferenceQuantizers.trainKMeans(rows, CENTRE_COUNT, 10, random)) / SEED_COUNT;
            equalRowsOnlineError +=
                    computeError(rows, ReferenceQuantizers.trainOnlineGng(rows, CENTRE_COUNT, sampleRowCount, random))
                            / SEED_COUNT;
            convergedOnlineError += computeError(
                            rows, ReferenceQuantizers.trainOnlineGng(rows, CENTRE_COUNT, 10 * sampleRowCount, random))
                    / SEED_COUNT;
        }
        System.out.printf(
                Locale.ROOT,
                "batch GNG %.5g, k-means %.5g, online GNG %.5g, online GNG on ten times the rows %.5g%n",
                batchError,
                kMeansError,
                equalRowsOnlineError,
                convergedOnlineError);
        assertThat(batchError).isLessThan(1.05 * kMeansError).isLessThan(1.05 * equalRowsOnlineError);
    }

    private static RowBlock loadRows() throws IOException {
        String path = System.getProperty("gngtree.test.fbin");
        if (path == null) {
            return GaussianMixture.generateRows(1, 500, 20_000);
        }
        ByteBuffer file = Buffers.wrap(Files.readAllBytes(Path.of(path)));
        int rowCount = file.getInt();
        int dimension = file.getInt();
        return RowBlock.wrap(dimension, 0, Buffers.getFloats(file, rowCount * dimension));
    }

    /** Returns the mean squared distance from a row to the nearest of the row-major {@code centres}. */
    static double computeError(RowBlock rows, float[] centres) {
        RowBlock centreRows = RowBlock.wrap(rows.getDimension(), 0, centres);
        List<double[]> points = IntStream.range(0, centreRows.getRowCount())
                .mapToObj(centre -> ReferenceQuantizers.getRow(centreRows, centre))
                .toList();
        double sum = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            double[] point = ReferenceQuantizers.getRow(rows, row);
            sum += ReferenceQuantizers.computeDistance(
                    point, points.get(ReferenceQuantizers.findNearest(points, point, -1)));
        }
        return sum / rows.getRowCount();
    }
}
