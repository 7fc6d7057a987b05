package org.gngtree.cluster.membership;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gngtree.cluster.catalog.HistoryPosition;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.SharedAction;
import org.gngtree.cluster.runtime.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link AppliedRevision} of this node across restarts, in the name of an empty file: {@code
 * applied-<epoch>-<leader id>-<revision>[-unconfirmed]}. A rename is atomic and needs no free space. Thread-safe.
 *
 * <p>The file is written in the background, so that a slow or failed disk cannot delay the catalog. A marker that lags
 * or is lost only weakens this node's evidence against a stale leader, and for a {@link QuorumRead}.
 */
public final class HistoryMarker {
    private static final String UNCONFIRMED_SUFFIX = "-unconfirmed";
    private static final Pattern FILE_NAME =
            Pattern.compile("applied-(\\d{1,18})-([0-9a-f]{1,16})-(\\d{1,18})(" + UNCONFIRMED_SUFFIX + ")?");
    private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(1);

    private final Disk disk;
    private final Scheduler scheduler;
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

    public HistoryMarker(Disk disk, Scheduler scheduler) {
        this.disk = disk;
        this.scheduler = scheduler;
    }

    public static boolean isMarkerName(String fileName) {
        return FILE_NAME.matcher(fileName).matches();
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

    /** Returns whether the disk names {@code history} or a later revision of its epoch. */
    boolean hasSaved(AppliedRevision history) {
        AppliedRevision stored = saved;
        return stored.epoch() == history.epoch()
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
            saved = scheduler.runWork(Scheduler.WorkClass.DISK, disk::listFiles).stream()
                    .map(FILE_NAME::matcher)
                    .filter(Matcher::matches)
                    .map(match -> new AppliedRevision(
                            Long.parseLong(match.group(1)),
                            new HistoryPosition(
                                    Long.parseUnsignedLong(match.group(2), 16), Long.parseLong(match.group(3))),
                            match.group(4) != null))
                    .max(Comparator.comparingLong(AppliedRevision::epoch)
                            .thenComparingLong(history -> history.position().revision()))
                    .orElse(AppliedRevision.NONE);
            current = saved;
        } catch (UncheckedIOException error) {
            throw Tasks.toApiException(error);
        }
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
        HistoryPosition position = history.position();
        String name = "applied-" + history.epoch() + "-" + Long.toHexString(position.leaderId()) + "-"
                + position.revision() + (history.unconfirmed() ? UNCONFIRMED_SUFFIX : "");
        List<String> previousNames = savedName != null
                ? List.of(savedName)
                : disk.listFiles().stream().filter(HistoryMarker::isMarkerName).toList();
        savedName = null;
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
        savedName = name;
        saved = history;
        return true;
    }
}
