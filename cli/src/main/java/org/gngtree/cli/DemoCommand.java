package org.gngtree.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.GenerateRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.api.VerifyReport;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.console.Console;
import org.gngtree.cli.loopback.ClusterShape;
import org.gngtree.cli.loopback.TemporaryCluster;
import org.gngtree.cli.query.LocalQueries;
import org.gngtree.cli.query.QueryFile;
import org.gngtree.cli.query.ValueReader;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.generator.Distribution;
import org.gngtree.formats.generator.RowGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = "Start a temporary cluster, build an index and compare its answers with a full scan.",
        footer = "Its nodes use the scalar kernels and no optimizing compiler to start quickly, so its times are no"
                + " benchmark.")
final class DemoCommand implements Callable<Integer> {
    private static final String DATASET = "demo";
    private static final int ROW_COUNT = 200_000;
    private static final int DIMENSION = 64;
    private static final long SEED = 1;
    private static final int PROBE_COUNT = 20;
    private static final int NEIGHBOUR_COUNT = 10;

    private static final double RADIUS = 0.9;

    private static final float BOX_HALF_WIDTH = 0.3f;

    private final Console console;

    private record Result(
            long rowCount,
            long leafCount,
            String treeDigest,
            @Nullable Double buildSeconds,
            int queryCount,
            long hitCount,
            boolean answersEqualScan) {}

    DemoCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Result result;
        try (TemporaryCluster cluster = TemporaryCluster.create()) {
            console.printMessage("Starting %d coordinators and %d workers in %s"
                    .formatted(
                            ClusterShape.DEFAULT_COORDINATOR_COUNT,
                            ClusterShape.DEFAULT_WORKER_COUNT,
                            cluster.getDirectory()));
            List<String> endpoints = cluster.startNodes(Duration.ofSeconds(ClusterCommands.DEFAULT_TIMEOUT_SECONDS))
                    .endpoints();
            try (GngTreeClient client = new GngTreeClient(ClientOptions.create(endpoints))) {
                result = buildAndCompare(client);
            }
            console.printMessage("Stopping the cluster");
        }
        console.printResult(result);
        return CommandLine.ExitCode.OK;
    }

    private Result buildAndCompare(ClusterApi client) throws IOException, InterruptedException {
        console.printMessage("Generating " + ROW_COUNT + " skewed rows of dimension " + DIMENSION);
        client.generateDataset(
                DATASET, new GenerateRequest(ROW_COUNT, Distribution.SKEWED.getName(), SEED, DIMENSION, false), null);
        BuildStatus build = BuildMonitor.awaitBuild(
                client, client.submitBuild(DATASET, new BuildRequest(SEED, null, null), null), console);
        BuildMonitor.checkCommitted(build);

        console.printMessage("Verifying the index");
        VerifyReport report = client.verifyVersion(DATASET, build.version());
        VerifyCommand.checkValid(report);

        RowGenerator rows = RowGenerator.create(Distribution.SKEWED, SEED, ROW_COUNT, DIMENSION, false);
        List<QueryFile.Line> queries = createQueries(rows);
        console.printMessage(
                "Comparing " + queries.size() + " kNN, radius and box queries with a full scan in this process");
        List<Answer> expectedAnswers = new ArrayList<>();
        LocalQueries.scanRows(
                rows,
                ValueReader.NONE,
                DatasetSchema.createUnnamed(rows.getDimension()),
                queries,
                expectedAnswers::add);
        long hitCount = 0;
        for (int index = 0; index < queries.size(); index++) {
            Answer expected = expectedAnswers.get(index);
            Answer actual = queries.get(index)
                    .applyAction(request -> client.runQuery(DATASET, request.withVersion(build.version())));
            if (!Arrays.equals(actual.ids(), expected.ids())
                    || !Arrays.equals(actual.squaredDistances(), expected.squaredDistances())) {
                throw new CommandFailure(
                        "the answer to " + queries.get(index).location() + " differs from the full scan");
            }
            hitCount += actual.ids().length;
        }
        return new Result(
                report.rowCount(),
                report.leafCount(),
                report.treeDigest(),
                build.elapsedSeconds(),
                queries.size(),
                hitCount,
                true);
    }

    private static List<QueryFile.Line> createQueries(RowGenerator rows) {
        List<QueryFile.Line> queries = new ArrayList<>();
        for (int probeIndex = 0; probeIndex < PROBE_COUNT; probeIndex++) {
            float[] probe = new float[DIMENSION];
            rows.generateProbe(probeIndex, 1, probe);
            float[] lower = new float[DIMENSION];
            float[] upper = new float[DIMENSION];
            for (int axis = 0; axis < DIMENSION; axis++) {
                lower[axis] = probe[axis] - BOX_HALF_WIDTH;
                upper[axis] = probe[axis] + BOX_HALF_WIDTH;
            }
            for (QueryRequest request : List.of(
                    QueryRequest.createKnn(probe, NEIGHBOUR_COUNT),
                    QueryRequest.createRadius(probe, RADIUS),
                    QueryRequest.createBox(lower, upper))) {
                queries.add(new QueryFile.Line("the " + request.type() + " query of probe " + probeIndex, request));
            }
        }
        return queries;
    }
}
