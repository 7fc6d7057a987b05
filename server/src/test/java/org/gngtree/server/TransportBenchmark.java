package org.gngtree.server;

import io.netty.handler.ssl.SslProvider;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.cluster.system.NettyTransport;
import org.gngtree.cluster.system.TransportOptions;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;

/**
 * Measures the CPU cost of connections and of bulk transfers between two processes on loopback. journal/transport.md
 * has the command and the results.
 *
 * <p>Arguments: {@code init DIRECTORY PORT}, or {@code receiver|sender DIRECTORY plain|jdk|openssl CONNECTION_COUNT}.
 */
final class TransportBenchmark {
    private static final int MESSAGE_BYTES = 1_000_000;
    private static final int MESSAGES_PER_GB = 1000;
    private static final int GB_COUNT = 8;
    private static final int HANDSHAKE_COUNT = 500;
    private static final int HANDSHAKE_ROUND_COUNT = 4;

    private final Transport transport;
    private final String receiverAddress;

    private TransportBenchmark(Transport transport, String receiverAddress) {
        this.transport = transport;
        this.receiverAddress = receiverAddress;
    }

    static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        if (arguments[0].equals("init")) {
            ClusterInitializer.createSecureCluster(
                    directory,
                    List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST + ":" + arguments[2])),
                    List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST)));
            return;
        }
        boolean receiver = arguments[0].equals("receiver");
        var configuration = ClusterConfiguration.read(directory);
        var node = configuration.getNode(receiver ? "worker-0" : "coordinator-0");
        MutualTls tls = arguments[2].equals("plain")
                ? null
                : new MutualTls(
                        new ConfigurationDirectory(directory).readCredentials(node.name()),
                        SslProvider.valueOf(arguments[2].toUpperCase(Locale.ROOT)));
        try (var transport = new NettyTransport(TransportOptions.createDefault(
                configuration.clusterId(), node.getTransportAddress(), node.host(), Map.of(), tls))) {
            if (receiver) {
                receiveUntilStopped(transport);
            } else {
                new TransportBenchmark(
                                transport, configuration.getNode("worker-0").getTransportAddress())
                        .runMeasurements(Integer.parseInt(arguments[3]));
            }
        }
    }

    private static void receiveUntilStopped(Transport transport) {
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        transport.startListening((method, _) -> {
            if (method.equals("stop")) {
                stopped.complete(null);
            }
            long cpuNanos = method.equals("cpu") ? getCpuNanos() : 0;
            return CompletableFuture.completedFuture(
                    ByteBuffer.allocate(Long.BYTES).putLong(cpuNanos).array());
        });
        stopped.join();
    }

    private void runMeasurements(int connectionCount) {
        long startNanos = System.nanoTime();
        getReceiverCpuNanos();
        System.out.printf("first connection: %.0f ms%n", (System.nanoTime() - startNanos) / 1e6);
        for (int round = 0; round < HANDSHAKE_ROUND_COUNT; round++) {
            int firstIndex = round * HANDSHAKE_COUNT;
            measureCpu(
                    "CPU ms/connection",
                    1e6 * HANDSHAKE_COUNT,
                    () -> sendMessages(HANDSHAKE_COUNT, 32, index -> firstIndex + index, new byte[0]));
        }
        byte[] message = new byte[MESSAGE_BYTES];
        for (int round = 0; round < GB_COUNT; round++) {
            measureCpu(
                    "CPU s/GB",
                    1e9,
                    () -> sendMessages(MESSAGES_PER_GB, connectionCount, index -> index % connectionCount, message));
        }
        transport
                .sendRequest(receiverAddress, Transport.TrafficClass.INTERACTIVE, "stop", new byte[0])
                .exceptionally(_ -> null)
                .join();
    }

    private void sendMessages(int messageCount, int concurrency, IntUnaryOperator connectionIndex, byte[] message) {
        Deque<CompletableFuture<byte[]>> replies = new ArrayDeque<>();
        for (int index = 0; index < messageCount; index++) {
            if (replies.size() == concurrency) {
                replies.remove().join();
            }
            // Leading zeros in the port make distinct addresses, and so distinct connections, for the one receiver.
            String address = receiverAddress.replace(":", ":" + "0".repeat(connectionIndex.applyAsInt(index)));
            replies.add(transport.sendRequest(address, Transport.TrafficClass.BULK, "data", message));
        }
        replies.forEach(CompletableFuture::join);
    }

    private void measureCpu(String label, double nanosPerUnit, Runnable workload) {
        long receiverStartNanos = getReceiverCpuNanos();
        long senderStartNanos = getCpuNanos();
        workload.run();
        System.out.printf(
                "%s: sender %.2f, receiver %.2f%n",
                label,
                (getCpuNanos() - senderStartNanos) / nanosPerUnit,
                (getReceiverCpuNanos() - receiverStartNanos) / nanosPerUnit);
    }

    private long getReceiverCpuNanos() {
        return ByteBuffer.wrap(transport
                        .sendRequest(receiverAddress, Transport.TrafficClass.INTERACTIVE, "cpu", new byte[0])
                        .join())
                .getLong();
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
