package org.gngtree.cluster.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ReplaceShards;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the workers convert the shard files of release 0.1.0, those of each dataset's latest version first. Runs on the
 * leader. The catalog is its only durable state: a {@link BlobKind#SHARD} blob is work that remains.
 */
public final class ShardMigration {
    private static final Logger LOG = LoggerFactory.getLogger(ShardMigration.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final NodeContext node;
    private final Leadership leadership;
    private final Set<String> busyWorkers = ConcurrentHashMap.newKeySet();

    /** The shards that are being converted, or whose index file waits for its commit. */
    private final Set<String> runningShardNames = ConcurrentHashMap.newKeySet();

    private final Queue<Blob> uncommittedIndexes = new ConcurrentLinkedQueue<>();

    public ShardMigration(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
    }

    /** Commits the finished conversions and starts further ones. One thread calls this periodically. */
    public void advanceMigration() {
        commitConversions();
        startConversions();
    }

    /** Uses one command, because every node receives every log entry from the leader. See journal/heartbeat-overload.md. */
    private void commitConversions() {
        List<Blob> indexes = List.copyOf(uncommittedIndexes);
        if (!indexes.isEmpty()) {
            leadership.commitCommand(new ReplaceShards(indexes));
        }
        for (Blob index : indexes) {
            uncommittedIndexes.remove();
            runningShardNames.remove(BlobNames.getSiblingName(index.name(), BlobKind.SHARD));
        }
    }

    /** Makes each idle worker go through its shards. It skips those that another replica has taken. */
    private void startConversions() {
        listShardsByWorker(leadership.getCatalog()).forEach((worker, shardNames) -> {
            if (busyWorkers.add(worker)) {
                node.scheduler().startThread(() -> {
                    Tasks.tryAction("Converting shards", () -> convertShards(worker, shardNames));
                    busyWorkers.remove(worker);
                });
            }
        });
    }

    /** Returns the replicas of {@code shard}, and a random substitute if each of them is down or may lack the space for the index file. */
    private List<String> listConverters(Blob shard) {
        if (shard.replicas().stream()
                        .anyMatch(worker -> !leadership.hasHeartbeatTimedOut(worker)
                                && !node.peers().isLowOnSpace(worker))
                || shard.replicas().stream().noneMatch(worker -> reportsFile(worker, shard.name()))) {
            return shard.replicas();
        }
        List<String> others = new ArrayList<>(node.peers().listTargetWorkers());
        others.removeAll(shard.replicas());
        Collections.shuffle(others, new Random(node.scheduler().getRandomLong()));
        return Stream.concat(shard.replicas().stream(), others.stream().limit(1))
                .toList();
    }

    private Map<String, List<String>> listShardsByWorker(Catalog catalog) {
        Set<Long> latestBuildIds = catalog.datasets().values().stream()
                .filter(dataset -> !dataset.versions().isEmpty())
                .map(dataset -> dataset.versions().getLast().buildId())
                .collect(Collectors.toSet());
        Map<String, List<String>> namesByWorker = new TreeMap<>();
        catalog.blobs().values().stream()
                .filter(blob -> BlobKind.SHARD.matchesName(blob.name()))
                .sorted(Comparator.comparing(blob -> !latestBuildIds.contains(BlobNames.getOwnerId(blob.name()))))
                .forEach(blob -> listConverters(blob)
                        .forEach(worker -> namesByWorker
                                .computeIfAbsent(worker, _ -> new ArrayList<>())
                                .add(blob.name())));
        return namesByWorker;
    }

    private void convertShards(String worker, List<String> shardNames) {
        int slotCount = leadership.getCatalog().requireMember(worker).taskSlotCount();
        List<String> failures =
                node.tasks().mapParallel(shardNames, slotCount, name -> tryConvertShard(worker, name)).stream()
                        .flatMap(Optional::stream)
                        .toList();
        if (!failures.isEmpty()) {
            LOG.warn(
                    "{} failed to convert {} shard files, which will be retried: {}",
                    worker,
                    failures.size(),
                    failures.getFirst());
            // The other replicas take these shards meanwhile.
            node.tasks().sleep(RETRY_DELAY);
        }
    }

    /** Returns the reason if the conversion was started and failed. */
    private Optional<String> tryConvertShard(String worker, String shardName) {
        if (!leadership.isCurrent() || leadership.hasHeartbeatTimedOut(worker) || !runningShardNames.add(shardName)) {
            return Optional.empty();
        }
        boolean isConverted = false;
        try {
            Blob shard = leadership.getCatalog().blobs().get(shardName);
            if (shard != null && reportsFile(worker, shardName)) {
                // The worker usually has this revision, whereas the latest one would cost a call to the leader.
                var request = new ShardConverter.Request(shardName, shard.findLastReplicaRevision());
                isConverted = uncommittedIndexes.add(ShardConverter.requestConversion(node, worker, request));
            }
            return Optional.empty();
        } catch (ApiException error) {
            return Optional.of(shardName + ": " + error.getMessage());
        } finally {
            if (!isConverted) {
                runningShardNames.remove(shardName);
            }
        }
    }

    private boolean reportsFile(String worker, String name) {
        return leadership
                .findHeartbeat(worker)
                .filter(heartbeat -> !heartbeat.missingBlobs().contains(name))
                .isPresent();
    }
}
