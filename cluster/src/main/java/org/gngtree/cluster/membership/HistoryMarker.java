package org.gngtree.cluster.membership;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link AppliedRevision} of this node across restarts, in the name of an empty file: {@code
 * applied-<epoch>-<leader id>-<revision>[-unconfirmed][-workers-<count>][-cluster-<id>]}.
 * A rename is atomic and needs no free space. Thread-safe.
 *
 * <p>The file is written in the background, so that a slow or failed disk cannot delay the catalog. A marker that lags
 * or is lost only weakens this node's evidence against a stale leader, and for a {@link QuorumRead}. On a worker it is also the record
 * of the cluster id, which a coordinator takes from its log.
 */
public final class HistoryMarker {
    private static final String UNCONFIRMED_SUFFIX = "-unconfirmed";
    private static final Pattern FILE_NAME = Pattern.compile("applied-(\\d{1,18})-([0-9a-f]{1,16})-(\\d{1,18})("
            + UNCONFIRMED_SUFFIX + ")?(?:-workers-(\\d{1,9}))?(?:-cluster-([0-9a-f-]{36}))?");
    private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    private final Disk disk;
    private final Scheduler scheduler;
    private final ClusterIdentity identity;
    private final SharedAction loading = new SharedAction(this::loadFile);
    private volatile @Nullable AppliedRevision current;
    private volatile AppliedRevision saved = AppliedRevision.NONE;

    /** Whether a thread is saving. Guarded by this marker. */
    private boolean isSaving;

    /** Completes when a save that starts later has ended. Guarded by this marker. */
    private CompletableFuture<Void> nextSave = new CompletableFuture<>();

    /** Completes to end the pause before the next save. Guarded by this marker. */
    private CompletableFuture<Void> flushRequest = new CompletableFuture<>();

    /** Null while the name on disk is unknown. Only the saving thread uses it. */
    private @Nullable String savedName;

    public HistoryMarker(Disk disk, Scheduler scheduler, ClusterIdentity identity) {
        this.identity = identity;
        this.disk = disk;
        this.scheduler = scheduler;
    }

    public static boolean isMarkerName(String fileName) {
        return FILE_NAME.matcher(fileName).matches();
    }

    /** Returns the cluster that the worker with {@code fileNames} has adopted. */
    public static Optional<UUID> findClusterId(Collection<String> fileNames) {
        return Optional.ofNullable(parseMarker(fileNames).epoch().clusterId());
    }

    /** Moves the stopped worker with {@code disk} to {@code clusterId}. */
    public static void writeClusterId(Disk disk, UUID clusterId) throws IOException {
        writeMarker(disk, null, parseMarker(disk.listFiles()).moveToCluster(clusterId));
    }

    /** Returns the applied history, which the first call reads from disk. */
    AppliedRevision getHistory() {
        loading.runUntil(() -> current != null);
        return Objects.requireNonNull(current);
    }

    synchronized void setHistory(AppliedRevision history) {
        if (!history.equals(current)) {
            current = history;
            if (!isSaving) {
                isSaving = true;
                scheduler.startThread(this::saveChanges);
            }
        }
    }

    /** Returns whether the disk names {@code history} or a later revision of its history. */
    boolean hasSaved(AppliedRevision history) {
        AppliedRevision stored = saved;
        return stored.epoch().hasSameHistory(history.epoch())
                && stored.position().revision() >= history.position().revision();
    }

    void flushHistory() {
        flushHistory(FLUSH_TIMEOUT);
    }

    /** Waits until the applied history is saved, for at most {@code timeout}. */
    void flushHistory(Duration timeout) {
        CompletableFuture<Void> save;
        synchronized (this) {
            if (!isSaving) {
                return;
            }
            save = nextSave;
            flushRequest.complete(null);
        }
        new Tasks(scheduler).awaitDone(save, timeout);
    }

    private void loadFile() {
        if (current != null) {
            return;
        }
        try {
            saved = parseMarker(scheduler.runWork(Scheduler.WorkClass.DISK, disk::listFiles));
            current = saved.moveToCluster(identity.findRecoveredId());
        } catch (UncheckedIOException error) {
            throw Tasks.toApiException(error);
        }
    }

    /** Release 0.4.0 marked the epoch of a recovery that may have been abandoned as unconfirmed. Such a marker is no evidence. */
    private static AppliedRevision parseMarker(Collection<String> fileNames) {
        return fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(match -> match.matches() && (match.group(4) == null || match.group(6) != null))
                .map(match -> new AppliedRevision(
                        new Epoch(
                                match.group(6) == null ? null : UUID.fromString(match.group(6)),
                                Long.parseLong(match.group(1))),
                        new HistoryPosition(Long.parseUnsignedLong(match.group(2), 16), Long.parseLong(match.group(3))),
                        match.group(4) != null,
                        match.group(5) == null ? 0 : Integer.parseInt(match.group(5))))
                .max(Comparator.comparingLong(
                                (AppliedRevision history) -> history.epoch().number())
                        .thenComparingLong(history -> history.position().revision()))
                .orElse(AppliedRevision.NONE);
    }

    private void saveChanges() {
        while (true) {
            CompletableFuture<Void> save;
            CompletableFuture<Void> flush = new CompletableFuture<>();
            synchronized (this) {
                save = nextSave;
                nextSave = new CompletableFuture<>();
                flushRequest = flush;
            }
            AppliedRevision history = getHistory();
            boolean isSaved = Tasks.tryAction(
                    "Saving the applied revision",
                    () -> scheduler.runWork(Scheduler.WorkClass.DISK, () -> saveFile(history)));
            save.complete(null);
            new Tasks(scheduler).awaitDone(flush, SAVE_INTERVAL);
            synchronized (this) {
                if (isSaved && history.equals(current)) {
                    isSaving = false;
                    nextSave.complete(null);
                    nextSave = new CompletableFuture<>();
                    return;
                }
            }
        }
    }

    private boolean saveFile(AppliedRevision history) throws IOException {
        String knownName = savedName;
        savedName = null;
        savedName = writeMarker(disk, knownName, history);
        saved = history;
        return true;
    }

    private static String writeMarker(Disk disk, @Nullable String knownName, AppliedRevision history)
            throws IOException {
        HistoryPosition position = history.position();
        UUID clusterId = history.epoch().clusterId();
        String name = "applied-" + history.epoch().number() + "-" + Long.toHexString(position.leaderId()) + "-"
                + position.revision() + (history.unconfirmed() ? UNCONFIRMED_SUFFIX : "") + "-workers-"
                + history.workerCount() + (clusterId == null ? "" : "-cluster-" + clusterId);
        List<String> previousNames = knownName != null
                ? List.of(knownName)
                : disk.listFiles().stream().filter(HistoryMarker::isMarkerName).toList();
        if (previousNames.isEmpty()) {
            try (Disk.WritableFile file = disk.createFile(name)) {
                file.syncContents();
            }
        }
        for (String previousName : previousNames) {
            if (!previousName.equals(name)) {
                disk.renameFile(previousName, name);
            }
        }
        disk.syncDirectory();
        return name;
    }
}
