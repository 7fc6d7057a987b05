package org.gngtree.cluster.membership;

import java.util.Optional;
import java.util.function.Supplier;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.CatalogSize;
import org.gngtree.cluster.catalog.Command;
import org.gngtree.cluster.catalog.CommandResult;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.catalog.Refusal;
import org.gngtree.cluster.catalog.RequestCommands;
import org.gngtree.cluster.config.ClusterSettings;
import org.gngtree.cluster.runtime.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commands of imports that would make the catalog too large for the heap of a node, during one leader term. Edits, builds and
 * removals are never refused. Thread-safe. See journal/K748-open-imports.md.
 */
public final class CatalogAdmission {
    /** Any heap may hold a catalog of this size. */
    private static final long MIN_LIMIT_BYTES = 4 << 20;

    private final NodeContext node;
    private final Leadership leadership;

    /** The last measurement, and the growth that was appended since. Like the other fields, it is guarded by this object. */
    private CatalogSize appendedSize = CatalogSize.ZERO;

    private CatalogSize pendingSize = CatalogSize.ZERO;
    private @Nullable Long measurementNanoTime;

    CatalogAdmission(NodeContext node, Leadership leadership) {
        this.node = node;
        this.leadership = leadership;
    }

    /** Returns the result of {@code appender}, which appends {@code command}, or a refusal if the command does not fit. */
    public CommandResult admitCommand(Command command, Supplier<CommandResult> appender) {
        Command action = command instanceof RequestCommands.ApplyRequest wrapper ? wrapper.action() : command;
        CatalogSize growth = CatalogSize.measureGrowth(leadership.getCatalog(), action);
        // An import that is opened without a client's request owns an edit file or rewritten chunks.
        if (growth.equals(CatalogSize.ZERO) || command instanceof ImportCommands.BeginImport) {
            return appender.get();
        }
        Optional<Refusal> refusal = reserveGrowth(growth);
        if (refusal.isPresent()) {
            return refuseCommand(command, refusal.get());
        }
        try {
            return appender.get();
        } finally {
            recordAppend(growth);
        }
    }

    /** A concurrent attempt of the same request may have been admitted, and its result then stands. */
    private CommandResult refuseCommand(Command command, Refusal refusal) {
        if (!(command instanceof RequestCommands.ApplyRequest wrapper)) {
            return CommandResult.createRefusal(refusal.code(), refusal.message());
        }
        if (wrapper.action() instanceof ImportCommands.BeginImport) {
            return leadership.appendCommand(wrapper.request().refuseCommand(wrapper.action(), refusal));
        }
        CommandResult result = leadership.appendCommand(wrapper.request().createRefusalCommand(refusal));
        return CatalogSize.measureGrowth(leadership.getCatalog(), wrapper.action())
                        .equals(CatalogSize.ZERO)
                ? leadership.appendCommand(wrapper.action())
                : result;
    }

    /** Only a new measurement can refuse, because the last one does not show what was removed since. */
    private synchronized Optional<Refusal> reserveGrowth(CatalogSize growth) {
        if (measurementNanoTime == null
                || node.tasks().hasElapsed(measurementNanoTime, CatalogMemory.MEASUREMENT_INTERVAL)
                || findRefusal(growth).isPresent()) {
            measurementNanoTime = node.scheduler().getNanoTime();
            appendedSize = CatalogSize.measureCatalog(leadership.getCatalog());
        }
        Optional<Refusal> refusal = findRefusal(growth);
        if (refusal.isEmpty()) {
            pendingSize = pendingSize.addSize(growth);
        }
        return refusal;
    }

    private synchronized void recordAppend(CatalogSize growth) {
        pendingSize = pendingSize.subtractSize(growth);
        appendedSize = appendedSize.addSize(growth);
    }

    private Optional<Refusal> findRefusal(CatalogSize growth) {
        Catalog catalog = leadership.getCatalog();
        CatalogSize size = appendedSize.addSize(pendingSize).addSize(growth);
        int workerCount = catalog.listAcceptingWorkers().size();
        for (Member member : catalog.members().values()) {
            long byteCount = size.computeNodeBytes(member.descriptor().role(), workerCount);
            long limitBytes =
                    Math.max(MIN_LIMIT_BYTES, (long) (findHeapBytes(member) * MemoryPool.MAX_CATALOG_FRACTION));
            if (byteCount > limitBytes) {
                return Optional.of(new Refusal(
                        ErrorCode.INSUFFICIENT_SPACE,
                        "with this import, the records of all files and open imports would take " + byteCount
                                + " bytes of the heap of " + member.descriptor().name() + ", and the limit is "
                                + limitBytes + "; close imports with 'import list' and 'import abort', delete datasets,"
                                + " or give the nodes more memory"));
            }
        }
        return Optional.empty();
    }

    /** Without a heartbeat of feature level 2, the registration reveals only a heap below 2 GiB. A larger one counts like the leader's. */
    private long findHeapBytes(Member member) {
        return leadership
                .findHeartbeat(member.descriptor().name())
                .map(Heartbeat::heapBytes)
                .orElseGet(() -> ClusterSettings.inferHeapBytes(
                        member.maxSubtreeBytes(), node.settings().memoryBytes()));
    }
}
