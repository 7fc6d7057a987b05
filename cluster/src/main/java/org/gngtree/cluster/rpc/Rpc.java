package org.gngtree.cluster.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.Transport;

/** Typed, blocking calls over a {@link Transport}. Every blocking handler runs on its own thread. */
public final class Rpc {
    private static final Codec<ErrorReply> ERROR_CODEC = Codec.createCbor(ErrorReply.class);
    private static final byte ERROR_MARKER = 1;

    /** Precedes the name of the destination in the method name that the transport carries. */
    private static final char DESTINATION_SEPARATOR = '@';

    private static final long MAX_QUEUED_BYTES = 48 << 20;
    private static final int MAX_PRODUCER_COUNT = 8;
    private static final Duration QUEUE_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration DOWN_CHECK_INTERVAL = Duration.ofSeconds(15);

    private final String localAddress;
    private final Transport transport;
    private final Tasks tasks;
    private final long maxQueuedBytes;
    private final Semaphore replyPermits = new Semaphore(MAX_PRODUCER_COUNT, true);
    private final TrafficMeter trafficMeter = new TrafficMeter();

    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();
    private volatile BooleanSupplier isDiskHung = () -> false;
    private volatile BooleanSupplier isWholeDiskHung = () -> false;

    public Rpc(String localAddress, Transport transport, Tasks tasks, long heapBytes) {
        this.maxQueuedBytes = Math.min(MAX_QUEUED_BYTES, (long) (heapBytes * MemoryPool.SEND_QUEUE_FRACTION));
        this.localAddress = localAddress;
        this.transport = transport;
        this.tasks = tasks;
    }

    /**
     * Returns what {@code producer} returns, once the bulk traffic class's send queues have room. Callers bound only their own
     * calls, so without this the replies of one node would grow with the number of its peers.
     */
    public <R> R produceBulkReply(Supplier<R> producer) {
        return Tasks.runWithPermit(replyPermits, () -> {
            watchSendQueues(Transport.TrafficClass.BULK).join();
            return producer.get();
        });
    }

    /** Waits until the send queues have room for a reply with {@code purpose}. */
    public void awaitSendQueues(RpcMethod.Purpose purpose) {
        watchSendQueues(purpose.trafficClass).join();
    }

    /** Returns a future that completes once the send queues of {@code trafficClass} have room. An unresponsive peer's queue is discarded. */
    CompletableFuture<Boolean> watchSendQueues(Transport.TrafficClass trafficClass) {
        return transport.getQueuedBytes(trafficClass) <= maxQueuedBytes
                ? CompletableFuture.completedFuture(true)
                : tasks.forkTask(() -> {
                    while (transport.getQueuedBytes(trafficClass) > maxQueuedBytes) {
                        tasks.sleep(QUEUE_POLL_INTERVAL);
                    }
                    return true;
                });
    }

    /** See {@link Transport#findRelease}. */
    public Optional<String> findRelease(String address) {
        return transport.findRelease(address);
    }

    public String getLocalAddress() {
        return localAddress;
    }

    public TrafficMeter getTrafficMeter() {
        return trafficMeter;
    }

