package org.gngtree.cluster.storage;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.storage.ManifestCache.LoadedManifest;

/** The most recently used manifests that fit {@link MemoryPool#MANIFEST_CACHE}, by file name. Thread-safe. */
final class ResidentManifests {
    /** The serving version and its successor stay even if they exceed the limit. */
    private static final int MIN_MANIFEST_COUNT = 2;

    private final long limitBytes;
    private final MemoryBudget.Reservation reservation;

    /** The least recently used one comes first. */
    private final SequencedMap<String, LoadedManifest> manifests = new LinkedHashMap<>();

    private volatile long residentBytes;

    ResidentManifests(MemoryBudget memory) {
        limitBytes = memory.getLimitBytes(MemoryPool.MANIFEST_CACHE);
        reservation = memory.openReservation(MemoryPool.MANIFEST_CACHE);
    }

    /** Returns the manifest if it is resident, and records its use. */
    synchronized Optional<LoadedManifest> findManifest(String name) {
        Optional<LoadedManifest> manifest = Optional.ofNullable(manifests.get(name));
        manifest.ifPresent(found -> manifests.putLast(name, found));
        return manifest;
    }

    /** Returns whether {@code name} is absent, and adding it with {@code byteCount} bytes would evict no other manifest. */
    synchronized boolean canAddWithoutEviction(String name, long byteCount) {
        return !manifests.containsKey(name)
                && (manifests.size() < MIN_MANIFEST_COUNT || residentBytes + byteCount <= limitBytes);
    }

    void addManifest(String name, LoadedManifest manifest) {
        synchronized (this) {
            manifests.putLast(name, manifest);
            residentBytes = sumBytes();
            while (residentBytes > limitBytes && manifests.size() > MIN_MANIFEST_COUNT) {
                residentBytes -= manifests.pollFirstEntry().getValue().memoryBytes();
            }
        }
        updateReservation();
    }

    void removeManifests(Predicate<String> isObsolete) {
        synchronized (this) {
            manifests.keySet().removeIf(isObsolete);
            residentBytes = sumBytes();
        }
        updateReservation();
    }

    private long sumBytes() {
        return manifests.values().stream()
                .mapToLong(LoadedManifest::memoryBytes)
                .sum();
    }

    private void updateReservation() {
        reservation.followSize(() -> residentBytes);
    }
}
