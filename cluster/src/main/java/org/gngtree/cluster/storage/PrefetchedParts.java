package org.gngtree.cluster.storage;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.MemoryPool;

/** The parts of unfinished manifests that this node has received, as far as {@link MemoryPool#BUILD_CACHE} has room. Thread-safe. */
final class PrefetchedParts {
    private final MemoryBudget memory;
    private final Memoizer<String, Optional<byte[]>> fetches = new Memoizer<>();
    private final Map<String, Part> partsByName = new ConcurrentHashMap<>();

    PrefetchedParts(MemoryBudget memory) {
        this.memory = memory;
    }

    Optional<byte[]> findPart(Blob part) {
        return Optional.ofNullable(partsByName.get(part.name())).map(Part::contents);
    }

    /** Returns the retained part, or else retains the result of {@code fetcher}, which concurrent callers share. Returns empty without room. */
    Optional<byte[]> fetchPart(Blob part, Supplier<Optional<byte[]>> fetcher) {
        return fetches.computeShared(part.name(), () -> findPart(part).or(() -> addPart(part, fetcher)));
    }

    void removeParts(Predicate<String> isObsolete) {
        for (String name : List.copyOf(partsByName.keySet())) {
            if (isObsolete.test(name)) {
                Optional.ofNullable(partsByName.remove(name)).ifPresent(part -> part.reservation.close());
            }
        }
    }

    private Optional<byte[]> addPart(Blob part, Supplier<Optional<byte[]>> fetcher) {
        MemoryBudget.Reservation reservation = memory.openReservation(MemoryPool.BUILD_CACHE);
        Optional<byte[]> contents = Optional.empty();
        try {
            if (reservation.tryResize(part.size())) {
                contents = fetcher.get();
            }
            return contents;
        } finally {
            contents.ifPresentOrElse(
                    bytes -> partsByName.put(part.name(), new Part(bytes, reservation)), reservation::close);
        }
    }

    private record Part(byte[] contents, MemoryBudget.Reservation reservation) {}
}
