package org.gngtree.cluster.system;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.Transport;

/**
 * The production transport: multiplexed {@link Frame}s over TCP, optionally with mutual TLS.
 *
 * <p>Each traffic class has its own connections and threads. A connection opens on first use, and again on the first call after
 * a failure. The transport never repeats a request. Calls to the node's own address use no socket.
 */
public final class NettyTransport implements Transport, Closeable {
    private static final int RESOLVER_THREAD_COUNT = 8;

    private final String ownAddress;
    private final RequestDispatcher dispatcher = new RequestDispatcher();
    private final Map<TrafficClass, ConnectionPool> pools = new EnumMap<>(TrafficClass.class);
    private final PeerAdmission admission;
    private final ConnectionAcceptor acceptor;

    /** Binds the port. Connections wait in its backlog until {@link #startListening} is called. */
    public NettyTransport(TransportOptions options) throws IOException {
        ownAddress = options.address();
        admission = new PeerAdmission(options);
        acceptor = new ConnectionAcceptor(
                new InetSocketAddress(
                        options.bindHost(), parseAddress(ownAddress).getPort()),
                pools);
        // Name resolution blocks. These threads end when idle, so the pool needs no shutdown.
        var resolver = new ThreadPoolExecutor(
                RESOLVER_THREAD_COUNT,
                RESOLVER_THREAD_COUNT,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("resolver-", 0).factory());
        resolver.allowCoreThreadTimeOut(true);
        for (TrafficClass trafficClass : TrafficClass.values()) {
            pools.put(trafficClass, new ConnectionPool(trafficClass, options, admission, dispatcher, resolver));
        }
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
            String address, TrafficClass trafficClass, String method, byte[] request) {
        RequestDispatcher.checkMessageSize(method, request);
        if (method.getBytes(StandardCharsets.UTF_8).length > Frame.MAX_NAME_BYTES) {
            throw new IllegalArgumentException(
                    "method name '%s' exceeds %d bytes".formatted(method, Frame.MAX_NAME_BYTES));
        }
        if (address.equals(ownAddress)) {
            return dispatcher.dispatchRequest(method, request);
        }
        return Objects.requireNonNull(pools.get(trafficClass)).sendRequest(address, method, request);
    }

    @Override
    public long getQueuedBytes(TrafficClass trafficClass) {
        return Objects.requireNonNull(pools.get(trafficClass)).getQueuedBytes();
    }

    @Override
    public Optional<String> findRelease(String address) {
        return admission.findRelease(address);
    }

    @Override
    public void startListening(Handler handler) {
        dispatcher.setHandler(handler);
        acceptor.startAccepting();
    }

    /** Admits only peers that share a feature level from {@code activeLevel} on, which must not block. */
    public void setActiveLevel(IntSupplier activeLevel) {
        admission.setFeatureLevels(FeatureLevels.SUPPORTED, activeLevel);
    }

    /** Admits a caller that the configuration lacks if {@code check}, which must not block, accepts its name and address. */
    public void setRegistrationCheck(BiPredicate<String, String> check) {
        admission.setRegistrationCheck(check);
    }

    /**
     * Serves only the polls of the replicated log to a caller of another cluster, while {@code check}, which must not block,
     * accepts its cluster id and address.
     */
    public void setFormerPeerCheck(BiPredicate<UUID, String> check) {
        admission.setFormerPeerCheck(check);
    }

    /** Returns a future that completes, with the reason, once a peer has refused this node's key or program for good. */
    public CompletableFuture<String> getReplacementNotice() {
        return admission.getReplacementNotice();
    }

    /** Replaces all connections without failing a call, so that they have the current certificate. */
    public void renewConnections() {
        pools.values().forEach(ConnectionPool::renewConnections);
    }

    /** Releases the port and closes all connections, which fails their calls. */
    @Override
    public void close() throws IOException {
        acceptor.close();
        pools.values().forEach(ConnectionPool::close);
    }

    /** Parses host:port without resolving the host. */
    static InetSocketAddress parseAddress(String address) {
        int colonIndex = address.lastIndexOf(':');
        return InetSocketAddress.createUnresolved(
                address.substring(0, colonIndex), Integer.parseInt(address.substring(colonIndex + 1)));
    }
}
