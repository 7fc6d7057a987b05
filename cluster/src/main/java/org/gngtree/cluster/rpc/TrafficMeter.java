package org.gngtree.cluster.rpc;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.gngtree.cluster.runtime.Transport;

/** Counts this node's bulk traffic, and the request and reply bytes of its calls to other nodes per build and purpose. */
public final class TrafficMeter {
    private final Map<Long, SortedMap<String, Long>> bytesByOwner = new HashMap<>();
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong receivedBytes = new AtomicLong();

    /** Returns the bulk bytes that this node has sent to others, in requests and in replies. */
    public long getSentBytes() {
        return sentBytes.get();
    }

    public long getReceivedBytes() {
        return receivedBytes.get();
    }

    void addBulkBytes(RpcMethod<?, ?> method, long sentCount, long receivedCount) {
        if (method.purpose().trafficClass == Transport.TrafficClass.BULK) {
            sentBytes.addAndGet(sentCount);
            receivedBytes.addAndGet(receivedCount);
        }
    }

    /** Returns the bytes counted for build {@code ownerId}, by purpose. */
    public synchronized SortedMap<String, Long> getBytes(long ownerId) {
        return new TreeMap<>(bytesByOwner.getOrDefault(ownerId, Collections.emptySortedMap()));
    }

    public synchronized void retainOwners(Predicate<Long> isActive) {
        bytesByOwner.keySet().removeIf(isActive.negate());
    }

    synchronized void addBytes(long ownerId, RpcMethod.Purpose purpose, long byteCount) {
        bytesByOwner
                .computeIfAbsent(ownerId, id -> new TreeMap<>())
                .merge(purpose.name().toLowerCase(Locale.ROOT), byteCount, Long::sum);
    }

    /** A request that is made on behalf of a build or an import. */
    public interface Metered {
        @JsonIgnore
        long getOwnerId();
    }
}
