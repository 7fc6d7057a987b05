package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.core.data.RowBlock;
import org.gngtree.system.check.ReferenceScan;
import org.gngtree.system.check.ScanBlock;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.TestDirectories;
import org.gngtree.system.history.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real descriptors on 3 coordinators and 8 workers. The files are not part of the project. */
@EnabledIfSystemProperty(named = FingerprintIT.DIRECTORY_PROPERTY, matches = ".+")
class FingerprintIT {
    static final String DIRECTORY_PROPERTY = "gngtree.fingerprints";

    private static final double RADIUS = 0.35;
    private static final float BOX_HALF_WIDTH = 0.12f;

    @Test
    void answersEveryProbeLikeFullScan(@TempDir Path directory) throws Exception {
        Path dataDirectory = Path.of(System.getProperty(DIRECTORY_PROPERTY));
        Path base = dataDirectory.resolve("fingerprint-kaze-base.fbin");
        RowBlock rows = FbinFiles.readRows(base);
        List<QueryRequest> queries =
                createQueries(FbinFiles.readRows(dataDirectory.resolve("fingerprint-kaze-queries.fbin")));
        Path queryFile = Files.write(
                directory.resolve("queries.jsonl"),
                queries.stream().map(Operation.MAPPER::writeValueAsString).toList());

        List<Answer> answers;
        try (StartedCluster cluster =
                new StartedCluster(Cli.DEFAULT, TestDirectories.createRunDirectory("fingerprints"), 8)) {
            Cli cli = cluster.getCli();
            cli.runCommand("dataset", "import", "prints", base);
            JsonNode build = cli.runJsonCommand("build", "submit", "prints", "--wait");
            JsonNode report = cli.runJsonCommand("verify", "prints");
            assertThat(report.required("valid").asBoolean()).isTrue();
            assertThat(report.required("row_count").asInt()).isEqualTo(rows.getRowCount());
            assertThat(report.required("max_leaf_size").asInt()).isLessThanOrEqualTo(BuildRequest.DEFAULT_LEAF_SIZE);
            assertThat(report.required("tree_digest")).isEqualTo(build.required("tree_digest"));
            answers = cli.runCommand("query", "prints", "--file", queryFile)
                    .lines()
                    .map(line -> Operation.MAPPER.readValue(line, Answer.class))
                    .toList();
        }

        assertThat(answers).hasSameSizeAs(queries);
        ScanBlock block = new ScanBlock(rows);
        Map<String, Integer> hitCounts = new TreeMap<>();
        for (int index = 0; index < queries.size(); index++) {
            ReferenceScan scan = new ReferenceScan(queries.get(index));
            scan.addRows(block);
            assertThat(scan.findDifference(answers.get(index)))
                    .as("query %d", index)
                    .isEmpty();
            hitCounts.merge(queries.get(index).type(), answers.get(index).ids().length, Integer::sum);
        }
        System.out.println(queries.size() + " answers equal the full scan; hits by type: " + hitCounts);
        assertThat(hitCounts.values()).hasSize(3).allMatch(hitCount -> hitCount > 0);
    }

    private static List<QueryRequest> createQueries(RowBlock probes) {
        int dimension = probes.getDimension();
        List<QueryRequest> queries = new ArrayList<>();
        for (int index = 0; index < probes.getRowCount(); index++) {
            float[] probe = Arrays.copyOfRange(probes.getValues(), index * dimension, (index + 1) * dimension);
            float[] lower = new float[dimension];
            float[] upper = new float[dimension];
            for (int axis = 0; axis < dimension; axis++) {
                lower[axis] = probe[axis] - BOX_HALF_WIDTH;
                upper[axis] = probe[axis] + BOX_HALF_WIDTH;
            }
            queries.add(QueryRequest.createKnn(probe, 100));
            queries.add(QueryRequest.createRadius(probe, RADIUS));
            queries.add(QueryRequest.createBox(lower, upper));
        }
        return queries;
    }
}
