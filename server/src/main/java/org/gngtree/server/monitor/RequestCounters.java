package org.gngtree.server.monitor;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Counts HTTP requests by route and outcome. Thread-safe. */
public final class RequestCounters {
    /** A key is a list of metric label names and values. */
    private final Map<List<String>, AtomicLong> counts = new ConcurrentHashMap<>();

    /** {@code route} must be a path template, which bounds the number of counters. {@code code} is null for a success. */
    public void countRequest(String method, String route, @Nullable ErrorCode code) {
        String outcome = code == null ? "ok" : code.name().toLowerCase(Locale.ROOT);
        counts.computeIfAbsent(List.of("method", method, "route", route, "outcome", outcome), _ -> new AtomicLong())
                .incrementAndGet();
    }

    void forEachCount(BiConsumer<String[], Long> action) {
        counts.forEach((labels, count) -> action.accept(labels.toArray(String[]::new), count.get()));
    }
}
