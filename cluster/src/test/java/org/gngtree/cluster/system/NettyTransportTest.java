package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.gngtree.api.Release;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.cluster.runtime.Transport.TrafficClass;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs transports on loopback sockets. A raw socket stands in for a peer that is paused or misbehaves. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
    private static final String HOST = "127.0.0.1";
    private static final UUID CLUSTER_ID = new UUID(1, 2);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);
    private static final int BUDGET_BYTES = 1 << 20;
    private static final byte[] MESSAGE = {1, 2, 3};
    private static final Transport.Handler ECHO = (_, request) -> CompletableFuture.completedFuture(request);

    private final List<Closeable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws IOException {
        for (Closeable resource : resources) {
            resource.close();
        }
    }

    @Test
    void echoesMessagesOfAllSizesConcurrently() throws IOException {
        Node client = startNode(LONG_TIMEOUT, ECHO);
        Node server = startNode(LONG_TIMEOUT, ECHO);
        Random random = new Random(1);
        List<Integer> sizes = new ArrayList<>(List.of(0, 1, Transport.MAX_MESSAGE_BYTES));
        // These sizes place the next frame's header at and around the end of a write buffer.
        IntStream.range(-50, 20).forEach(offset -> sizes.add(FrameWriter.BUFFER_BYTES + offset));
        IntStream.range(0, 500).forEach(_ -> sizes.add(random.nextInt(1 << random.nextInt(21))));

        List<CompletableFuture<Boolean>> matches = new ArrayList<>();
        for (int size : sizes) {
            byte[] request = new byte[size];
            random.nextBytes(request);
            TrafficClass trafficClass = random.nextBoolean() ? TrafficClass.BULK : TrafficClass.INTERACTIVE;
            var reply = random.nextBoolean()
                    ? client.call(server, trafficClass, request)
                    : server.call(client, trafficClass, request);
            matches.add(reply.thenApply(bytes -> Arrays.equals(bytes, request)));
        }

        assertThat(matches).allMatch(CompletableFuture::join);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void endsAPeerWhoseLevelsTheClusterHasLeft(boolean isConnected) throws IOException {
        Node outdated = startNode(LONG_TIMEOUT, ECHO);
        Node server = startNode(LONG_TIMEOUT, ECHO);
        if (isConnected) {
            outdated.call(server, TrafficClass.BULK, MESSAGE).join();
        }

        server.transport().setActiveLevel(() -> 1000);

        assertThatThrownBy(outdated.call(server, TrafficClass.BULK, MESSAGE)::join)
                .hasCauseInstanceOf(IOException.class);
        assertThat(outdated.transport().getReplacementNotice().getNow(""))
                .contains("but the cluster has feature level 1000");
        assertThat(server.transport().getReplacementNotice()).isNotDone();
    }

    @Test
    void decodesFramesThatArriveByteByByte() throws IOException {
        CompletableFuture<String> received = new CompletableFuture<>();
        Node server = startNode(LONG_TIMEOUT, (method, request) -> {
            received.complete(method + Arrays.toString(request));
            return new CompletableFuture<>();
        });
        DataOutputStream output = connectRawPeer(server);

        writeHeader(output, Frame.Type.REQUEST, "größe", MESSAGE.length);
        for (byte value : MESSAGE) {
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            output.write(value);
        }

        assertThat(received.join()).isEqualTo("größe[1, 2, 3]");
    }

    /** The raw peer sends requests and reads no reply, so the replies pile up until it closes its socket. */
    @Test
    void producesNoBulkReplyWhileTheSendQueuesAreFull() throws IOException {
        Node server = startNode(
                LONG_TIMEOUT, (_, _) -> CompletableFuture.completedFuture(new byte[Transport.MAX_MESSAGE_BYTES]));
        DataOutputStream output = connectRawPeer(server);
        writeHeader(output, Frame.Type.REQUEST, "read", 0);
        while (server.transport().getQueuedBytes(TrafficClass.BULK) < Transport.MAX_MESSAGE_BYTES) {
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }

        try (SystemScheduler scheduler = new SystemScheduler()) {
            Tasks tasks = new Tasks(scheduler);
            Rpc rpc = new Rpc(server.address(), server.transport(), tasks, 1L << 30);
            CompletableFuture<Long> queuedBytes = tasks.forkTask(
                    () -> rpc.produceBulkReply(() -> server.transport().getQueuedBytes(TrafficClass.BULK)));
            assertThat(tasks.awaitDone(queuedBytes, Duration.ofMillis(300))).isFalse();

            output.close();

            assertThat(queuedBytes.join()).isZero();
        }
    }

    @Test
    void callsOwnAddressWithoutCopying() throws IOException {
        Node node = startNode(LONG_TIMEOUT, ECHO);

        assertThat(node.call(node, TrafficClass.BULK, MESSAGE).join()).isSameAs(MESSAGE);
    }

    @Test
    void repliesOverTheConnectionThatThePeerOpened() throws IOException {
        Node server = startNode(LONG_TIMEOUT, ECHO);
        ServerSocket unresponsivePort = openServerSocket();
        // The client announces the address of a socket that never answers, so a new connection cannot reach it.
        String announcedAddress = HOST + ":" + unresponsivePort.getLocalPort();
        Socket socket = new Socket(HOST, server.getPort());
        resources.add(socket);
        DataOutputStream output = writeHello(socket, announcedAddress);
        writeHeader(output, Frame.Type.REQUEST, "", 0);
        byte[] helloHeader = socket.getInputStream().readNBytes(Frame.HEADER_BYTES);
        assertThat(helloHeader[0]).isEqualTo((byte) Frame.Type.HELLO.code);
        socket.getInputStream().skipNBytes(helloHeader[1]);
        assertThat(socket.getInputStream().readNBytes(Frame.HEADER_BYTES)[0]).isEqualTo((byte) Frame.Type.REPLY.code);

        server.transport().sendRequest(announcedAddress, TrafficClass.BULK, "reverse", MESSAGE);

        assertThat(socket.getInputStream().read()).isEqualTo(Frame.Type.REQUEST.code);
    }

    @Test
    void failsCallsOfStoppedPeerAndReconnectsAfterItsRestart() throws IOException {
        Node client = startNode(LONG_TIMEOUT, ECHO);
        CompletableFuture<Void> received = new CompletableFuture<>();
        Node server = startNode(LONG_TIMEOUT, (_, _) -> {
            received.complete(null);
            return new CompletableFuture<>();
        });
        CompletableFuture<byte[]> pendingReply = client.call(server, TrafficClass.INTERACTIVE, MESSAGE);
        received.join();

        server.transport().close();

        assertFails(pendingReply, server.address());
        assertFails(client.call(server, TrafficClass.INTERACTIVE, MESSAGE), "refused");
        startNode(CLUSTER_ID, server.address(), LONG_TIMEOUT, ECHO);
        assertThat(client.call(server, TrafficClass.INTERACTIVE, MESSAGE).join())
                .isEqualTo(MESSAGE);
    }

    @Test
    void failsCallsToUnresponsivePeer() throws IOException {
        Node client = startNode(SHORT_TIMEOUT, ECHO);
        String address = HOST + ":" + openServerSocket().getLocalPort();

        var smallCall = client.transport().sendRequest(address, TrafficClass.INTERACTIVE, "echo", MESSAGE);
        var blockedCall = client.transport().sendRequest(address, TrafficClass.BULK, "echo", new byte[32 << 20]);

        assertFails(smallCall, "no byte received for 1000 ms");
        assertFails(blockedCall, "no byte received for 1000 ms");
    }

    @Test
    void waitsForResponsivePeerBeyondTheTimeout() throws IOException {
        Node client = startNode(SHORT_TIMEOUT, ECHO);
        Node server = startNode(SHORT_TIMEOUT, (_, request) -> replyAfter(SHORT_TIMEOUT.multipliedBy(3), request));

        assertThat(client.call(server, TrafficClass.BULK, MESSAGE).join()).isEqualTo(MESSAGE);
    }

    /** The handler of the client blocks the event loop of the connection, which is what a paused process observes. */
    @Test
    void doesNotCountLocalPauseAsSilence() throws IOException {
        Node client = startNode(SHORT_TIMEOUT, (_, request) -> {
            replyAfter(SHORT_TIMEOUT.multipliedBy(3), request).join();
            return CompletableFuture.completedFuture(request);
        });
        CompletableFuture<Void> received = new CompletableFuture<>();
        CompletableFuture<byte[]> serverReply = new CompletableFuture<>();
        Node server = startNode(LONG_TIMEOUT, (_, _) -> {
            received.complete(null);
            return serverReply;
        });
        CompletableFuture<byte[]> pendingReply = client.call(server, TrafficClass.BULK, MESSAGE);
        received.join();

        serverReply.complete(server.call(client, TrafficClass.BULK, MESSAGE).join());

        assertThat(pendingReply.join()).isEqualTo(MESSAGE);
    }

    @ParameterizedTest
    @CsvSource({"INTERACTIVE, BULK", "LIVENESS, INTERACTIVE"})
    void servesOneTrafficClassWhileAnotherIsBlocked(TrafficClass servedClass, TrafficClass blockedClass)
            throws IOException {
        CompletableFuture<Void> blocked = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        Node client = startNode(LONG_TIMEOUT, ECHO);
        Node server = startNode(LONG_TIMEOUT, (_, request) -> {
            if (request.length == 0) {
                blocked.complete(null);
                released.join();
            }
            return CompletableFuture.completedFuture(request);
        });
        client.call(server, blockedClass, new byte[0]);
        blocked.join();

        assertThat(client.call(server, servedClass, MESSAGE).join()).isEqualTo(MESSAGE);
        released.complete(null);
    }

    /** Stalled senders occupy the receive budget of every thread until the liveness check closes their connections. */
    @Test
    void reclaimsReceiveBudgetFromStalledSenders() throws IOException {
        Node client = startNode(SHORT_TIMEOUT, ECHO);
        Node server = startNode(SHORT_TIMEOUT, ECHO);
        for (int index = 0; index < 8; index++) {
            writeHeader(connectRawPeer(server), Frame.Type.REQUEST, "echo", BUDGET_BYTES);
        }

        assertThat(client.call(server, TrafficClass.BULK, new byte[8 << 20]).join())
                .hasSize(8 << 20);
    }

    @Test
    void dropsUnsentRequestOfAbandonedCall() throws Exception {
        List<String> methods = new CopyOnWriteArrayList<>();
        Node client = startNode(LONG_TIMEOUT, ECHO);
        String address = findFreeAddress();
        var server = new NettyTransport(
                new TransportOptions(CLUSTER_ID, address, HOST, Map.of(), null, LONG_TIMEOUT, BUDGET_BYTES));
        resources.add(server);
        // The server does not read yet, so the first request fills the socket buffers.
        client.transport().sendRequest(address, TrafficClass.BULK, "first", new byte[Transport.MAX_MESSAGE_BYTES]);
        client.transport()
                .sendRequest(address, TrafficClass.BULK, "abandoned", MESSAGE)
                .cancel(false);
        var lastReply = client.transport().sendRequest(address, TrafficClass.BULK, "last", MESSAGE);

        server.startListening((method, _) -> {
            methods.add(method);
            return CompletableFuture.completedFuture(MESSAGE);
        });

        lastReply.join();
        assertThat(methods).containsExactly("first", "last");
    }

    @Test
    void bothSidesLearnTheReleaseOfTheOther() throws IOException {
        Node client = startNode(LONG_TIMEOUT, ECHO);
        Node server = startNode(LONG_TIMEOUT, ECHO);
        assertThat(client.transport.findRelease(server.address)).isEmpty();

        client.call(server, TrafficClass.INTERACTIVE, MESSAGE).join();

        assertThat(client.transport.findRelease(server.address)).contains(Release.NUMBER);
        assertThat(server.transport.findRelease(client.address)).contains(Release.NUMBER);
    }

    @Test
    void waitsBeforeItReconnectsAfterARefusal() throws Exception {
        Node client = startNode(LONG_TIMEOUT, ECHO);
        Node foreignServer = startNode(new UUID(3, 4), findFreeAddress(), LONG_TIMEOUT, ECHO);
        long startNanoTime = System.nanoTime();
        assertFails(client.call(foreignServer, TrafficClass.INTERACTIVE, MESSAGE), "belongs to cluster");
        foreignServer.transport.close();
        Node server = startNode(CLUSTER_ID, foreignServer.address, LONG_TIMEOUT, ECHO);

        while (client.call(server, TrafficClass.INTERACTIVE, MESSAGE)
                .handle((_, error) -> error != null)
                .join()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanoTime)).isLessThan(Duration.ofMinutes(1));
            Thread.sleep(50);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanoTime)).isGreaterThan(Duration.ofSeconds(5));
    }

    @Test
    void refusesNodeOfAnotherCluster() throws IOException {
        Node foreignClient = startNode(new UUID(3, 4), findFreeAddress(), LONG_TIMEOUT, ECHO);
        AtomicInteger requestCount = new AtomicInteger();
        Node server = startNode(LONG_TIMEOUT, (_, request) -> {
            requestCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });

        assertFails(foreignClient.call(server, TrafficClass.INTERACTIVE, MESSAGE), "cluster " + CLUSTER_ID);
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void closesConnectionWithOversizedFrame() throws IOException {
        Node server = startNode(LONG_TIMEOUT, ECHO);
        Socket socket = new Socket(HOST, server.getPort());
        resources.add(socket);

        writeHeader(writeHello(socket, ""), Frame.Type.REQUEST, "", Transport.MAX_MESSAGE_BYTES + 1);

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void failsOnlyTheCallWhoseHandlerIsDefective() throws IOException {
        Node client = startNode(LONG_TIMEOUT, ECHO);
        Node server = startNode(LONG_TIMEOUT, (_, request) -> switch (request.length) {
            case 0 -> throw new IllegalStateException("planted defect");
            case 1 -> CompletableFuture.completedFuture(new byte[Transport.MAX_MESSAGE_BYTES + 1]);
            default -> CompletableFuture.completedFuture(request);
        });

        assertFails(client.call(server, TrafficClass.BULK, new byte[0]), "planted defect");
        assertFails(client.call(server, TrafficClass.BULK, new byte[1]), "the limit is");
        assertThat(client.call(server, TrafficClass.BULK, MESSAGE).join()).isEqualTo(MESSAGE);
    }

    private static void assertFails(CompletableFuture<byte[]> reply, String expectedMessage) {
        assertThatThrownBy(reply::join).cause().isInstanceOf(IOException.class).hasMessageContaining(expectedMessage);
    }

    private static CompletableFuture<byte[]> replyAfter(Duration delay, byte[] reply) {
        return new CompletableFuture<byte[]>().completeOnTimeout(reply, delay.toMillis(), TimeUnit.MILLISECONDS);
    }

    private DataOutputStream connectRawPeer(Node server) throws IOException {
        Socket socket = new Socket(HOST, server.getPort());
        resources.add(socket);
        return writeHello(socket, "");
    }

    private static DataOutputStream writeHello(Socket socket, String returnAddress) throws IOException {
        socket.setTcpNoDelay(true);
        var output = new DataOutputStream(socket.getOutputStream());
        output.write(ConnectionPool.getTrafficClassCode(TrafficClass.BULK));
        writeHeader(
                output,
                Frame.Type.HELLO,
                "release %s, cluster %s, levels 1-1".formatted(Release.NUMBER, CLUSTER_ID),
                returnAddress.length());
        output.writeBytes(returnAddress);
        return output;
    }

    private static void writeHeader(DataOutputStream output, Frame.Type type, String name, int payloadLength)
            throws IOException {
        byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
        ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES + nameBytes.length)
                .put((byte) type.code)
                .put((byte) nameBytes.length)
                .putInt(payloadLength)
                .putLong(0)
                .put(nameBytes);
        for (byte value : header.array()) {
            output.write(value);
        }
    }

    private ServerSocket openServerSocket() throws IOException {
        var socket = new ServerSocket(0, 50, InetAddress.ofLiteral(HOST));
        resources.add(socket);
        return socket;
    }

    private String findFreeAddress() throws IOException {
        try (ServerSocket socket = openServerSocket()) {
            return HOST + ":" + socket.getLocalPort();
        }
    }

    private Node startNode(Duration livenessTimeout, Transport.Handler handler) throws IOException {
        return startNode(CLUSTER_ID, findFreeAddress(), livenessTimeout, handler);
    }

    private Node startNode(UUID clusterId, String address, Duration livenessTimeout, Transport.Handler handler)
            throws IOException {
        var transport = new NettyTransport(
                new TransportOptions(clusterId, address, HOST, Map.of(), null, livenessTimeout, BUDGET_BYTES));
        resources.add(transport);
        transport.startListening(handler);
        return new Node(address, transport);
    }

    private record Node(String address, NettyTransport transport) {
        int getPort() {
            return NettyTransport.parseAddress(address).getPort();
        }

        CompletableFuture<byte[]> call(Node target, TrafficClass trafficClass, byte[] request) {
            return transport.sendRequest(target.address, trafficClass, "echo", request);
        }
    }
}
