package org.gngtree.cluster.system;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gngtree.cluster.runtime.Transport;

/**
 * The connections and network threads of one traffic class. There is one connection per peer, opened by whichever side sends
 * first. If both open one at the same time, both connections remain usable.
 */
final class ConnectionPool implements Connection.Owner, AutoCloseable {
    private final Transport.TrafficClass trafficClass;
    private final TransportOptions options;
    private final PeerAdmission admission;
    private final RequestDispatcher dispatcher;
    private final Executor resolver;
    private final List<NetworkThread> threads;
    private final AtomicInteger nextThreadIndex = new AtomicInteger();
    private final Map<String, Connection> connections = new ConcurrentHashMap<>();

    ConnectionPool(
            Transport.TrafficClass trafficClass,
            TransportOptions options,
            PeerAdmission admission,
            RequestDispatcher dispatcher,
            Executor resolver) {
        this.trafficClass = trafficClass;
        this.options = options;
        this.admission = admission;
        this.dispatcher = dispatcher;
        this.resolver = resolver;
        int maxThreadCount = switch (trafficClass) {
            case INTERACTIVE -> 2;
            case BULK -> 8;
            case LIVENESS -> 1;
        };
        int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, maxThreadCount);
        String namePrefix = trafficClass.name().toLowerCase(Locale.ROOT) + "-io-";
        this.threads = IntStream.range(0, threadCount)
                .mapToObj(index -> NetworkThread.start(namePrefix + index, options.receiveBudgetBytes() / threadCount))
                .toList();
    }

    /** Returns the first byte of a connection. It precedes TLS, so that the handshake runs on a thread of the traffic class. */
    static byte getTrafficClassCode(Transport.TrafficClass trafficClass) {
        return switch (trafficClass) {
            case INTERACTIVE -> (byte) 0xA1;
            case BULK -> (byte) 0xA2;
            case LIVENESS -> (byte) 0xA3;
        };
    }

    CompletableFuture<byte[]> sendRequest(String address, String method, byte[] request) {
        return connections.computeIfAbsent(address, this::openConnection).sendRequest(method, request);
    }

    /** The hello of each new connection makes the peer switch to it too. Calls in progress finish on the old ones. */
    void renewConnections() {
        for (String address : List.copyOf(connections.keySet())) {
            connections.computeIfPresent(address, (_, previous) -> {
                previous.retireConnection();
                return openConnection(address);
            });
        }
    }

    long getQueuedBytes() {
        return threads.stream().mapToLong(thread -> thread.queuedBytes().get()).sum();
    }

    /** Takes ownership of an accepted socket whose traffic class code has been read. */
    void adoptSocket(SocketChannel socket) throws IOException {
        NetworkThread thread = selectThread();
        var connection = new Connection(
                this, thread, socket.socket().getInetAddress().getHostAddress(), options.livenessTimeout());
        Channel channel = new NioSocketChannel(socket);
        boolean running = connection.runOnEventLoop(() -> {
            registerChannel(thread, channel);
            connection.attachChannel(channel, true);
            startSession(connection, channel, false);
        });
        if (!running) {
            socket.close();
        }
    }

    @Override
    public PeerAdmission getAdmission() {
        return admission;
    }

    @Override
    public Transport.TrafficClass getTrafficClass() {
        return trafficClass;
    }

    /** The newer connection wins, because the peer may have restarted without closing the older one. */
    @Override
    public void addConnection(String address, Connection connection) {
        connections.put(address, connection);
    }

    @Override
    public void removeConnection(String address, Connection connection) {
        connections.remove(address, connection);
    }

    @Override
    public CompletableFuture<byte[]> handleRequest(String method, byte[] request) {
        return dispatcher.dispatchRequest(method, request);
    }

    @Override
    public void close() {
        threads.forEach(NetworkThread::close);
    }

    private Connection openConnection(String address) {
        NetworkThread thread = selectThread();
        var connection = new Connection(this, thread, address, options.livenessTimeout());
        InetSocketAddress unresolved = NettyTransport.parseAddress(address);
        String returnAddress = dispatcher.hasHandler() ? options.address() : "";
        connection.runOnEventLoop(() -> connection.sendFrame(
                Frame.createText(Frame.Type.HELLO, 0, admission.getIdentity(address), returnAddress)));
        resolver.execute(() -> {
            var resolved = new InetSocketAddress(unresolved.getHostString(), unresolved.getPort());
            connection.runOnEventLoop(() -> connectChannel(thread, connection, resolved));
        });
        return connection;
    }

    private void connectChannel(NetworkThread thread, Connection connection, InetSocketAddress address) {
        if (address.isUnresolved()) {
            connection.failConnection("the host name does not resolve", null);
            return;
        }
        try {
            Channel channel = new NioSocketChannel();
            registerChannel(thread, channel);
            connection.attachChannel(channel, false);
            channel.connect(address).addListener(result -> {
                if (result.isSuccess()) {
                    channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {getTrafficClassCode(trafficClass)}));
                    startSession(connection, channel, true);
                } else {
                    connection.failConnection(String.valueOf(result.cause().getMessage()), result.cause());
                }
            });
        } catch (RuntimeException failure) {
            connection.failConnection(failure.toString(), failure);
        }
    }

    private void startSession(Connection connection, Channel channel, boolean client) {
        MutualTls tls = options.tls();
        if (tls != null) {
            channel.pipeline().addFirst(tls.createHandler(channel.alloc(), client));
        }
        connection.startWriting(channel);
    }

    /** TCP keepalive reclaims idle connections to machines that have disappeared. */
    private static void registerChannel(NetworkThread thread, Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0);
        thread.eventLoop().register(channel);
    }

    private NetworkThread selectThread() {
        return threads.get(Math.floorMod(nextThreadIndex.getAndIncrement(), threads.size()));
    }
}