    /** Registers a handler that may block. */
    public <Q, R> void registerHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
        addHandler(method, createBlockingHandler(method, handler));
    }

    /** Like {@link #registerHandler}, for a handler that does not use the disk, and so is exempt from {@link #setDiskCheck}. */
    public <Q, R> void registerInMemoryHandler(RpcMethod<Q, R> method, Function<Q, R> handler) {
        handlers.put(method.name(), createBlockingHandler(method, handler));
    }

    private <Q, R> Function<byte[], CompletableFuture<byte[]>> createBlockingHandler(
            RpcMethod<Q, R> method, Function<Q, R> handler) {
        Function<byte[], byte[]> chain = method.requestCodec()
                .decoder()
                .andThen(handler)
                .andThen(method.replyCodec().encoder());
        return request -> tasks.forkTask(() -> {
            byte[] reply = chain.apply(request);
            trafficMeter.addBulkBytes(method, reply.length, request.length);
            return reply;
        });
    }

    /** Registers a handler that runs on the transport's thread, so it must not block. Its traffic is not metered. */
    public <Q, R> void registerAsyncHandler(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        addHandler(
                method,
                request -> handler.apply(method.requestCodec().decoder().apply(request))
                        .thenApply(method.replyCodec().encoder()));
    }

    /**
     * While {@code isDiskHung} holds, this node counts as unreachable for calls that would wait for {@link RpcMethod#LONG_TIMEOUT}.
     * For calls of queries, {@code isWholeDiskHung} applies instead, because a readable file may be the last replica.
     */
    public void setDiskCheck(BooleanSupplier isDiskHung, BooleanSupplier isWholeDiskHung) {
        this.isDiskHung = isDiskHung;
        this.isWholeDiskHung = isWholeDiskHung;
    }

    private void addHandler(RpcMethod<?, ?> method, Function<byte[], CompletableFuture<byte[]>> handler) {
        boolean isLong = method.timeout().equals(RpcMethod.LONG_TIMEOUT);
        boolean isQuery =
                method.purpose() == RpcMethod.Purpose.QUERY || method.purpose() == RpcMethod.Purpose.LARGE_QUERY;
        handlers.put(
                method.name(),
                request -> isLong && (isQuery ? isWholeDiskHung : isDiskHung).getAsBoolean()
                        ? createUnreachableReply("its disk hangs")
                        : handler.apply(request));
    }

    /** Replaces the registered handler of {@code method} by what {@code wrapper} makes of it. */
    void wrapHandler(RpcMethod<?, ?> method, UnaryOperator<Function<byte[], CompletableFuture<byte[]>>> wrapper) {
        handlers.put(method.name(), wrapper.apply(Objects.requireNonNull(handlers.get(method.name()))));
    }

    private static CompletableFuture<byte[]> createUnreachableReply(String reason) {
        return CompletableFuture.completedFuture(encodeError(new ErrorReply(ErrorCode.UNAVAILABLE, reason, true)));
    }

    /** Accepts the requests for node {@code nodeName}, and serves them once {@code readiness} has completed. */
    public void startListening(String nodeName, CompletableFuture<?> readiness) {
        transport.startListening((target, request) -> {
            String method = removeDestination(target);
            if (!target.equals(method) && !target.equals(addDestination(method, nodeName))) {
                return createUnreachableReply("the address now belongs to " + nodeName);
            }
            return readiness.thenCompose(_ -> dispatchRequest(method, request)).exceptionally(Rpc::encodeError);
        });
    }

    /** Returns the name of the {@link RpcMethod} in the method name {@code target} of a {@link Transport}. */
    public static String removeDestination(String target) {
        int index = target.indexOf(DESTINATION_SEPARATOR);
        return index < 0 ? target : target.substring(0, index);
    }

    private static String addDestination(String method, String nodeName) {
        return method + DESTINATION_SEPARATOR + nodeName;
    }

    /** Like {@link #callAddress}, but {@code node} is unreachable if another node has taken its address. */
    public <Q, R> R callNode(NodeDescriptor node, RpcMethod<Q, R> method, Q request) {
        return callNode(node, method, request, () -> false);
    }

    /**
     * Like the other overload, but also fails once {@code isDown} holds at two consecutive checks. The transport cannot detect
     * a node whose handlers wait for a hung disk.
     */
    public <Q, R> R callNode(NodeDescriptor node, RpcMethod<Q, R> method, Q request, BooleanSupplier isDown) {
        return callTarget(node.address(), addDestination(method.name(), node.name()), method, request, isDown);
    }

    /** Calls {@code method} at {@code address}, and throws {@link ApiException} for a local or remote failure. */
    public <Q, R> R callAddress(String address, RpcMethod<Q, R> method, Q request) {
        return callTarget(address, method.name(), method, request, () -> false);
    }

    private <Q, R> R callTarget(
            String address, String target, RpcMethod<Q, R> method, Q request, BooleanSupplier isDown) {
        byte[] requestBytes = method.requestCodec().encoder().apply(request);
        CompletableFuture<byte[]> future =
                transport.sendRequest(address, method.purpose().trafficClass, target, requestBytes);
        // A node with a hung disk sends no heartbeats, so no reply of the leader tells it that it is down.
        awaitReply(
                future,
                method.timeout(),
                () -> isDown.getAsBoolean() || (address.equals(localAddress) && isDiskHung.getAsBoolean()));
        byte[] reply;
        try {
            reply = future.join();
        } catch (CompletionException error) {
            throw createUnreachableError(address, error);
        }
        if (!address.equals(localAddress)) {
            trafficMeter.addBulkBytes(method, requestBytes.length, reply.length);
            if (request instanceof TrafficMeter.Metered metered) {
                trafficMeter.addBytes(
                        metered.getOwnerId(), method.purpose(), (long) requestBytes.length + reply.length);
            }
        } else if (!isErrorReply(reply)) {
            // Cancels what the handler has counted.
            trafficMeter.addBulkBytes(method, -reply.length, -requestBytes.length);
        }
        return decodeReply(address, method, reply);
    }

    /** Returns once {@code reply} is done, and fails it if it is no longer expected. */
    private void awaitReply(CompletableFuture<byte[]> reply, Duration timeout, BooleanSupplier isDown) {
        Duration remaining = timeout;
        boolean wasDown = false;
        while (remaining.compareTo(DOWN_CHECK_INTERVAL) > 0) {
            if (tasks.awaitDone(reply, DOWN_CHECK_INTERVAL)) {
                return;
            }
            remaining = remaining.minus(DOWN_CHECK_INTERVAL);
            boolean isDownNow = isDown.getAsBoolean();
            if (wasDown && isDownNow) {
                reply.completeExceptionally(new IOException("it counts as down, and has not replied"));
                return;
            }
            wasDown = isDownNow;
        }
        if (!tasks.awaitDone(reply, remaining)) {
            reply.completeExceptionally(new IOException("no reply within " + timeout.toSeconds() + " s"));
        }
    }

    /**
     * Like {@link #callNode}, without blocking, metering or the method's timeout. The call still fails if the peer is
     * unresponsive. Dependent actions of the future must not block.
     */
    public <Q, R> CompletableFuture<R> startCall(NodeDescriptor node, RpcMethod<Q, R> method, Q request) {
        String address = node.address();
        return transport
                .sendRequest(
                        address,
                        method.purpose().trafficClass,
                        addDestination(method.name(), node.name()),
                        method.requestCodec().encoder().apply(request))
                .handle((reply, error) -> {
                    if (error != null) {
                        throw createUnreachableError(address, error);
                    }
                    return decodeReply(address, method, reply);
                });
    }

    private static ApiException createUnreachableError(String address, Throwable error) {
        Throwable cause =
                error instanceof CompletionException ? Objects.requireNonNullElse(error.getCause(), error) : error;
        return new ApiException(ErrorCode.UNAVAILABLE, address + " is unreachable: " + cause.getMessage(), cause);
    }

    private static boolean isErrorReply(byte[] reply) {
        return reply[reply.length - 1] == ERROR_MARKER;
    }

    private static <R> R decodeReply(String address, RpcMethod<?, R> method, byte[] reply) {
        if (isErrorReply(reply)) {
            ErrorReply error = ERROR_CODEC.decoder().apply(reply);
            throw error.isUnreachable()
                    ? createUnreachableError(address, new IOException(error.message()))
                    : new ApiException(error.code(), error.message());
        }
        return method.replyCodec().decoder().apply(reply);
    }

    /** Returns whether a call failed because the peer did not reply, as opposed to replying with an error. */
    public static boolean isUnreachable(ApiException error) {
        return error.getCause() instanceof IOException;
    }

    private CompletableFuture<byte[]> dispatchRequest(String method, byte[] request) {
        Function<byte[], CompletableFuture<byte[]>> handler = handlers.get(method);
        if (handler == null) {
            throw new ApiException(ErrorCode.UNAVAILABLE, localAddress + " does not serve method " + method);
        }
        return handler.apply(request);
    }

    private static byte[] encodeError(Throwable cause) {
        ApiException error = Tasks.toApiException(cause);
        return encodeError(new ErrorReply(error.getCode(), String.valueOf(error.getMessage()), false));
    }

    private static byte[] encodeError(ErrorReply error) {
        byte[] reply = ERROR_CODEC.encoder().apply(error);
        reply[reply.length - 1] = ERROR_MARKER;
        return reply;
    }

    /** With {@code isUnreachable}, the caller treats the error like a missing reply. */
    private record ErrorReply(ErrorCode code, String message, boolean isUnreachable) {}
}
