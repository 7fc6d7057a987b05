package org.gngtree.cluster.verify;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.CacheFileChecker;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.shard.ShardSummary;

/** Compares this worker's files of a version with their checksums. */
record FileChecker(NodeContext node, BlobStore store, ManifestCache manifests) {
    /** Returns the state of each of {@code blobs} that is not intact, and of each damaged row or cell file of their shards. */
    Map<String, State> checkFiles(Blob manifest, List<Blob> blobs, Runnable checkActive) {
        Optional<Set<String>> fileNames = listFileNames();
        Map<String, State> states = new TreeMap<>();
        node.tasks()
                .mapParallel(blobs, node.scheduler().getCoreCount(), blob -> {
                    checkActive.run();
                    return checkBlob(manifest, blob, fileNames);
                })
                .forEach(states::putAll);
        return states;
    }

    private Map<String, State> checkBlob(Blob manifest, Blob blob, Optional<Set<String>> fileNames) {
        Map<String, State> states = new TreeMap<>();
        // A disk that cannot be listed has failed, so none of its files is in transit.
        if (!store.isIntact(blob.name())
                && !fileNames.map(names -> names.contains(blob.name())).orElse(true)) {
            states.put(blob.name(), State.ABSENT);
        } else if (!store.checkBlob(blob, Scheduler.WorkClass.BACKGROUND)) {
            states.put(blob.name(), State.DAMAGED);
        }
        if (BlobKind.INDEX.matchesName(blob.name())) {
            for (BlobKind kind : List.of(BlobKind.ROWS, BlobKind.CELLS)) {
                String name = BlobNames.getSiblingName(blob.name(), kind);
                if (isCacheFileDamaged(manifest, name, fileNames)) {
                    states.put(name, State.DAMAGED);
                }
            }
        }
        return states;
    }

    /** A worker need not have the file, and may have deleted it since it was listed. */
    private boolean isCacheFileDamaged(Blob manifest, String name, Optional<Set<String>> fileNames) {
        boolean wasIntact = store.isIntact(name);
        if (!wasIntact && !fileNames.orElse(Set.of()).contains(name)) {
            return false;
        }
        ShardSummary summary = manifests.loadManifest(manifest).manifest().getSummary(BlobNames.getIndex(name));
        return !Tasks.tryAction(
                        "Checking " + name,
                        () -> CacheFileChecker.checkFile(store, name, summary, Scheduler.WorkClass.BACKGROUND))
                && (wasIntact || listFileNames().orElse(Set.of(name)).contains(name));
    }

    private Optional<Set<String>> listFileNames() {
        Set<String> names = new HashSet<>();
        return Tasks.tryAction("Listing files", () -> names.addAll(store.listBlobFiles()))
                ? Optional.of(names)
                : Optional.empty();
    }

    /** Why a file is not intact. */
    enum State {
        /** It is corrupt or unreadable, or has disappeared without the worker's knowledge. */
        DAMAGED,
        /** The worker knows that it lacks the file, and copies it. */
        ABSENT
    }
}
