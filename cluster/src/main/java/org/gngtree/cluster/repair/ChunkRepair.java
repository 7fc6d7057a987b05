package org.gngtree.cluster.repair;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Backoff;
import org.gngtree.cluster.storage.ReplicaHealth;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's attempts to restore one lost chunk. Only the find methods may be called during an attempt. */
final class ChunkRepair {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkRepair.class);
    private static final Duration MAX_RETRY_DELAY = Duration.ofHours(1);

    private final NodeContext node;
    private final Leadership leadership;
    private final long startNanoTime;
    private final Backoff backoff;

    private List<String> lastMembers = List.of();
    private Set<String> lastLiveWorkers = Set.of();
    private int failureCount;
    private volatile boolean isRequested;
    private volatile @Nullable Loss loss;

    ChunkRepair(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
        startNanoTime = node.scheduler().getNanoTime();
        backoff = new Backoff(node.scheduler(), MAX_RETRY_DELAY);
    }

    static List<String> listWorkers(Catalog catalog) {
        return catalog.members().values().stream()
                .map(Member::descriptor)
                .filter(descriptor -> descriptor.role() == NodeRole.WORKER)
                .map(NodeDescriptor::name)
                .toList();
    }

    /** Records the present workers, and returns whether an attempt is due, as it is when one has returned or was removed. */
    boolean updateWorkers(List<String> members, Set<String> liveWorkers) {
        boolean hasChanged = !members.equals(lastMembers) || !lastLiveWorkers.containsAll(liveWorkers);
        lastMembers = members;
        lastLiveWorkers = liveWorkers;
        return hasChanged || isRequested || backoff.hasExpired();
    }

    /** Makes one attempt, and returns the files whose rows it has stored. */
    List<ChunkRestorer.Search> restoreChunk(LostChunk lost, ReplicaHealth health, Set<String> liveWorkers) {
        long attemptNanoTime = node.scheduler().getNanoTime();
        String name = lost.chunk().blobName();
        try {
            String restorer = chooseRestorer(name, health, liveWorkers);
            ChunkRestorer.Result result = node.peers()
                    .callNode(
                            restorer, ChunkRestorer.RESTORE, new ChunkRestorer.Request(lost, List.copyOf(liveWorkers)));
            if (result.missingRowCount() == 0) {
                LOG.warn("Chunk {} had no intact replica, and is restored on {}", name, restorer);
                loss = null;
            } else {
                commitPartialChunk(name, result.blob(), restorer);
                // A restorer that reaches at most half of the live workers is the likely cause of the missing rows.
                if (2 * result.searches().size() <= liveWorkers.size()) {
                    failureCount++;
                } else if (PartialChunks.findBlob(leadership.getCatalog(), name).stream()
                        .anyMatch(partial -> partial.replicas().indexOf(restorer) == 0)) {
                    // It is the first candidate now. Each new restorer makes all replicas unconfirmed.
                    failureCount = 0;
                }
                recordLoss(lost, result, attemptNanoTime);
            }
            return result.searches();
        } catch (ApiException error) {
            LOG.warn("Restoring chunk {} failed: {}", name, error.getMessage());
            failureCount++;
            return List.of();
        } finally {
            isRequested = false;
            backoff.startDelay();
        }
    }

    /** Describes the rows that the last attempt did not find. */
    Optional<String> findMissingRows() {
        return Optional.ofNullable(loss).map(Loss::description);
    }

    /**
     * Like {@link #findMissingRows}, but empty while the rows may still be found. The operator may have put files back, so
     * this requests an attempt unless one has started after {@code sinceNanoTime}. A worker is waited for until it is
     * removed, and a file that fails to read for the repair delay.
     */
    Optional<String> findPermanentLoss(long sinceNanoTime) {
        Loss current = loss;
        if (current == null || current.attemptNanoTime - sinceNanoTime < 0) {
            isRequested = true;
            return Optional.empty();
        }
        boolean isPermanent = current.hasAllWorkers
                && (current.hasAllFiles
                        || node.tasks()
                                .hasElapsed(startNanoTime, node.settings().repairDelay()));
        return isPermanent ? Optional.of(current.description) : Optional.empty();
    }

    /** Prefers a listed replica, so that the result is not a surplus copy. Each failure moves on to the next candidate. */
    private String chooseRestorer(String name, ReplicaHealth health, Set<String> liveWorkers) {
        Blob blob = health.getCatalog().requireBlob(name);
        Stream<String> replicas = Stream.concat(
                        PartialChunks.findBlob(health.getCatalog(), name).stream(), Stream.of(blob))
                .flatMap(listed -> listed.replicas().stream());
        List<String> candidates = Stream.concat(replicas, liveWorkers.stream())
                .distinct()
                .filter(worker -> health.acceptsData(worker) && health.hasSpaceFor(worker, blob))
                .toList();
        if (candidates.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "no worker has " + blob.size() + " bytes of disk space");
        }
        return candidates.get(failureCount % candidates.size());
    }

    /** The replaced file may have rows that this attempt could not reach. Its holders keep it until an attempt has read it. */
    private void commitPartialChunk(String name, @Nullable Blob partial, String restorer) {
        Optional<Blob> listed = PartialChunks.findBlob(leadership.getCatalog(), name);
        if (partial == null) {
            listed.ifPresent(_ -> leadership.commitCommand(new PartialChunks.SetPartialChunk(name, null)));
            return;
        }
        List<String> replicas = new ArrayList<>();
        listed.filter(blob -> blob.name().equals(partial.name())).ifPresent(blob -> replicas.addAll(blob.replicas()));
        if (!replicas.contains(restorer)) {
            replicas.addFirst(restorer);
            leadership.commitCommand(new PartialChunks.SetPartialChunk(name, partial.withReplicas(replicas)));
        }
    }

    private void recordLoss(LostChunk lost, ChunkRestorer.Result result, long attemptNanoTime) {
        Set<String> silentWorkers = new TreeSet<>(listWorkers(leadership.getCatalog()));
        result.searches().forEach(search -> silentWorkers.remove(search.worker()));
        Optional<String> unreadSource = Stream.concat(
                        silentWorkers.stream(),
                        result.searches().stream()
                                .flatMap(search ->
                                        search.failedNames().stream().map(name -> name + " on " + search.worker())))
                .findFirst();
        String description =
                result.missingRowCount() + " of its " + lost.chunk().rowCount() + " rows are missing"
                        + unreadSource
                                .map(source -> " while " + source + " cannot be read")
                                .orElse("") + ": ids " + result.missingIds();
        loss = new Loss(description, silentWorkers.isEmpty(), unreadSource.isEmpty(), attemptNanoTime);
    }

    private record Loss(String description, boolean hasAllWorkers, boolean hasAllFiles, long attemptNanoTime) {}
}
