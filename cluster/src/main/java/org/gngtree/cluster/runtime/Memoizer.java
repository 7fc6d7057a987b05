package org.gngtree.cluster.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Computes a value once per key. Concurrent callers share one computation, and a failure is not remembered. */
public final class Memoizer<K, V> {
    private final Map<K, CompletableFuture<V>> futures = new ConcurrentHashMap<>();

    /** Returns the remembered value of {@code key}, or computes and remembers it. */
    public V getValue(K key, Supplier<V> computation) {
        return Tasks.joinUnwrapped(findOrStart(key, Runnable::run, computation));
    }

    /** Like {@link #getValue}, but computes on a new thread. The caller must not complete the future. */
    public CompletableFuture<V> startValue(K key, Scheduler scheduler, Supplier<V> computation) {
        return findOrStart(key, scheduler::startThread, computation);
    }

    private CompletableFuture<V> findOrStart(K key, Consumer<Runnable> runner, Supplier<V> computation) {
        CompletableFuture<V> created = new CompletableFuture<>();
        CompletableFuture<V> existing = futures.putIfAbsent(key, created);
        if (existing != null) {
            return existing;
        }
        runner.accept(() -> {
            Tasks.completeFrom(created, computation);
            if (created.isCompletedExceptionally()) {
                futures.remove(key, created);
            }
        });
        return created;
    }

    /** Shares a running computation of {@code key} without remembering its value. */
    public V computeShared(K key, Supplier<V> computation) {
        return getValue(key, () -> {
            try {
                return computation.get();
            } finally {
                futures.remove(key);
            }
        });
    }

    /** Returns the value of {@code key} if its computation has finished. */
    public Optional<V> findValue(K key) {
        CompletableFuture<V> future = futures.get(key);
        return future != null && future.isDone() && !future.isCompletedExceptionally()
                ? Optional.of(future.join())
                : Optional.empty();
    }

    /** Returns the running and the finished computations. The caller must not complete them. */
    public Map<K, CompletableFuture<V>> listFutures() {
        return new LinkedHashMap<>(futures);
    }

    public void removeKeys(Predicate<K> predicate) {
        futures.keySet().removeIf(predicate);
    }
}
