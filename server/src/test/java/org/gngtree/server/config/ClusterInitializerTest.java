package org.gngtree.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.cluster.system.PemFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the files of a configuration directory. No test opens a socket or resolves a host name. */
class ClusterInitializerTest {
    @TempDir
    Path directory;

    private static List<NodeAddress> parseAddresses(String... addresses) {
        return Stream.of(addresses).map(NodeAddress::parse).toList();
    }

    private NodeConfiguration replaceNode(String name, String address) throws IOException {
        ClusterInitializer.replaceNode(directory, name, NodeAddress.parse(address));
        return ClusterConfiguration.read(directory).getNode(name);
    }

    private ClusterConfiguration createMultiMachineCluster() throws IOException {
        return ClusterInitializer.createCluster(
                directory, parseAddresses("a.test@east"), parseAddresses("a.test", "192.0.2.1:9000", "[2001:db8::1]"));
    }

    @Test
    void createsLoopbackClusterWithoutCredentials() throws IOException {
        ClusterConfiguration created = ClusterInitializer.createCluster(
                directory, parseAddresses("127.0.0.1:8000"), parseAddresses("127.0.0.1", "127.0.0.1"));

        assertThat(ClusterConfiguration.read(directory)).isEqualTo(created);
        assertThat(created.nodes())
                .map(created::getEndpoint)
                .containsExactly("http://127.0.0.1:8000", "http://127.0.0.1:8003", "http://127.0.0.1:8006");
        assertThat(created.nodes()).map(NodeConfiguration::getBindHost).containsOnly("127.0.0.1");
        assertThat(directory.toFile().list()).containsExactly("cluster.json");
    }

