package org.gngtree.cluster.system;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One non-reentrant lock per name, so that an operation on a hung device blocks no other name. Thread-safe. */
final class NameLocks {
    private final Map<String, CompletableFuture<Boolean>> releasesByName = new ConcurrentHashMap<>();

    /** Waits until no other thread holds {@code name}. */
    Lock lockName(String name) {
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        for (CompletableFuture<Boolean> other; (other = releasesByName.putIfAbsent(name, release)) != null; ) {
            other.join();
        }
        return () -> {
            releasesByName.remove(name);
            release.complete(true);
        };
    }

    /** A held lock. */
    interface Lock extends AutoCloseable {
        @Override
        void close();
    }
}
