package org.gngtree.cluster.speed;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gngtree.cluster.rpc.Codec;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.TrafficMeter;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;

/**
 * Compares the disk and the network of two workers, on a third one. Each receives one transfer, writes it, reads it and sends as many
 * bytes back. Unlike the duration of a build's call, the result depends neither on the size of a task nor on the workers that it waits for.
 */
public final class ThroughputProbe {
    static final int SLOWDOWN_FACTOR = 8;

    /** Replies whether the target is slow. */
    static final RpcMethod<Request, Boolean> COMPARE = RpcMethod.define(
            "probe.compare", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(15), Request.class, Boolean.class);

    /** The reply starts with the nanoseconds that the disk took. */
    private static final RpcMethod<ByteBuffer, ByteBuffer> TRANSFER = new RpcMethod<>(
            "probe.transfer", RpcMethod.Purpose.REPLICATION, RpcMethod.LONG_TIMEOUT, Codec.BULK, Codec.BULK);

    private static final RpcMethod<Boolean, Long> COUNT_BYTES = RpcMethod.define(
            "probe.count-bytes", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(1), Boolean.class, Long.class);

    /** The durations exceed a collector pause. */
    private static final Thresholds DETECTION =
            new Thresholds(SLOWDOWN_FACTOR, Duration.ofSeconds(1), Duration.ofMillis(500));

    /** A worker that is avoided is idle, so it is faster without having recovered. */
    private static final Thresholds RECOVERY = new Thresholds(3, Duration.ofMillis(250), Duration.ofMillis(250));

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final NodeCaller caller;
    private final int transferBytes;

    public ThroughputProbe(Scheduler scheduler, NodeCaller caller, int transferBytes) {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        this.caller = caller;
        this.transferBytes = transferBytes;
    }

    /** {@code diskRoundTrip} writes its argument to the disk and reads it again, without the page cache. */
    public void registerHandlers(Rpc rpc, Consumer<ByteBuffer> diskRoundTrip) {
        TrafficMeter meter = rpc.getTrafficMeter();
        rpc.registerHandler(COMPARE, this::isTargetSlow);
        rpc.registerAsyncHandler(
                COUNT_BYTES, _ -> CompletableFuture.completedFuture(meter.getSentBytes() + meter.getReceivedBytes()));
        rpc.registerHandler(TRANSFER, payload -> {
            long startNanoTime = scheduler.getNanoTime();
            diskRoundTrip.accept(payload);
            long diskNanos = tasks.getElapsed(startNanoTime).toNanos();
            return createPayload().putLong(diskNanos);
        });
    }

    private boolean isTargetSlow(Request request) {
        Thresholds thresholds = request.wasSlow ? RECOVERY : DETECTION;
        long startNanoTime = scheduler.getNanoTime();
        CompletableFuture<Long> startBytes = caller.startCall(request.target, COUNT_BYTES, true);
        CompletableFuture<ByteBuffer> transfer = caller.startCall(request.target, TRANSFER, createPayload());
        long referenceDiskNanos =
                caller.callNode(request.reference, TRANSFER, createPayload()).getLong();
        Duration slowDuration = tasks.getElapsed(startNanoTime).multipliedBy(thresholds.factor);
        Duration timeout = Collections.max(List.of(slowDuration, thresholds.minDuration));
        if (tasks.awaitDone(transfer, timeout.minus(tasks.getElapsed(startNanoTime)))) {
            // Busy processors and links lengthen both round trips, which hides a slow disk.
            return !transfer.isCompletedExceptionally()
                    && transfer.join().getLong()
                            > Math.max(thresholds.factor * referenceDiskNanos, thresholds.minDiskDuration.toNanos());
        }
        // A healthy worker with many callers delays the probe too, but transfers their bytes meanwhile.
        long otherBytes = countBytesSince(request.target, startBytes);
        return otherBytes / (2.0 * transferBytes) * slowDuration.toNanos() < timeout.toNanos();
    }

    /** Returns 0 if {@code target} does not reply. */
    private long countBytesSince(String target, CompletableFuture<Long> startBytes) {
        CompletableFuture<Long> difference = caller.startCall(target, COUNT_BYTES, true)
                .thenCombine(startBytes, (endCount, startCount) -> endCount - startCount)
                .exceptionally(_ -> 0L);
        tasks.awaitDone(difference, COUNT_BYTES.timeout());
        return difference.getNow(0L);
    }

    private ByteBuffer createPayload() {
        return Codec.allocateBulk(transferBytes);
    }

    /** A target is slow if its round trip or its disk takes {@code factor} times as long as that of the reference, and exceeds the minimum. */
    private record Thresholds(int factor, Duration minDuration, Duration minDiskDuration) {}

    /** {@code wasSlow} is the previous result for {@code target}. */
    record Request(String target, String reference, boolean wasSlow) {}
}
