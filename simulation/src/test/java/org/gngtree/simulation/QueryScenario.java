package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.simulation.cluster.Client;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.NodeFactory;
import org.gngtree.simulation.cluster.SimulatedCluster;
import org.gngtree.simulation.runtime.EventLoop;
import org.gngtree.simulation.runtime.Machine;

/** One coordinator and one built dataset with the default settings, for scripted checks of queries. */
final class QueryScenario {
    static final String DATASET = "dataset";

    final SimulatedCluster cluster;
    final Client client;
    private final EventLoop loop = new EventLoop(1, null);

    QueryScenario(int workerCount) {
        this(ClusterSettings.createDefault(List.of("coordinator-0"), workerCount, 1L << 30));
    }

    QueryScenario(ClusterSettings settings) {
        int workerCount = settings.initialWorkerCount();
        ClusterShape shape =
                new ClusterShape(1, workerCount, 1, 1_000_000, new Machine.Hardware(1, 1_000_000, 1_000_000), settings);
        cluster = new SimulatedCluster(loop, shape, NodeFactory.PRODUCTION);
        client = new Client(cluster);
    }

    <T> T callApi(Function<ClusterApi, T> call) {
        return client.callNode(cluster.getNode("worker-0"), call);
    }

    /** Imports {@code chunkCount} chunks into {@link #DATASET}. Row {@code id} is the vector {@code [id]}. */
    void importLine(int chunkCount, int chunkRowCount) {
        ImportRequest request = new ImportRequest(1, (long) chunkCount * chunkRowCount);
        long importId = client.callWithRetries("begin", api -> api.beginImport(DATASET, request, "import"))
                .id();
        for (int index = 0; index < chunkCount; index++) {
            int chunkIndex = index;
            ByteBuffer rows = ByteBuffer.allocate(chunkRowCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            IntStream.range(0, chunkRowCount).forEach(row -> rows.putFloat(chunkIndex * chunkRowCount + row));
            client.runWithRetries("upload", api -> api.uploadChunk(importId, chunkIndex, null, rows.array()));
        }
        client.callWithRetries("commit", api -> api.commitImport(importId, chunkCount));
    }

    /** Builds {@link #DATASET} again, and returns the new version. */
    long buildVersion() {
        long buildId = callApi(api -> api.submitBuild(DATASET, new BuildRequest(null, null, null), null))
                .id();
        while (callApi(api -> api.getBuild(buildId)).state() != BuildState.COMMITTED) {
            client.sleep(Duration.ofMillis(100));
        }
        return callApi(api -> api.getBuild(buildId)).version();
    }

    /** Runs {@code importer}, which fills {@link #DATASET}, builds a version, and then runs {@code checks}. */
    void runChecks(Runnable importer, Runnable checks) {
        runChecks(importer, new BuildRequest(null, null, null), checks);
    }

    void runChecks(Runnable importer, BuildRequest request, Runnable checks) {
        AtomicBoolean isComplete = new AtomicBoolean();
        CompletableFuture<Void> scenario = client.startTask(() -> {
            importer.run();
            long buildId = client.callWithRetries("submit", api -> api.submitBuild(DATASET, request, "build"))
                    .id();
            while (client.callWithRetries("poll", api -> api.getBuild(buildId)).state() != BuildState.COMMITTED) {
                client.sleep(Duration.ofSeconds(1));
            }
            checks.run();
            isComplete.set(true);
        });
        loop.runUntil(scenario::isDone);

        assertThat(loop.getTrace().getViolation()).isNull();
        assertThat(isComplete).isTrue();
    }
}
