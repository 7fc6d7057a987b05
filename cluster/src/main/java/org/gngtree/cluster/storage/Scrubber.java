package org.gngtree.cluster.storage;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.shard.ShardSummary;

/** Periodically rereads the replicas, the row files and the orphaned input of this node, which marks the damaged ones. */
final class Scrubber {
    private static final Duration MAX_FIRST_DELAY = Duration.ofMinutes(10);
    private static final Duration BUILD_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_RUNNING_CHECK_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final ManifestCache manifests;
    private final OrphanedFiles orphans;
    private final Consumer<String> orphanChecker;
    private final Duration interval;
    private final Semaphore checkPermits = new Semaphore(MAX_RUNNING_CHECK_COUNT);
    private final Set<String> runningCheckNames = ConcurrentHashMap.newKeySet();

    Scrubber(
            NodeContext node,
            BlobStore store,
            ManifestCache manifests,
            OrphanedFiles orphans,
            Consumer<String> orphanChecker) {
        this.orphans = orphans;
        this.orphanChecker = orphanChecker;
        this.node = node;
        this.store = store;
        this.manifests = manifests;
        this.interval = node.settings().scrubInterval();
    }

    void start() {
        node.scheduler().startThread(() -> {
            node.tasks().sleep(Collections.min(List.of(interval, MAX_FIRST_DELAY)));
            node.tasks().repeatWhile("Scrubbing", () -> true, interval, this::scrubFiles);
        });
    }

    /** A pass yields to builds for one scrub interval at most, since the build queue may never be empty. */
    private void scrubFiles() {
        long startNanoTime = node.scheduler().getNanoTime();
        for (String name : store.listIntactNames()) {
            while (node.getCatalog().findProgressingBuild().isPresent()
                    && !node.tasks().hasElapsed(startNanoTime, interval)) {
                node.tasks().sleep(BUILD_POLL_INTERVAL);
            }
            if (runningCheckNames.add(name)) {
                node.tasks().awaitDone(startCheck(name), CHECK_TIMEOUT);
            }
        }
    }

    /** A hung read cannot be cancelled, so its check continues beside those of the next files. */
    private CompletableFuture<Boolean> startCheck(String name) {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        checkPermits.acquireUninterruptibly();
        node.scheduler().startThread(() -> {
            try {
                Tasks.tryAction("Checking " + name, () -> checkFile(name));
            } finally {
                runningCheckNames.remove(name);
                checkPermits.release();
                completion.complete(true);
            }
        });
        return completion;
    }

    private void checkFile(String name) {
        Blob blob = node.getCatalog().blobs().get(name);
        if (blob != null) {
            store.scrubBlob(blob);
        } else if (BlobKind.ROWS.matchesName(name)) {
            checkRowFile(name);
        } else if (orphans.isMarked(name)
                && BlobKind.fromName(name).getReplication() == BlobKind.Replication.IRREPLACEABLE) {
            orphanChecker.accept(name);
        }
    }

    private void checkRowFile(String name) {
        Catalog catalog = node.getCatalog();
        // A stale disk may hold the file of another build with the same id, which the manifest does not describe.
        if (catalog.blobs().containsKey(BlobNames.getSiblingName(name, BlobKind.INDEX))) {
            ShardSummary summary = manifests.getSummary(catalog, name);
            CacheFileChecker.checkFile(store, name, summary, Scheduler.WorkClass.SCRUB);
        }
    }
}