    @Test
    void createsPrivateCredentialsForOtherHosts() throws Exception {
        ClusterConfiguration created = createMultiMachineCluster();

        assertThat(ClusterConfiguration.read(directory)).isEqualTo(created);
        assertThat(created.nodes())
                .map(created::getEndpoint)
                .containsExactly(
                        "https://a.test:7400",
                        "https://a.test:7403",
                        "https://192.0.2.1:9000",
                        "https://[2001:db8::1]:7400");
        assertThat(created.nodes()).map(NodeConfiguration::zone).startsWith("east", "a.test");
        var files = new ConfigurationDirectory(directory);
        String adminToken = Files.readString(files.getAdminTokenFile()).strip();
        assertThat(Files.readString(files.getConfigurationFile()))
                .doesNotContain(adminToken)
                .contains(SecurityConfiguration.hashToken(adminToken));
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.skip(1).toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .endsWith("------");
            }
        }
        assertCertifiesHost("worker-1", "192.0.2.1");
    }

    @Test
    void addsAndReplacesNodesUnderTheSameAuthority() throws Exception {
        ClusterConfiguration created = createMultiMachineCluster();
        String existingKey = Files.readString(new ConfigurationDirectory(directory).getNodeKeyFile("worker-0"));

        ClusterInitializer.addNodes(directory, List.of(), parseAddresses("b.test"));
        ClusterInitializer.replaceNode(directory, "coordinator-0", NodeAddress.parse("c.test:8000@west"));

        ClusterConfiguration changed = ClusterConfiguration.read(directory);
        assertThat(changed.clusterId()).isEqualTo(created.clusterId());
        assertThat(changed.security()).isEqualTo(created.security());
        assertThat(changed.getNode("coordinator-0").getRaftAddress()).isEqualTo("c.test:8002");
        assertThat(new ConfigurationDirectory(directory).getNodeKeyFile("worker-0"))
                .hasContent(existingKey);
        assertCertifiesHost("worker-3", "b.test");
        assertCertifiesHost("coordinator-0", "c.test");
    }

    @Test
    void replacementKeepsAnExplicitZoneAndGetsHigherGeneration() throws IOException {
        ClusterInitializer.createCluster(directory, parseAddresses("a.test@east"), parseAddresses("b.test"));

        NodeConfiguration first = replaceNode("coordinator-0", "c.test");
        NodeConfiguration second = replaceNode("coordinator-0", "d.test@west");

        assertThat(first.zone()).isEqualTo("east");
        assertThat(second.zone()).isEqualTo("west");
        assertThat(replaceNode("worker-0", "e.test").zone()).isEqualTo("e.test");
        assertThat(first.resolveGeneration()).isPositive().isLessThan(second.resolveGeneration());
    }

    @Test
    void omittedDelaysHaveTheirDefaults() throws IOException {
        ClusterConfiguration created = createMultiMachineCluster();
        Path file = directory.resolve("cluster.json");
        Files.write(
                file,
                Files.readAllLines(file).stream()
                        .filter(line -> !line.contains("_seconds"))
                        .toList());

        assertThat(ClusterConfiguration.read(directory))
                .isEqualTo(created.withMaintenance(Duration.ofSeconds(300), Duration.ofSeconds(21_600)));
    }

    @Test
    void refusesDelaysThatTimersCannotCount() throws IOException {
        ClusterConfiguration created = createMultiMachineCluster();
        Duration longest = Duration.ofSeconds(9_000_000_000L);
        Duration tooLong = Duration.ofSeconds(9_999_999_999L);

        assertThat(created.withMaintenance(longest, longest).repairDelaySeconds())
                .isEqualTo(longest.toSeconds());
        assertThatThrownBy(() -> created.withMaintenance(tooLong, longest))
                .hasMessageContaining("repair_delay_seconds (9999999999)");
        assertThatThrownBy(() -> created.withMaintenance(longest, tooLong))
                .hasMessageContaining("scrub_interval_seconds (9999999999)");
    }

    @Test
    void refusesToAddNodesWithoutTheAuthorityKey() throws IOException {
        ClusterConfiguration created = createMultiMachineCluster();
        Files.delete(directory.resolve("ca.key"));

        assertThatThrownBy(() -> ClusterInitializer.addNodes(directory, List.of(), parseAddresses("b.test")))
                .hasMessageContaining("ca.key does not exist");
        assertThat(ClusterConfiguration.read(directory)).isEqualTo(created);
    }

    @Test
    void refusesToIssueCertificatesWithTheKeyOfAnEarlierAuthority() throws IOException {
        ClusterConfiguration created = createMultiMachineCluster();
        var files = new ConfigurationDirectory(directory);
        String earlierKey = Files.readString(files.getCaKeyFile());
        ClusterInitializer.rotateCertificates(directory, /* keepsFormerAuthorities= */ false);
        String nodeKey = Files.readString(files.getNodeKeyFile("worker-0"));
        Files.writeString(files.getCaKeyFile(), earlierKey);

        assertThatThrownBy(() -> ClusterInitializer.addNodes(directory, List.of(), parseAddresses("b.test")))
                .hasMessageContaining("ca.key is not the key of");
        assertThatThrownBy(() -> replaceNode("worker-0", "b.test")).hasMessageContaining("ca.key is not the key of");
        assertThat(ClusterConfiguration.read(directory)).isEqualTo(created);
        assertThat(files.getNodeKeyFile("worker-0")).hasContent(nodeKey);
    }

    @Test
    void rotationRevokesAllCertificatesAndKeepsTheConfiguration() throws Exception {
        ClusterConfiguration created = createMultiMachineCluster();
        var files = new ConfigurationDirectory(directory);
        X509Certificate revoked = files.readCredentials("worker-0").certificate();
        Files.delete(files.getCaKeyFile());

        ClusterInitializer.rotateCertificates(directory, /* keepsFormerAuthorities= */ false);

        assertThat(ClusterConfiguration.read(directory)).isEqualTo(created);
        for (NodeConfiguration node : created.nodes()) {
            files.readCredentials(node.name());
        }
        assertCertifiesHost("worker-0", "a.test");
        assertThatThrownBy(() -> revoked.verify(files.readCredentials("worker-0")
                        .caCertificates()
                        .getFirst()
                        .getPublicKey()))
                .isInstanceOf(SignatureException.class);
    }

    @Test
    void refusesToOverwriteCluster() throws IOException {
        createMultiMachineCluster();
        String authorityKey = Files.readString(directory.resolve("ca.key"));

        assertThatThrownBy(this::createMultiMachineCluster).hasMessageContaining("already contains");
        assertThat(directory.resolve("ca.key")).hasContent(authorityKey);
    }

    @ParameterizedTest
    @CsvSource({
        "a.test:8000, a.test:8002, overlap",
        "localhost:8000, 127.0.0.1:8000, overlap",
        "localhost, a.test, cannot reach loopback host"
    })
    void refusesInconsistentAddresses(String coordinator, String worker, String expectedMessage) {
        assertThatThrownBy(() -> ClusterInitializer.createCluster(
                        directory, parseAddresses(coordinator), parseAddresses(worker)))
                .hasMessageContaining(expectedMessage);
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a.test:", "a.test:65534", "a.test:0", "https://a.test", "0.0.0.0", "a.test@"})
    void refusesMalformedAddress(String address) {
        assertThatThrownBy(() -> NodeAddress.parse(address)).isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "node_1",
                "dns",
                "unix",
                "-a.test",
                "a-.test",
                "a..test",
                "a.test.",
                "a.1test",
                "192.0.2.256",
                "192.0.2",
                "192.0.02.1",
                "1234",
                "[192.0.2.1]",
                "[abc]",
                "[1::2::3]",
                "[::ffff:192.0.2.1]",
                "224.0.0.1",
                "[fe80::1]"
            })
    void refusesHostThatNodesCannotConnectTo(String host) {
        assertThatThrownBy(() -> NodeAddress.parse(host)).hasMessageStartingWith("host ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Node-1", "1a", "1.a.test", "xn--bcher-kva.test", "192.0.2.1", "[2001:DB8::1]"})
    void acceptedHostIsValidInEndpointAndCertificate(String host) throws IOException {
        ClusterConfiguration configuration =
                ClusterInitializer.createCluster(directory, parseAddresses(host), parseAddresses(host));

        assertThat(URI.create(configuration.getEndpoint(configuration.getNode("worker-0")))
                        .getHost())
                .isEqualToIgnoringCase(host);
    }

    @Test
    void givesDistinctPortsToSpellingsOfOneAddress() throws IOException {
        assertThat(ClusterInitializer.createCluster(directory, parseAddresses("localhost"), parseAddresses("127.0.0.1"))
                        .nodes())
                .extracting(NodeConfiguration::port)
                .containsExactly(7400, 7403);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    127.0.0.1            | a.test               | requires the security section
                    "format_version" : 1 | "format_version" : 2 | has format_version 2
                    "port" : 7403        | "port" : true        | field 'nodes[1].port' must be a 32-bit integer
                    "worker-0"           | "../worker-0"        | node name '../worker-0'
                    "worker-0"           | "coordinator-0"      | two nodes are named
                    "zone" : "127.0.0.1",| ' '                  | every node needs
                    "nodes"              | nodes                | malformed JSON at line
                    """)
    void namesTheErrorInAnEditedFile(String original, String replacement, String expectedMessage) throws IOException {
        ClusterInitializer.createCluster(directory, parseAddresses("127.0.0.1"), parseAddresses("127.0.0.1"));
        Path file = directory.resolve("cluster.json");
        Files.writeString(file, Files.readString(file).replace(original, replacement));

        assertThatThrownBy(() -> ClusterConfiguration.read(directory))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll(file.toString(), expectedMessage);
    }

    private void assertCertifiesHost(String nodeName, String host) throws Exception {
        var files = new ConfigurationDirectory(directory);
        X509Certificate certificate = PemFiles.readCertificate(files.getNodeCertificateFile(nodeName));
        certificate.verify(
                PemFiles.readCertificate(files.getCaCertificateFile()).getPublicKey());
        assertThat(certificate.getSubjectAlternativeNames())
                .anyMatch(name -> name.get(1).equals(host));
    }
}
