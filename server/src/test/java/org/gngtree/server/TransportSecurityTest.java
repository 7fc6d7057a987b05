package org.gngtree.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.runtime.Transport;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.cluster.system.NettyTransport;
import org.gngtree.cluster.system.NodeCredentials;
import org.gngtree.cluster.system.TransportOptions;
import org.gngtree.server.config.ClusterConfiguration;
import org.gngtree.server.config.ClusterInitializer;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.server.config.NodeAddress;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs transports with generated credentials. All use one cluster id, so that only TLS can refuse a peer. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportSecurityTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @TempDir
    Path directory;

    private final List<NettyTransport> transports = new ArrayList<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private NodeCredentials own;
    private NodeCredentials foreign;

    @BeforeEach
    void createCredentials() throws IOException {
        own = createCluster(directory.resolve("own"));
        foreign = createCluster(directory.resolve("foreign"));
    }

    @AfterEach
    void closeTransports() throws IOException {
        for (NettyTransport transport : transports) {
            transport.close();
        }
    }

    /** The small receive budget makes the receiver suspend and resume TLS connections. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exchangesMessagesBetweenManyNodes(boolean jdkServer) throws IOException {
        String serverAddress = startNode(createTls(own, jdkServer));
        byte[] request = new byte[3_000_001];
        new Random(1).nextBytes(request);

        List<CompletableFuture<byte[]>> replies = new ArrayList<>();
        for (int index = 0; index < 10; index++) {
            startNode(createTls(own, index % 2 == 0));
            replies.add(callFromLastNode(serverAddress, request));
            replies.add(callFromLastNode(serverAddress, request));
        }

        assertThat(replies).allMatch(reply -> Arrays.equals(reply.join(), request));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesClientWithForeignCertificate(boolean jdk) throws IOException {
        assertRefused(createTls(own, jdk), createTls(createImpostor(), jdk));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesServerWithForeignCertificate(boolean jdk) throws IOException {
        assertRefused(createTls(createImpostor(), jdk), createTls(own, jdk));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesKeyOfReplacedNode(boolean jdk) throws IOException {
        MutualTls coordinatorTls = createTls(readCredentials("coordinator-0"), jdk);
        replaceWorker(coordinatorTls);

        assertRefused(createTls(own, jdk), coordinatorTls);
        assertRefused(coordinatorTls, createTls(own, jdk));

        assertThat(transports.getLast().getReplacementNotice().join()).startsWith("worker-0 has been replaced");
        String address = startNode(coordinatorTls);
        startNode(createTls(readCredentials("worker-0"), jdk));
        assertThat(callFromLastNode(address, new byte[1]).join()).hasSize(1);
    }

    @Test
    void refusesReplacedKeyOnEstablishedConnection() throws IOException {
        MutualTls coordinatorTls = MutualTls.create(readCredentials("coordinator-0"));
        String address = startNode(coordinatorTls);
        startNode(MutualTls.create(own));
        callFromLastNode(address, new byte[1]).join();

        replaceWorker(coordinatorTls);

        assertThatThrownBy(callFromLastNode(address, new byte[1])::join).hasMessageContaining("has been replaced");
        assertThat(requestCount).hasValue(1);
    }

    /** The worker started while coordinator-0 had the receiver's address. The receiver knows a replacement of that worker. */
    @ParameterizedTest(name = "the receiver belongs to a restored copy: {0}")
    @ValueSource(booleans = {false, true})
    void onlyTheConfiguredNodeEndsACallerAsReplaced(boolean isCopy) throws IOException {
        MutualTls receiverTls = MutualTls.create(readCredentials("coordinator-0"));
        replaceWorker(receiverTls);
        String receiver = findFreeAddress();
        startNode(TransportOptions.createDefault(
                        CLUSTER_ID, receiver, NodeAddress.LOOPBACK_HOST, Map.of(receiver, "coordinator-0"), receiverTls)
                .withGenerations(Map.of("coordinator-0", isCopy ? 1L : 0L)));
        transports.getLast().setRegistrationCheck((_, _) -> true);
        String caller = findFreeAddress();
        startNode(TransportOptions.createDefault(
                CLUSTER_ID,
                caller,
                NodeAddress.LOOPBACK_HOST,
                Map.of(receiver, "coordinator-0", caller, "worker-0"),
                MutualTls.create(own)));

        assertThatThrownBy(callFromLastNode(receiver, new byte[1])::join)
                .hasMessageContaining(isCopy ? "restored copy" : "has been replaced");

        assertThat(transports.getLast().getReplacementNotice().isDone()).isEqualTo(!isCopy);
        assertThat(requestCount).hasValue(0);
    }

    @Test
    void refusesKeyOfRemovedNode() throws IOException {
        Path path = directory.resolve("own");
        ClusterConfiguration remaining = ClusterConfiguration.read(path);
        ClusterInitializer.addNodes(path, List.of(), List.of(NodeAddress.parse("127.0.0.1:9000")));
        MutualTls coordinatorTls = MutualTls.create(readCredentials("coordinator-0"));
        recordGenerations(remaining, coordinatorTls);
        recordRemoval(coordinatorTls, "worker-1", /* isReadmitted= */ false);

        assertRefused(coordinatorTls, MutualTls.create(readCredentials("worker-1")));
        assertRefused(MutualTls.create(readCredentials("worker-1")), coordinatorTls);
    }

    @ParameterizedTest
    @CsvSource({"true, false, true", "false, false, false", "true, true, false"})
    void refusesRemovedKeyOnEstablishedConnectionUntilItsReadmission(
            boolean isReceiverCurrent, boolean isCallerCurrent, boolean endsCaller) throws IOException {
        MutualTls receiverTls = MutualTls.create(readCredentials("coordinator-0"));
        MutualTls callerTls = MutualTls.create(own);
        receiverTls.getReplacedKeys().setCurrencyCheck(() -> isReceiverCurrent);
        callerTls.getReplacedKeys().setCurrencyCheck(() -> isCallerCurrent);
        String address = startNode(receiverTls);
        startNode(callerTls);
        callFromLastNode(address, new byte[1]).join();

        recordRemoval(receiverTls, "worker-0", /* isReadmitted= */ false);
        assertThatThrownBy(callFromLastNode(address, new byte[1])::join).hasMessageContaining("has been removed");
        assertThat(requestCount).hasValue(1);
        assertThat(transports.getLast().getReplacementNotice().isDone()).isEqualTo(endsCaller);

        recordRemoval(receiverTls, "worker-0", /* isReadmitted= */ true);
        startNode(callerTls);
        assertThat(callFromLastNode(address, new byte[1]).join()).hasSize(1);
    }

    @Test
    void acceptsReplacementOfRemovedNode() throws IOException {
        MutualTls coordinatorTls = MutualTls.create(readCredentials("coordinator-0"));
        recordRemoval(coordinatorTls, "worker-0", /* isReadmitted= */ false);
        replaceWorker(coordinatorTls);
        String address = startNode(coordinatorTls);
        startNode(MutualTls.create(readCredentials("worker-0")));

        assertThat(callFromLastNode(address, new byte[1]).join()).hasSize(1);
    }

    /** A release before 0.5.0 has removed the worker. The coordinator restarts with a replacement that never runs. */
    @Test
    void refusesKeyOfRemovedWorkerAfterItsReplacementInTheConfiguration() throws IOException {
        Path path = directory.resolve("own");
        NodeAddress address = NodeAddress.parse("127.0.0.1:9000");
        ClusterInitializer.addNodes(path, List.of(), List.of(address));
        MutualTls removedTls = MutualTls.create(readCredentials("worker-1"));
        ClusterInitializer.replaceNode(path, "worker-1", address);
        MutualTls coordinatorTls = MutualTls.create(readCredentials("coordinator-0"));
        recordGenerations(ClusterConfiguration.read(path), coordinatorTls);

        assertRefused(coordinatorTls, removedTls);
    }

    @Test
    void refusesUnencryptedPeers() throws IOException {
        assertRefused(MutualTls.create(own), null);
        assertRefused(null, MutualTls.create(own));
    }

    @Test
    void refusesToLoadCertificateOfAnotherAuthority() {
        var files = new ConfigurationDirectory(directory.resolve("own"));

        assertThatThrownBy(() -> NodeCredentials.read(
                        directory.resolve("foreign/ca.pem"),
                        files.getNodeCertificateFile("worker-0"),
                        files.getNodeKeyFile("worker-0")))
                .hasMessageContaining("was not issued by");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesFormerAuthorityOnEstablishedConnectionOnlyAfterTheOverlap(boolean isCallerRotated) throws IOException {
        MutualTls receiverTls = MutualTls.create(readCredentials("coordinator-0"));
        MutualTls callerTls = MutualTls.create(own);
        String address = startNode(receiverTls);
        startNode(callerTls);
        callFromLastNode(address, new byte[1]).join();
        MutualTls rotatedTls = isCallerRotated ? callerTls : receiverTls;
        String rotatedName = isCallerRotated ? "worker-0" : "coordinator-0";

        ClusterInitializer.rotateCertificates(directory.resolve("own"), /* keepsFormerAuthorities= */ true);
        rotatedTls.setCredentials(readCredentials(rotatedName));
        callFromLastNode(address, new byte[1]).join();
        ClusterInitializer.removeFormerAuthorities(directory.resolve("own"));
        rotatedTls.setCredentials(readCredentials(rotatedName));

        assertThatThrownBy(callFromLastNode(address, new byte[1])::join).hasCauseInstanceOf(IOException.class);
        assertThat(requestCount).hasValue(2);
    }

    @Test
    void reloadKeepsCredentialsBesideAForeignKeyOrAnotherGeneration() throws IOException {
        var files = new ConfigurationDirectory(directory.resolve("own"));
        MutualTls tls = MutualTls.create(own);
        AtomicInteger renewalCount = new AtomicInteger();
        var reloader = new CredentialReloader(files, "worker-0", tls, renewalCount::incrementAndGet);
        byte[] formerKey = Files.readAllBytes(files.getNodeKeyFile("worker-0"));
        ClusterInitializer.rotateCertificates(files.path(), /* keepsFormerAuthorities= */ false);
        byte[] newKey = Files.readAllBytes(files.getNodeKeyFile("worker-0"));
        NodeCredentials rotated = readCredentials("worker-0");

        Files.write(files.getNodeKeyFile("worker-0"), formerKey);
        reloader.reloadCredentials();
        assertThat(tls.getKeyManager().getCredentials()).isEqualTo(own);

        Files.write(files.getNodeKeyFile("worker-0"), newKey);
        reloader.reloadCredentials();
        reloader.reloadCredentials();
        ClusterInitializer.replaceNode(files.path(), "worker-0", NodeAddress.parse("127.0.0.1:9000"));
        reloader.reloadCredentials();

        assertThat(tls.getKeyManager().getCredentials()).isEqualTo(rotated);
        assertThat(renewalCount).hasValue(1);
    }

    /** The impostor trusts the cluster's authority, so that the refusal must come from the other side. */
    private NodeCredentials createImpostor() {
        return new NodeCredentials(own.caCertificates(), foreign.certificate(), foreign.privateKey());
    }

    private NodeCredentials readCredentials(String name) throws IOException {
        return new ConfigurationDirectory(directory.resolve("own")).readCredentials(name);
    }

    private void replaceWorker(MutualTls informedTls) throws IOException {
        recordGenerations(
                ClusterInitializer.replaceNode(
                        directory.resolve("own"), "worker-0", NodeAddress.parse("127.0.0.1:9000")),
                informedTls);
    }

    private void recordRemoval(MutualTls tls, String name, boolean isReadmitted) throws IOException {
        long generation = ClusterConfiguration.read(directory.resolve("own"))
                .getNode(name)
                .resolveGeneration();
        tls.getReplacedKeys()
                .setRevocations(Revocations.NONE.withRemoval(
                        1, name, new Revocations.Removal(NodeRole.WORKER, generation, isReadmitted)));
    }

    private static void recordGenerations(ClusterConfiguration configuration, MutualTls tls) {
        configuration
                .nodes()
                .forEach(node -> tls.getReplacedKeys().recordGeneration(node.name(), node.resolveGeneration()));
    }

    private void assertRefused(@Nullable MutualTls serverTls, @Nullable MutualTls clientTls) throws IOException {
        String serverAddress = startNode(serverTls);
        startNode(clientTls);

        assertThatThrownBy(callFromLastNode(serverAddress, new byte[1])::join).hasCauseInstanceOf(IOException.class);
        assertThat(requestCount).hasValue(0);
    }

    private CompletableFuture<byte[]> callFromLastNode(String address, byte[] request) {
        return transports.getLast().sendRequest(address, Transport.TrafficClass.BULK, "echo", request);
    }

    private static MutualTls createTls(NodeCredentials credentials, boolean jdk) throws IOException {
        return jdk ? new MutualTls(credentials, SslProvider.JDK) : MutualTls.create(credentials);
    }

    private static NodeCredentials createCluster(Path path) throws IOException {
        List<NodeAddress> addresses = List.of(NodeAddress.parse(NodeAddress.LOOPBACK_HOST));
        ClusterInitializer.createSecureCluster(path, addresses, addresses);
        return new ConfigurationDirectory(path).readCredentials("worker-0");
    }

    private static String findFreeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(NodeAddress.LOOPBACK_HOST))) {
            return NodeAddress.LOOPBACK_HOST + ":" + socket.getLocalPort();
        }
    }

    private String startNode(@Nullable MutualTls tls) throws IOException {
        return startNode(new TransportOptions(
                CLUSTER_ID, findFreeAddress(), NodeAddress.LOOPBACK_HOST, Map.of(), tls, Duration.ofSeconds(30), 1));
    }

    private String startNode(TransportOptions options) throws IOException {
        var transport = new NettyTransport(options);
        transports.add(transport);
        transport.startListening((_, request) -> {
            requestCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        return options.address();
    }
}
