package org.gngtree.server;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildCommands;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.storage.Placement;

/**
 * Measures the leader of running coordinators under the heartbeats and catalog updates of many emulated workers.
 * journal/control-plane-scale.md has the command and the results.
 *
 * <p>Arguments: {@code CONFIGURATION_DIRECTORY LEADER_PID WORKER_COUNT CHUNK_COUNT SHARD_COUNT}.
 */
final class ControlPlaneBenchmark {
    private static final String DATASET = "benchmark";
    private static final int CHUNKS_PER_COMMAND = 256;
    private static final int VERSION_COUNT = 3;
    private static final int PROGRESS_UPDATE_COUNT = 10;
    private static final Duration IDLE_DURATION = Duration.ofSeconds(15);

    private final EmulatedWorkers workers;
    private final CatalogClient client;
    private final ProcessHandle leader;
    private final Random random = new Random(1);

    private ControlPlaneBenchmark(EmulatedWorkers workers, ProcessHandle leader) {
        this.workers = workers;
        this.client = workers.createClient("client");
        this.leader = leader;
    }

    static void main(String[] arguments) throws Exception {
        new ControlPlaneBenchmark(
                        new EmulatedWorkers(Path.of(arguments[0])),
                        ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow())
                .runPhases(
                        Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]), Integer.parseInt(arguments[4]));
        System.exit(0);
    }

    private void runPhases(int workerCount, int chunkCount, int shardCount) {
        measurePhase("first start", () -> startWorkers(workerCount));
        measurePhase("idle", () -> workers.tasks.sleep(IDLE_DURATION));
        Placement placement = new Placement(client.readLatest().members().values(), workerCount);
        measurePhase("import", () -> importChunks(placement, chunkCount));
        for (int versionIndex = 0; versionIndex < VERSION_COUNT; versionIndex++) {
            long buildId = client.submitCommand(BuildCommands.SubmitBuild.fromRequest(
                    "key-" + versionIndex, DATASET, new BuildRequest(null, null, null), 0));
            measurePhase("progress", () -> reportProgress(buildId));
            BuildKey key = new BuildKey(buildId, 0);
            // The first version has the shard files of release 0.1.0, which the leader then has converted.
            IntFunction<String> shardNames = versionIndex == 0 ? key::getShardName : key::getIndexName;
            measurePhase("commit", () -> publishVersion(placement, buildId, shardCount, shardNames));
            if (versionIndex == 0) {
                measurePhase("conversion", () -> waitUntil(workers::hasConvertedAllShards));
            }
            client.submitCommand(new BuildCommands.FinishBuild(
                    buildId, BuildState.COMMITTED, Build.Outcome.createUncommitted(null)));
        }
        measurePhase("idle", () -> workers.tasks.sleep(IDLE_DURATION));
        measurePhase(
                "kill 5%",
                () -> {
                    workers.stopWorkers(workerCount / 20);
                    waitUntil(workers::knowsStoppedWorkers);
                });
        measurePhase("idle", () -> workers.tasks.sleep(IDLE_DURATION));
        workers.stopWorkers(workerCount);
        workers.tasks.sleep(IDLE_DURATION);
        measurePhase("restart", () -> startWorkers(workerCount));
    }

    private void startWorkers(int workerCount) {
        workers.startWorkers(workerCount);
        waitUntil(workers::knowsAllMembers);
    }

    private void importChunks(Placement placement, int chunkCount) {
        long importId = client.submitCommand(
                new ImportCommands.BeginImport("key", "", DATASET, 64, 125_000, Import.SourceFiles.NONE));
        for (int start = 0; start < chunkCount; start += CHUNKS_PER_COMMAND) {
            client.submitCommand(new ImportCommands.AddChunks(
                    importId,
                    IntStream.range(start, Math.min(chunkCount, start + CHUNKS_PER_COMMAND))
                            .mapToObj(index -> new StoredChunk(
                                    index,
                                    125_000,
                                    createBlob(
                                            placement,
                                            BlobNames.getChunkName(importId, index, random.nextLong()),
                                            32_000_000)))
                            .toList()));
            workers.tasks.sleep(Duration.ofMillis(250));
        }
        client.submitCommand(new ImportCommands.CommitImport(importId, chunkCount));
    }

    private void reportProgress(long buildId) {
        for (int index = 0; index < PROGRESS_UPDATE_COUNT; index++) {
            client.submitCommand(new BuildCommands.ReportProgress(
                    buildId,
                    new Build.Progress(
                            random.nextDouble(),
                            "shards",
                            null,
                            Map.of("scan", random.nextDouble(), "train", random.nextDouble()))));
            workers.tasks.sleep(Duration.ofMillis(500));
        }
    }

    private void publishVersion(Placement placement, long buildId, int shardCount, IntFunction<String> shardNames) {
        List<Blob> shards = IntStream.range(0, shardCount)
                .mapToObj(index ->
                        createBlob(placement, shardNames.apply(index), random.nextInt(50_000_000, 120_000_000)))
                .toList();
        Blob manifest = createBlob(placement, new BuildKey(buildId, 0).getManifestName(), 1);
        client.submitCommand(new BuildCommands.PublishVersion(buildId, "digest", manifest, shards));
        workers.activateRevision(client.getCatalog().revision());
    }

    private Blob createBlob(Placement placement, String name, long size) {
        List<String> replicas = new ArrayList<>();
        int sequenceNumber = random.nextInt();
        while (!placement.isSufficient(replicas)) {
            replicas.add(
                    placement.chooseTarget(replicas, sequenceNumber, _ -> true).orElseThrow());
        }
        return new Blob(name, size, random.nextInt(), replicas);
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            workers.tasks.sleep(Duration.ofMillis(50));
        }
    }

    private void measurePhase(String name, Runnable phase) {
        workers.takeStatistics();
        long startNanos = System.nanoTime();
        Duration startCpu = getLeaderCpu();
        phase.run();
        System.out.printf(
                "%-12s %5.1f s, leader CPU %5.2f s, %s%n",
                name,
                (System.nanoTime() - startNanos) / 1e9,
                getLeaderCpu().minus(startCpu).toMillis() / 1e3,
                workers.takeStatistics());
    }

    private Duration getLeaderCpu() {
        return leader.info().totalCpuDuration().orElseThrow();
    }
}
