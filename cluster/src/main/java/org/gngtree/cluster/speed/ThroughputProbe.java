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
import org.gngtree.cluster.runtime.ProcessorLoad;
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
            "probe.compare", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(30), Request.class, Boolean.class);

    /** The reply starts with the nanoseconds that the disk took. */
    private static final RpcMethod<ByteBuffer, ByteBuffer> TRANSFER = new RpcMethod<>(
            "probe.transfer", RpcMethod.Purpose.REPLICATION, RpcMethod.LONG_TIMEOUT, Codec.BULK, Codec.BULK);

    private static final RpcMethod<Boolean, Usage> GET_USAGE = RpcMethod.define(
            "probe.get-usage", RpcMethod.Purpose.CONTROL, Duration.ofSeconds(1), Boolean.class, Usage.class);

    /** Multiplies the limits of a working target, whose probe waits for the core and behind its transfers. It must exceed them twice. */
    private static final int BUSY_FACTOR = 3;

    /** A tunnel can delay the first packet after this long by seconds, which says nothing about the peer. */
    private static final Duration MAX_IDLE_DURATION = Duration.ofSeconds(20);

    private static final Duration MAX_FIRST_REPLY_WAIT = Duration.ofSeconds(8);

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
    public void registerHandlers(Rpc rpc, ProcessorLoad load, Consumer<ByteBuffer> diskRoundTrip) {
        TrafficMeter meter = rpc.getTrafficMeter();
        rpc.registerHandler(COMPARE, request -> isTargetSlow(request, /* isRepetition= */ false));
        rpc.registerAsyncHandler(
                GET_USAGE,
                _ -> CompletableFuture.completedFuture(new Usage(
                        meter.getSentBytes() + meter.getReceivedBytes(), load.isWorking(), load.isSaturated())));
        rpc.registerHandler(TRANSFER, payload -> {
            long startNanoTime = scheduler.getNanoTime();
            diskRoundTrip.accept(payload);
            long diskNanos = tasks.getElapsed(startNanoTime).toNanos();
            return createPayload().putLong(diskNanos);
        });
    }

    private boolean isTargetSlow(Request request, boolean isRepetition) {
        Thresholds thresholds = request.wasSlow ? RECOVERY : DETECTION;
        tasks.awaitDone(
                CompletableFuture.allOf(startContact(request.target), startContact(request.reference)),
                MAX_FIRST_REPLY_WAIT);
        long startNanoTime = scheduler.getNanoTime();
        CompletableFuture<Usage> startUsage = caller.startCall(request.target, GET_USAGE, true);
        // The delay of a congested link varies, so one timely round trip does not clear it.
        CompletableFuture<ByteBuffer> transfer = caller.startCall(request.target, TRANSFER, createPayload())
                .thenCompose(reply -> startUsage.handle((_, _) -> reply));
        long referenceDiskNanos =
                caller.callNode(request.reference, TRANSFER, createPayload()).getLong();
        Duration slowDuration = tasks.getElapsed(startNanoTime).multipliedBy(thresholds.factor);
        Duration timeout = Collections.max(List.of(slowDuration, thresholds.minDuration));
        // Busy processors and links lengthen both round trips, which hides a slow disk.
        long maxDiskNanos = Math.max(thresholds.factor * referenceDiskNanos, thresholds.minDiskDuration.toNanos());
        if (!exceedsLimits(transfer, timeout.minus(tasks.getElapsed(startNanoTime)), maxDiskNanos)) {
            // A worker whose disk hangs is unreachable for the transfer at once, which is no recovery.
            return request.wasSlow
                    && transfer.isCompletedExceptionally()
                    && Rpc.isUnreachable(Tasks.toApiException(transfer.exceptionNow()));
        }
        boolean isTransferDone = transfer.isDone();
        Usage usage = measureUsageSince(request.target, startUsage);
        if (usage.isSaturated) {
            return false;
        }
        // A healthy worker with many callers delays the probe too, but transfers their bytes meanwhile.
        if (!isTransferDone && usage.byteCount / (2.0 * transferBytes) * slowDuration.toNanos() >= timeout.toNanos()) {
            return false;
        }
        return request.wasSlow
                || !usage.isWorking
                || (exceedsLimits(
                                transfer,
                                timeout.multipliedBy(BUSY_FACTOR).minus(tasks.getElapsed(startNanoTime)),
                                BUSY_FACTOR * maxDiskNanos)
                        && (isRepetition || isTargetSlow(request, /* isRepetition= */ true)));
    }

    /** Returns a future that is done once {@code worker} has recently replied, or two calls have failed. */
    private CompletableFuture<?> startContact(String worker) {
        return caller.hasRepliedWithin(worker, MAX_IDLE_DURATION)
                ? CompletableFuture.completedFuture(true)
                : caller.startCall(worker, GET_USAGE, true)
                        .exceptionallyCompose(_ -> caller.startCall(worker, GET_USAGE, true));
    }

    private boolean exceedsLimits(CompletableFuture<ByteBuffer> transfer, Duration timeout, long maxDiskNanos) {
        return !tasks.awaitDone(transfer, timeout)
                || (!transfer.isCompletedExceptionally()
                        && transfer.join().getLong(transfer.join().position()) > maxDiskNanos);
    }

    /** If {@code target} does not reply in time, returns no bytes and the load of its first reply, if any. */
    private Usage measureUsageSince(String target, CompletableFuture<Usage> startUsage) {
        CompletableFuture<Usage> endUsage = caller.startCall(target, GET_USAGE, true);
        tasks.awaitDone(CompletableFuture.allOf(startUsage, endUsage), GET_USAGE.timeout());
        Usage start = startUsage.exceptionally(_ -> Usage.NONE).getNow(Usage.NONE);
        Usage end = start.equals(Usage.NONE)
                ? start
                : endUsage.exceptionally(_ -> start).getNow(start);
        return new Usage(end.byteCount - start.byteCount, end.isWorking, end.isSaturated);
    }

    private ByteBuffer createPayload() {
        return Codec.allocateBulk(transferBytes);
    }

    /** A target is slow if its round trip or its disk takes {@code factor} times as long as that of the reference, and exceeds the minimum. */
    private record Thresholds(int factor, Duration minDuration, Duration minDiskDuration) {}

    /** The bytes that a worker has sent and received, and its {@link ProcessorLoad}. */
    private record Usage(long byteCount, boolean isWorking, boolean isSaturated) {
        static final Usage NONE = new Usage(0, false, false);
    }

    /** {@code wasSlow} is the previous result for {@code target}. */
    record Request(String target, String reference, boolean wasSlow) {}
}
