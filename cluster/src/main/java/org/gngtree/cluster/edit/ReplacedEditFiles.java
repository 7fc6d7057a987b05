package org.gngtree.cluster.edit;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.DatasetEdits;
import org.gngtree.cluster.membership.NodeContext;

/** The edit files that have recently left this node's catalog. A running request can still name them, and their replicas outlast it. Thread-safe. */
final class ReplacedEditFiles {
    /** The deletion delay of the replicas. */
    private static final Duration RETENTION = Duration.ofSeconds(60);

    private final NodeContext node;
    private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();

    ReplacedEditFiles(NodeContext node) {
        this.node = node;
    }

    /** Must be called before the node's catalog moves to {@code next}. */
    void recordChange(Catalog next) {
        Catalog previous = node.getCatalog();
        for (Dataset dataset : previous.datasets().values()) {
            DatasetEdits edits = dataset.input().edits();
            Dataset changed = next.datasets().get(dataset.name());
            if (changed != null && changed.input().edits().compactionCount() != edits.compactionCount()) {
                edits.edits().stream()
                        .filter(edit -> !next.blobs().containsKey(edit.fileName()))
                        .flatMap(edit -> Stream.ofNullable(previous.blobs().get(edit.fileName())))
                        .forEach(blob -> entriesByName.put(
                                blob.name(), new Entry(blob, node.scheduler().getNanoTime())));
            }
        }
    }

    Optional<Blob> findBlob(String name) {
        return Optional.ofNullable(entriesByName.get(name)).map(Entry::blob);
    }

    void discardExpiredEntries() {
        entriesByName.values().removeIf(entry -> node.tasks().hasElapsed(entry.nanoTime, RETENTION));
    }

    private record Entry(Blob blob, long nanoTime) {}
}
