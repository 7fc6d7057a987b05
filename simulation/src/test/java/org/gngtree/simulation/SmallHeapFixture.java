package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.gngtree.api.Answer;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.QueryBatchRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.NodeRuntime;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.core.data.ByteSource;
import org.gngtree.simulation.cluster.ClusterListener;
import org.gngtree.simulation.cluster.ClusterShape;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.Machine;
import org.jspecify.annotations.Nullable;

/** Clusters with small heaps, and a record of their memory, their work and the files that they open. */
abstract class SmallHeapFixture {
    static final long HEAP_BYTES = 1 << 20;
    static final int LEAF_SIZE = 32;

    /** The rows whose resident indexes take about a tenth of the heap. */
    static final int TENTH_HEAP_ROW_COUNT = 4000;

    final List<MemoryBudget> budgets = new ArrayList<>();
    final List<WorkCounters> workCounters = new ArrayList<>();
    final List<String> openedNames = new ArrayList<>();
    final Map<String, Long> peakBytesByPool = new TreeMap<>();

    Runnable openedFileListener = () -> {};

    /** Null for the heap of the workers. */
    @Nullable
    Long coordinatorHeapBytes;

    /** Replaces the cluster's heap size in the workers that start afterwards. */
    @Nullable
    Long workerHeapBytes;

    static long getResidentBytes(MemoryBudget budget) {
        return getReservedBytes(budget, "shard_cache");
    }

    static long getReservedBytes(MemoryBudget budget, String poolName) {
        return budget.listUsage().stream()
                .filter(usage -> usage.poolName().equals(poolName))
                .mapToLong(MemoryBudget.Usage::reservedBytes)
                .sum();
    }

    static void importAndBuild(ScriptedCluster scripted, int rowCount) {
        scripted.importer.uploadDistinctRows(rowCount);
        awaitCommit(scripted, submitBuild(scripted, 1));
    }

    static long submitBuild(ScriptedCluster scripted, long seed) {
        return scripted.builds.submitBuild(scripted.dataset, new BuildRequest(seed, null, LEAF_SIZE));
    }

    static void awaitCommit(ScriptedCluster scripted, long buildId) {
        assertThat(scripted.builds.awaitBuild(buildId).state()).isEqualTo(BuildState.COMMITTED);
    }

    /** Sends a kNN query and a box to {@code version}, and a batch to the latest one. Each reaches many shards. */
    static void requireAnswers(ScriptedCluster scripted, long version) {
        requireAnswer(scripted, QueryRequest.createKnn(new float[2], 10_000).withVersion(version));
        requireAnswer(
                scripted, scripted.queries.createFullQuery().withPage(0L, 100).withVersion(version));
        List<QueryRequest> batch = LongStream.range(0, 64)
                .mapToObj(id -> QueryRequest.createKnn(scripted.dataset.getRow(id), 5))
                .toList();
        List<Answer> answers = scripted.client.callNode(
                scripted.cluster.getNode("worker-0"),
                api -> api.runQueryBatch(scripted.dataset.getName(), QueryBatchRequest.create(batch)));
        for (int index = 0; index < batch.size(); index++) {
            scripted.dataset.recordAnswer("batch", batch.get(index), answers.get(index), 0);
        }
    }

    /** Sends queries that together reach most shards of {@code version}, and whose own memory displaces no index. */
    static void requireSmallAnswers(ScriptedCluster scripted, long version) {
        for (long id = 0; id < 100; id++) {
            requireAnswer(
                    scripted,
                    QueryRequest.createKnn(scripted.dataset.getRow(id), 1).withVersion(version));
        }
    }

    static void requireAnswer(ScriptedCluster scripted, QueryRequest request) {
        assertThat(scripted.queries.sendQuery(scripted.cluster.getNode("worker-0"), request, false, 0))
                .isEmpty();
    }

    static ClusterSettings createSettings(int workerCount, long heapBytes) {
        return createSettings(workerCount, heapBytes, 64 << 10);
    }

    static ClusterSettings createSettings(int workerCount, long heapBytes, int maxChunkBytes) {
        return createSettings(workerCount, heapBytes, maxChunkBytes, heapBytes / 32);
    }

    static ClusterSettings createSettings(int workerCount, long heapBytes, int maxChunkBytes, long maxSubtreeBytes) {
        return new ClusterSettings(
                List.of("coordinator-0"),
                workerCount,
                heapBytes,
                maxChunkBytes,
                maxSubtreeBytes,
                2 << 10,
                8,
                Duration.ofMinutes(5),
                Duration.ofHours(6));
    }

    static ClusterShape createShape(ClusterSettings settings) {
        return new ClusterShape(
                1,
                settings.initialWorkerCount(),
                1,
                1_000_000,
                new Machine.Hardware(1, 1_000_000, 1_000_000),
                settings);
    }

    ScriptedCluster createCluster(int workerCount, long heapBytes) {
        return createCluster(createSettings(workerCount, heapBytes));
    }

    ScriptedCluster createCluster(ClusterSettings settings) {
        ScriptedCluster scripted = new ScriptedCluster(this::startNode, createShape(settings));
        scripted.cluster.addListener(new ClusterListener() {
            @Override
            public void observeMessage(
                    SimulatedNode source, SimulatedNode target, String method, boolean reply, int size) {
                budgets.forEach(budget -> budget.listUsage()
                        .forEach(usage -> peakBytesByPool.merge(usage.poolName(), usage.reservedBytes(), Math::max)));
            }
        });
        return scripted;
    }

    ClusterApi startNode(
            NodeDescriptor descriptor, ClusterSettings settings, NodeRuntime runtime, @Nullable ReplicatedLog log) {
        Long heapBytes = log == null ? workerHeapBytes : coordinatorHeapBytes;
        ClusterNode node = new ClusterNode(
                descriptor,
                heapBytes == null ? settings : createSettings(settings.initialWorkerCount(), heapBytes),
                new NodeRuntime(runtime.scheduler(), runtime.transport(), recordOpenedFiles(runtime.disk())),
                log);
        budgets.add(node.getMemoryBudget());
        workCounters.add(node.getWorkCounters());
        node.start();
        return node.getApi();
    }

    private Disk recordOpenedFiles(Disk disk) {
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getReturnType() == ByteSource.class) {
                        openedNames.add((String) arguments[0]);
                        openedFileListener.run();
                    }
                    try {
                        return method.invoke(disk, arguments);
                    } catch (InvocationTargetException error) {
                        throw error.getCause();
                    }
                });
    }
}
