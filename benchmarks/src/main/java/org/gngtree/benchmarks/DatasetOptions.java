package org.gngtree.benchmarks;

import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.load.ProbeSource;
import org.gngtree.formats.Distribution;
import org.gngtree.formats.RowGenerator;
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

    String getName() {
        return name;
    }

    /**
     * Returns the probe source after checking that the index holds the generator's first row. With another seed or
     * distribution every probe would lie far from all rows, and the latencies would be meaningless.
     */
    ProbeSource createProbeSource(ClusterApi api, DatasetStatus dataset) {
        for (boolean sorted : new boolean[] {false, true}) {
            RowGenerator generator = RowGenerator.create(
                    Distribution.parse(distribution),
                    seed,
                    Math.max(1, dataset.rowCount()),
                    dataset.dimension(),
                    sorted);
            float[] row = new float[dataset.dimension()];
            generator.generateRows(0, 1, row);
            if (api.runQuery(name, QueryRequest.createBox(row, row).withPage(null, 1))
                            .ids()
                            .length
                    > 0) {
                return (probeIndex, deviationScale) -> {
                    float[] probe = new float[dataset.dimension()];
                    generator.generateProbe(probeIndex, deviationScale, probe);
                    return probe;
                };
            }
        }
        throw new IllegalArgumentException(
                "dataset '%s' does not hold the rows of --distribution %s with --data-seed %d"
                        .formatted(name, distribution, seed));
    }
}
