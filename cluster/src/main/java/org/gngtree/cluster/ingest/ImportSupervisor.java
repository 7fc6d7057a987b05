package org.gngtree.cluster.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.OpenImport;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.ClientRequest;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.membership.ImportWrites;
import org.gngtree.cluster.membership.LeaderRequest;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.DiskSpace;
import org.gngtree.cluster.storage.Placement;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Manages the disk space of imports during one leader term. It admits an import only if that fits beside the missing
 * rows of the active ones, and aborts imports that are abandoned or have filled the disks.
 * See journal/import-space.md.
 */
public final class ImportSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ImportSupervisor.class);

    private static final Duration RPC_TIMEOUT = Duration.ofSeconds(10);
    public static final RpcMethod<LeaderRequest<BeginRequest>, CommandResult> BEGIN =
            LeaderRequest.defineMethod("leader.begin-import", RPC_TIMEOUT, BeginRequest.class, CommandResult.class);
    public static final RpcMethod<LeaderRequest<Boolean>, OpenImport[]> LIST =
            LeaderRequest.defineMethod("leader.list-imports", RPC_TIMEOUT, Boolean.class, OpenImport[].class);

    private static final String ABANDONMENT_REASON = "its client sent nothing for ";
    private static final Duration RESUMABLE_TIMEOUT = Duration.ofHours(6);

    /** For an export or a restore. It covers a few parts on a slow link, and bounds how long an abandoned export delays an erasure. */
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(15);

    private static final Duration FULL_DISK_TIMEOUT = Duration.ofSeconds(30);

    /**
     * A shortage of space that has lasted this long is no outage any more, and gets a final answer although that frees no space.
     */
    private static final Duration SHORTAGE_TIMEOUT = Duration.ofSeconds(90);

    /** How long the workers take to delete the chunks of an aborted import and report the space. */
    private static final Duration DELETION_REPORT_DELAY = Duration.ofSeconds(5);

    /** A worker with less space is out of service, like one whose disk has failed. */
    private static final long MIN_USABLE_BYTES = 1 << 20;

    private final NodeContext node;
    private final Leadership leadership;
    private final BlobReplicator replicator;

    /** Keeps two imports from being admitted to the same space. */
    private final Semaphore admissionPermit = new Semaphore(1, true);

    /** By import id; guarded by this object's monitor, like the next three fields. */
    private final Map<Long, Activity> activities = new TreeMap<>();

    /** The largest file that each import has failed to store since it last recorded one. */
    private final Map<Long, FailedFile> failedFiles = new TreeMap<>();

    /** The last time at which enough workers had {@link #MIN_USABLE_BYTES} or were silent. */
    private long spaceNanoTime;

    private @Nullable Long abortNanoTime;

    /** The last time at which no import was blocked by full disks. */
    private long unblockedNanoTime;

    public ImportSupervisor(NodeContext node, Leadership leadership, BlobReplicator replicator) {
        this.node = node;
        this.leadership = leadership;
        this.replicator = replicator;
        unblockedNanoTime = node.scheduler().getNanoTime();
        spaceNanoTime = unblockedNanoTime;
    }

    /** Returns whether {@code stored} was aborted because its client was idle. */
    static boolean wasAbandoned(Import stored) {
        return hasAbortReason(stored, ABANDONMENT_REASON);
    }

    static boolean hasAbortReason(Import stored, String prefix) {
        String reason = stored.abortReason();
        return reason != null && reason.startsWith(prefix);
    }

    /** Aborts the imports whose timeout has passed. One thread calls this periodically. */
    public void abortStalledImports() {
        List<OpenImport> imports = describeImports();
        for (OpenImport candidate : imports) {
            Duration timeout = selectTimeout(candidate);
            if (candidate.idleSeconds() >= timeout.toSeconds()) {
                abortImport(candidate, ABANDONMENT_REASON + timeout.toMinutes() + " minutes");
            }
        }
        DiskSpace space = new DiskSpace(leadership);
        Placement placement = replicator.getPlacement(leadership.getCatalog());
        Optional<OpenImport> blocked = findBlockedImport(imports, space, placement);
        Set<Long> timedOutIds = updateShortages(space, placement);
        // The abort of a larger import may make room for the others.
        if (blocked.isEmpty() && !isDeletionPending()) {
            imports.stream()
                    .filter(candidate -> timedOutIds.contains(candidate.id()))
                    .forEach(this::abortBlockedImport);
        }
        if (blocked.isEmpty() || node.tasks().hasElapsed(unblockedNanoTime, FULL_DISK_TIMEOUT)) {
            unblockedNanoTime = node.scheduler().getNanoTime();
            blocked.ifPresent(this::abortBlockedImport);
        }
    }

    private void abortBlockedImport(OpenImport blocked) {
        abortImport(blocked, "the workers ran out of disk space after " + blocked.storedRowCount() + " rows");
    }

    /** Forgets the failed files that fit, and returns the ids of the imports whose writes have failed for the timeout. */
    private synchronized Set<Long> updateShortages(DiskSpace space, Placement placement) {
        long nanoTime = node.scheduler().getNanoTime();
        if (!space.isExhausted(MIN_USABLE_BYTES, placement)) {
            spaceNanoTime = nanoTime;
        }
        failedFiles.values().removeIf(file -> !space.isExhausted(file.size, placement));
        return failedFiles.entrySet().stream()
                .filter(entry ->
                        entry.getValue().lastNanoTime - entry.getValue().firstNanoTime >= SHORTAGE_TIMEOUT.toNanos())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private synchronized boolean hasShortageTimedOut() {
        return node.tasks().hasElapsed(spaceNanoTime, SHORTAGE_TIMEOUT);
    }

    public synchronized void recordFailure(ImportWrites.Failure failure) {
        long nanoTime = node.scheduler().getNanoTime();
        failedFiles.merge(
                failure.importId(),
                new FailedFile(failure.fileBytes(), nanoTime, nanoTime),
                (earlier, latest) ->
                        new FailedFile(Math.max(earlier.size, latest.size), earlier.firstNanoTime, nanoTime));
    }

    private Duration selectTimeout(OpenImport candidate) {
        Catalog catalog = leadership.getCatalog();
        Dataset dataset = catalog.datasets().get(candidate.dataset());
        if (catalog.requireImport(candidate.id()).options().restoration() != null
                || (dataset != null && dataset.input().edits().exports().containsKey(candidate.id()))) {
            return TRANSFER_TIMEOUT;
        }
        return candidate.resumable() ? RESUMABLE_TIMEOUT : ImportRequest.IDLE_TIMEOUT;
    }

    /** Commits the command of {@code begin} if its import fits on the disks, and otherwise records the refusal. */
    public CommandResult beginImport(BeginRequest begin) {
        return Tasks.runWithPermit(admissionPermit, () -> {
            Optional<Refusal> refusal = findRefusal(begin.command);
            if (refusal.isPresent()) {
                return refuseImport(begin, refusal.get());
            }
            CommandResult result = leadership.appendCommand(begin.request.wrapCommand(begin.command));
            recordKeepalive(result.value());
            return result;
        });
    }

    /** Returns a result instead of throwing, because callers answer a retryable exception by seeking another leader. */
    private CommandResult refuseImport(BeginRequest begin, Refusal refusal) {
        if (refusal.code().isRetryable()) {
            return CommandResult.createRefusal(refusal.code(), refusal.message());
        }
        return leadership.appendCommand(
                begin.command.findImport(leadership.getCatalog()).isPresent()
                        ? begin.request.createRefusalCommand(refusal)
                        : begin.request.refuseCommand(begin.command, refusal));
    }

    private Optional<Refusal> findRefusal(ImportCommands.BeginImport command) {
        Catalog catalog = leadership.getCatalog();
        Import candidate = command.findImport(catalog).orElseGet(() -> command.createImport(0));
        long missingBytes = ImportUsage.measureImport(catalog, candidate).missingBytes();
        List<OpenImport> imports = describeImports();
        if (missingBytes == 0
                || imports.stream().anyMatch(other -> other.id() == candidate.id() && other.reservedBytes() > 0)) {
            return Optional.empty();
        }
        DiskSpace space = new DiskSpace(leadership);
        int replicaCount = replicator.getPlacement(catalog).getReplicaCount();
        long availableBytes = space.computeCapacity(replicaCount)
                - imports.stream().mapToLong(OpenImport::reservedBytes).sum();
        if (missingBytes + space.countUnreportedBytes(catalog) <= availableBytes) {
            return Optional.empty();
        }
        if (missingBytes <= availableBytes || space.hasPendingReports() || isDeletionPending()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the workers have not reported their current disk space yet");
        }
        long workerCount = space.countWorkersWithSpace(MIN_USABLE_BYTES);
        if (space.getReportCount() < replicaCount) {
            return Optional.of(new Refusal(
                    ErrorCode.UNAVAILABLE,
                    "the import needs %d workers for its replicas, but %d are reachable%s; start or add workers"
                            .formatted(
                                    replicaCount,
                                    space.getReportCount(),
                                    node.peers().describeDownWorkers())));
        }
        String message =
                "the import needs %d bytes of disk space, but %d are available for %d replicas on the %d reachable workers with free space%s; %s"
                        .formatted(
                                missingBytes,
                                Math.max(0, availableBytes),
                                replicaCount,
                                workerCount,
                                node.peers().describeDownWorkers(),
                                createAdvice(imports));
        return Optional.of(new Refusal(
                workerCount < replicaCount && !hasShortageTimedOut()
                        ? ErrorCode.UNAVAILABLE
                        : ErrorCode.INSUFFICIENT_SPACE,
                message));
    }

    private static String createAdvice(List<OpenImport> imports) {
        long bytes = imports.stream()
                .mapToLong(other -> other.storedBytes() + other.reservedBytes())
                .sum();
        return "add workers or delete data"
                + (bytes == 0
                        ? ""
                        : ". Open imports hold or reserve " + bytes + " bytes: see 'import list' and 'import abort'");
    }

    /** Selects among the imports whose next chunk does not fit: one that exceeds its reservation, or else the newest. */
    private Optional<OpenImport> findBlockedImport(List<OpenImport> imports, DiskSpace space, Placement placement) {
        Catalog catalog = leadership.getCatalog();
        return imports.stream()
                .filter(candidate -> candidate.storedBytes() + candidate.reservedBytes() >= MIN_USABLE_BYTES
                        && candidate.storedRowCount() != candidate.expectedRowCount())
                .filter(candidate -> space.isExhausted(
                        ImportUsage.measureImport(catalog, catalog.requireImport(candidate.id()))
                                .nextFileBytes(),
                        placement))
                .max(Comparator.comparing(
                                (OpenImport candidate) -> candidate.storedRowCount() > candidate.expectedRowCount())
                        .thenComparingLong(OpenImport::id));
    }

    private void abortImport(OpenImport openImport, String reason) {
        LOG.warn("Aborting import {} of dataset {}: {}", openImport.id(), openImport.dataset(), reason);
        leadership.commitCommand(new ImportCommands.AbortImport(openImport.id(), reason));
    }

    public synchronized void recordKeepalive(long importId) {
        activities.computeIfPresent(
                importId,
                (_, activity) ->
                        new Activity(activity.partCount(), node.scheduler().getNanoTime()));
    }

    private synchronized boolean isDeletionPending() {
        return abortNanoTime != null && !node.tasks().hasElapsed(abortNanoTime, DELETION_REPORT_DELAY);
    }

    /** Brings the activities up to date with the catalog, and returns the open imports in id order. */
    public synchronized List<OpenImport> describeImports() {
        Catalog catalog = leadership.getCatalog();
        long nanoTime = node.scheduler().getNanoTime();
        List<OpenImport> imports = new ArrayList<>();
        for (Import stored : catalog.imports().values()) {
            Activity activity = activities.remove(stored.id());
            if (stored.state() == Import.State.OPEN) {
                int partCount = stored.chunks().size() + stored.labels().size();
                if (activity == null || activity.partCount() != partCount) {
                    activity = new Activity(partCount, nanoTime);
                    failedFiles.remove(stored.id());
                }
                activities.put(stored.id(), activity);
                imports.add(describeImport(catalog, stored, Duration.ofNanos(nanoTime - activity.nanoTime())));
            } else if (activity != null && stored.state() == Import.State.ABORTED) {
                abortNanoTime = nanoTime;
            }
        }
        failedFiles.keySet().retainAll(activities.keySet());
        return imports;
    }

    private static OpenImport describeImport(Catalog catalog, Import stored, Duration idleTime) {
        ImportUsage usage = ImportUsage.measureImport(catalog, stored);
        return new OpenImport(
                stored.id(),
                stored.dataset(),
                stored.options().expectedRowCount(),
                usage.storedRowCount(),
                usage.storedBytes(),
                idleTime.compareTo(ImportRequest.IDLE_TIMEOUT) < 0 ? usage.missingBytes() : 0,
                idleTime.toSeconds(),
                stored.options().resumable());
    }

    /** An attempt to open or resume an import. */
    public record BeginRequest(ClientRequest request, ImportCommands.BeginImport command) {}

    private record Activity(int partCount, long nanoTime) {}

    /** The times are those of the first and the last failure since the file has stopped fitting. */
    private record FailedFile(long size, long firstNanoTime, long lastNanoTime) {}
}
