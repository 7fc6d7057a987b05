package org.gngtree.server;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BinaryOperator;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogUpdate;
import org.gngtree.cluster.catalog.Registration;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.membership.Heartbeat;
import org.gngtree.cluster.membership.HistoryMarker;
import org.gngtree.cluster.membership.LeaderMethods;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.speed.SpeedReport;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.cluster.system.NettyTransport;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.cluster.system.TransportOptions;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeConfiguration;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Workers that register, send heartbeats and follow the catalog, each on its own TLS connection. They share the decoded
 * catalogs, so that 1,000 of them fit one process. They all register the address of worker-0, which replies only to a conversion.
 */
final class EmulatedWorkers {
    private static final Duration MIN_CONVERSION_DURATION = Duration.ofSeconds(4);
    private static final Duration RELAY_POLL_INTERVAL = Duration.ofMillis(50);

    private final SystemScheduler scheduler = new SystemScheduler();
    final Tasks tasks = new Tasks(scheduler);

    private final List<String> coordinatorAddresses;
    private final String workerAddress;
    private final TransportOptions transportOptions;
    private final Memoizer<Long, Catalog> catalogsByRevision = new Memoizer<>();
    private final Memoizer<Integer, Catalog> catalogsBySnapshotHash = new Memoizer<>();
    /** The latest catalog of any worker. A referred worker adopts it, so the traffic between workers is not emulated. */
    private final AtomicReference<Catalog> relayedCatalog = new AtomicReference<>(Catalog.EMPTY);

    private final List<Worker> runningWorkers = new ArrayList<>();
    private final AtomicLong updateBytes = new AtomicLong();
    private final AtomicLong maxSyncNanos = new AtomicLong();
    private final AtomicLong maxTimedOutCount = new AtomicLong();
    private final AtomicLong failureCount = new AtomicLong();
    private final Set<String> stoppedNames = new HashSet<>();

    EmulatedWorkers(Path configurationDirectory) throws IOException {
        var configuration = ClusterConfiguration.read(configurationDirectory);
        NodeConfiguration node = configuration.getNode("worker-0");
        coordinatorAddresses = configuration.getNodes(NodeRole.COORDINATOR).stream()
                .map(NodeConfiguration::getTransportAddress)
                .toList();
        workerAddress = node.getTransportAddress();
        MutualTls tls =
                MutualTls.create(new ConfigurationDirectory(configurationDirectory).readCredentials(node.name()));
        transportOptions = TransportOptions.createDefault(
                configuration.clusterId(), node.host() + ":0", node.host(), Map.of(), tls);
        new NettyTransport(TransportOptions.createDefault(
                        configuration.clusterId(), workerAddress, node.host(), Map.of(), tls))
                .startListening(
                        (method, request) -> Rpc.removeDestination(method).equals("migration.convert")
                                ? tasks.forkTask(() -> convertShard(request))
                                : new CompletableFuture<>());
    }

