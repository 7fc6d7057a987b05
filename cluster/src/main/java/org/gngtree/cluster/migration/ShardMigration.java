package org.gngtree.cluster.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ReplaceShard;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.migration.InputChecker.InputState;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ReplicaHealth;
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
    private final InputChecker inputChecker;
    private final Set<String> busyWorkers = ConcurrentHashMap.newKeySet();
    private final Set<String> runningShardNames = ConcurrentHashMap.newKeySet();

    public ShardMigration(NodeContext node, Leadership leadership, BlobTransfer transfer) {
        this.node = node;
        this.leadership = leadership;
        this.inputChecker = new InputChecker(node, leadership, transfer);
    }

    /** Makes each idle worker go through its shards. It skips those that another replica has taken. */
    public void startConversions() {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Map<String, List<String>> namesByWorker = listShardsByWorker(health.getCatalog());
        Map<Long, InputState> inputStates = inputChecker.checkInputs(
                health,
                namesByWorker.values().stream()
                        .flatMap(List::stream)
                        .map(BlobNames::getOwnerId)
                        .distinct()
                        .toList());
        Function<String, InputState> findInputState =
                name -> inputStates.getOrDefault(BlobNames.getOwnerId(name), InputState.UNKNOWN);
        namesByWorker.forEach((worker, shardNames) -> {
            List<Conversion> conversions = shardNames.stream()
                    .filter(name -> findInputState.apply(name) != InputState.UNKNOWN)
                    .map(name -> new Conversion(name, findInputState.apply(name) == InputState.LOST))
                    .toList();
            if (busyWorkers.add(worker)) {
                node.scheduler().startThread(() -> {
                    Tasks.tryAction("Converting shards", () -> convertShards(worker, conversions));
                    busyWorkers.remove(worker);
                });
            }
        });
    }

    private static Map<String, List<String>> listShardsByWorker(Catalog catalog) {
        Set<Long> latestBuildIds = catalog.datasets().values().stream()
                .filter(dataset -> !dataset.versions().isEmpty())
                .map(dataset -> dataset.versions().getLast().buildId())
                .collect(Collectors.toSet());
        Map<String, List<String>> namesByWorker = new TreeMap<>();
        catalog.blobs().values().stream()
                .filter(blob -> BlobKind.SHARD.matchesName(blob.name()))
                .sorted(Comparator.comparing(blob -> !latestBuildIds.contains(BlobNames.getOwnerId(blob.name()))))
                .forEach(blob -> blob.replicas()
                        .forEach(worker -> namesByWorker
                                .computeIfAbsent(worker, _ -> new ArrayList<>())
                                .add(blob.name())));
        return namesByWorker;
    }

    private void convertShards(String worker, List<Conversion> conversions) {
        int slotCount = leadership.getCatalog().requireMember(worker).taskSlotCount();
        List<String> failures =
                node
                        .tasks()
                        .mapParallel(conversions, slotCount, conversion -> tryConvertShard(worker, conversion))
                        .stream()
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
    private Optional<String> tryConvertShard(String worker, Conversion conversion) {
        String shardName = conversion.shardName;
        if (!leadership.isCurrent() || leadership.hasHeartbeatTimedOut(worker) || !runningShardNames.add(shardName)) {
            return Optional.empty();
        }
        try {
            Catalog catalog = leadership.getCatalog();
            if (catalog.blobs().containsKey(shardName) && reportsFile(worker, shardName)) {
                var request = new ShardConverter.Request(shardName, catalog.revision(), conversion.hasLostInput);
                for (String replica : catalog.requireBlob(shardName).replicas()) {
                    if (conversion.hasLostInput && !replica.equals(worker)) {
                        ShardConverter.requestConversion(node, replica, request);
                    }
                }
                leadership.commitCommand(new ReplaceShard(ShardConverter.requestConversion(node, worker, request)));
            }
            return Optional.empty();
        } catch (ApiException error) {
            return Optional.of(shardName + ": " + error.getMessage());
        } finally {
            runningShardNames.remove(shardName);
        }
    }

    private boolean reportsFile(String worker, String name) {
        return leadership
                .findHeartbeat(worker)
                .filter(heartbeat -> !heartbeat.missingBlobs().contains(name))
                .isPresent();
    }

    /** With {@code hasLostInput} the shard files are the only copies of some rows, so every replica gets a row file. */
    private record Conversion(String shardName, boolean hasLostInput) {}
}
