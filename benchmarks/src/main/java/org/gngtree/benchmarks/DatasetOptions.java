package org.gngtree.benchmarks;

import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSource;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import picocli.CommandLine.Option;

/** The options that name the dataset and the distribution of its rows, from which the probes are drawn. */
final class DatasetOptions {
    @Option(
            names = "--dataset",
            required = true,
            description = "A dataset from 'gngtree dataset generate' with a committed version.")
    private String name = "";

    @Option(names = "--distribution", description = "The --distribution that generated the dataset.")
    private String distribution = "skewed";

    @Option(names = "--data-seed", description = "The --seed that generated the dataset.")
    private long seed = 1;

    @Option(
            names = "--keep-calibration",
            description = "Use the cache file's calibrated queries even after rows were appended.")
    private boolean keepCalibration;

    String getName() {
        return name;
    }

    /** The generator of a dataset's rows, and a text that identifies them. */
    record GeneratedRows(RowGenerator generator, String description) implements ProbeSource {
        @Override
        public float[] generateProbe(long probeIndex, double deviationScale) {
            float[] probe = new float[generator.getDimension()];
            generator.generateProbe(probeIndex, deviationScale, probe);
            return probe;
        }
    }

    /**
     * Returns the generator whose last row the latest version holds under the last id. With another seed or
     * distribution every probe would lie far from all rows, and the latencies would be meaningless.
     */
    GeneratedRows identifyRows(ClusterApi api, DatasetStatus dataset) {
        long rowCount =
                dataset.versions().isEmpty() ? 0 : dataset.versions().getLast().rowCount();
        long lastId = Math.max(0, rowCount - 1);
        for (boolean sorted : new boolean[] {false, true}) {
            RowGenerator generator = RowGenerator.create(
                    Distribution.parse(distribution), seed, lastId + 1, dataset.dimension(), sorted);
            float[] row = new float[dataset.dimension()];
            generator.generateRows(lastId, 1, row);
            QueryRequest query = QueryRequest.createBox(row, row).withPage(lastId == 0 ? null : lastId - 1, 1);
            if (api.runQuery(name, query).ids().length > 0) {
                return new GeneratedRows(
                        generator,
                        List.of(distribution, seed, keepCalibration ? "any" : rowCount, dataset.dimension(), sorted)
                                .toString());
            }
        }
        throw new IllegalArgumentException(
                "the latest version of dataset '%s' does not hold the %d rows of --distribution %s with --data-seed %d"
                        .formatted(name, rowCount, distribution, seed));
    }
}