    CatalogClient createClient(String nodeName) {
        try {
            return new CatalogClient(
                    nodeName,
                    0,
                    coordinatorAddresses,
                    scheduler,
                    new Rpc(
                            workerAddress,
                            new NettyTransport(transportOptions),
                            tasks,
                            Runtime.getRuntime().maxMemory()),
                    new HistoryMarker(
                            new DirectoryDisk(Files.createTempDirectory("emulated-worker")),
                            scheduler,
                            transportOptions.identity()));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    void startWorkers(int workerCount) {
        stoppedNames.clear();
        relayedCatalog.set(Catalog.EMPTY);
        for (int index = 0; index < workerCount; index++) {
            runningWorkers.add(new Worker("worker-" + index));
        }
        runningWorkers.forEach(worker -> scheduler.startThread(worker::sendHeartbeats));
    }

    void stopWorkers(int maxCount) {
        for (int index = 0; index < maxCount && !runningWorkers.isEmpty(); index++) {
            Worker worker = runningWorkers.removeLast();
            worker.isStopped = true;
            stoppedNames.add(worker.name);
        }
    }

    /** Has all workers fetch {@code revision} at once, as the end of a build does. */
    void activateRevision(long revision) {
        tasks.mapParallel(runningWorkers, runningWorkers.size(), worker -> worker.awaitRevision(revision));
    }

    boolean knowsAllMembers() {
        int memberCount = runningWorkers.size() + coordinatorAddresses.size();
        return runningWorkers.stream()
                .allMatch(worker -> worker.catalog.members().size() == memberCount && worker.timedOutNodes.isEmpty());
    }

    boolean hasConvertedAllShards() {
        return runningWorkers.getFirst().catalog.blobs().keySet().stream().noneMatch(BlobKind.SHARD::matchesName);
    }

    boolean knowsStoppedWorkers() {
        return runningWorkers.stream().allMatch(worker -> worker.timedOutNodes.containsAll(stoppedNames));
    }

    /** Describes and resets the counters. */
    String takeStatistics() {
        return "updates %6.1f MB, slowest sync %5.2f s, most unresponsive nodes %4d, failures %d"
                .formatted(
                        updateBytes.getAndSet(0) / 1e6,
                        maxSyncNanos.getAndSet(0) / 1e9,
                        maxTimedOutCount.getAndSet(0),
                        failureCount.getAndSet(0));
    }

    private byte[] convertShard(byte[] requestBytes) {
        JsonNode request = Codec.createCbor(JsonNode.class).decoder().apply(requestBytes);
        Worker worker = runningWorkers.get(Math.floorMod(scheduler.getRandomLong(), runningWorkers.size()));
        while (!Tasks.tryAction(
                "Updating the catalog",
                () -> worker.awaitRevision(request.get("revision").asLong()))) {
            failureCount.incrementAndGet();
        }
        Blob shard = worker.catalog.blobs().get(request.get("shardName").asString());
        tasks.sleep(MIN_CONVERSION_DURATION.plusMillis(Math.floorMod(scheduler.getRandomLong(), 1000)));
        String indexName = BlobNames.getSiblingName(shard.name(), BlobKind.INDEX);
        return Codec.createCbor(Blob.class)
                .encoder()
                .apply(new Blob(indexName, shard.size() / 4, shard.checksum(), shard.replicas()));
    }

    private Catalog applyUpdate(Catalog base, CatalogUpdate update) {
        byte[] snapshot = update.snapshot();
        Catalog catalog = base;
        if (snapshot != null) {
            updateBytes.addAndGet(snapshot.length);
            catalog = catalogsBySnapshotHash.getValue(
                    Arrays.hashCode(Arrays.copyOfRange(snapshot, snapshot.length - 4, snapshot.length)),
                    () -> new CatalogUpdate(snapshot, 0, List.of()).applyTo(base));
        }
        for (byte[] entry : update.entries()) {
            updateBytes.addAndGet(entry.length);
            Catalog previous = catalog;
            catalog = catalogsByRevision.getValue(
                    previous.revision() + 1,
                    () -> new CatalogUpdate(null, previous.revision(), List.of(entry)).applyTo(previous));
        }
        return catalog;
    }

    private final class Worker {
        private final String name;
        private final CatalogClient client;
        private final ReentrantLock syncLock = new ReentrantLock();
        private volatile Catalog catalog = Catalog.EMPTY;
        private volatile Set<String> timedOutNodes = Set.of();
        private volatile boolean isStopped;
        private boolean isSynchronized;

        Worker(String name) {
            this.name = name;
            this.client = createClient(name);
        }

        void sendHeartbeats() {
            while (!isStopped) {
                failureCount.addAndGet(Tasks.tryAction("Heartbeat", this::synchronizeAndRegister) ? 0 : 1);
                tasks.sleep(Heartbeat.getInterval(catalog.members().size()));
            }
        }

        boolean awaitRevision(long revision) {
            while (catalog.revision() < revision) {
                synchronize(revision, false);
            }
            return true;
        }

        private void synchronizeAndRegister() {
            synchronize(Long.MAX_VALUE, true);
            if (!catalog.members().containsKey(name)) {
                var descriptor = new NodeDescriptor(name, NodeRole.WORKER, "zone", workerAddress, "https://" + name);
                awaitRevision(client.callLeader(LeaderMethods.REGISTER, new Registration(descriptor, 2, null))
                        .revision());
            }
        }

        private LeaderMethods.SyncReply requestUpdate(boolean hasHeartbeat, @Nullable String relayName) {
            return client.requestUpdate(new LeaderMethods.SyncRequest(
                    catalog.revision(),
                    catalog.historyHash(),
                    !isSynchronized,
                    hasHeartbeat
                            ? new Heartbeat(
                                    name, 1L << 50, 0, catalog.revision(), Set.of(), Set.of(), Set.of(), 0, null)
                            : null,
                    new SpeedReport(name, false, Set.of(), Set.of(), Set.of(), null),
                    relayName));
        }

        private void synchronize(long revision, boolean hasHeartbeat) {
            syncLock.lock();
            try {
                if (catalog.revision() < revision) {
                    long startNanos = System.nanoTime();
                    LeaderMethods.SyncReply reply = requestUpdate(hasHeartbeat, name);
                    if (reply.referral() != null) {
                        while (relayedCatalog.get().revision()
                                < reply.referral().target().position().revision()) {
                            tasks.sleep(RELAY_POLL_INTERVAL);
                        }
                        catalog = relayedCatalog.get();
                        reply = requestUpdate(false, null);
                    }
                    maxSyncNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                    maxTimedOutCount.accumulateAndGet(reply.timedOutNodes().size(), Math::max);
                    timedOutNodes = reply.timedOutNodes();
                    isSynchronized = true;
                    catalog = applyUpdate(catalog, client.getSnapshotTransfer().completeUpdate(reply.update()));
                    relayedCatalog.accumulateAndGet(
                            catalog, BinaryOperator.maxBy(Comparator.comparingLong(Catalog::revision)));
                }
            } finally {
                syncLock.unlock();
            }
        }
    }
}
