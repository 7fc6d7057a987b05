package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.gngtree.cluster.system.PemFiles;
import org.gngtree.server.config.ConfigurationDirectory;
import org.gngtree.system.harness.Cli;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;
import org.junit.jupiter.api.Test;

/** Follows the manual's rotation of all certificates under load. */
@FaultTest
class CertificateRotationIT {
    private ProcessCluster cluster;
    private ConfigurationDirectory installed;
    private ConfigurationDirectory staged;

    @Test
    @FullSuiteOnly
    void failsNoQueryAndNeedsNoRestart() throws Exception {
        Scenario.runScenario("certificate_rotation", scenario -> {
            cluster = scenario.getCluster();
            installed = cluster.getInstalledFiles();
            staged = cluster.getRotatedFiles();
            Path formerAuthority =
                    Files.copy(installed.getCaCertificateFile(), staged.path().resolve("former.pem"));

            scenario.requireQueries(List.of(), () -> {
                installAuthorities(installed, 2);
                for (NodeProcess node : cluster.getNodes()) {
                    installFile(staged.getNodeCertificateFile(node.getName()));
                    installFile(staged.getNodeKeyFile(node.getName()));
                }
                awaitReload(staged, 2);
                Cli.DEFAULT.runCommand("init", "--directory", staged.path(), "--end-overlap");
                installAuthorities(staged, 1);
                scenario.awaitWrites();
            });

            assertThat(cluster.createCli()
                            .tryCommand("node", "status", "--ca-certificate", formerAuthority, "--retry-timeout=0")
                            .exitCode())
                    .isOne();
            // The other nodes must accept and present the new certificates on every port.
            NodeProcess leader = cluster.getLeader();
            leader.killProcess();
            scenario.awaitWrites();
            cluster.startNodes(List.of(leader));
        });
    }

    private void installAuthorities(ConfigurationDirectory expectedCredentials, int expectedCount) throws Exception {
        installFile(staged.getCaCertificateFile());
        awaitReload(expectedCredentials, expectedCount);
    }

    private void installFile(Path file) throws Exception {
        Files.copy(file, installed.path().resolve(staged.path().relativize(file)), StandardCopyOption.REPLACE_EXISTING);
    }

    private void awaitReload(ConfigurationDirectory credentials, int authorityCount) throws Exception {
        for (NodeProcess node : cluster.getNodes()) {
            String expectedEnd = "%x; trusted authorities: %d"
                    .formatted(
                            PemFiles.readCertificate(credentials.getNodeCertificateFile(node.getName()))
                                    .getSerialNumber(),
                            authorityCount);
            Waiting.waitUntil(
                    node + " to log " + expectedEnd,
                    () -> node.readLog().stream().anyMatch(line -> line.endsWith(expectedEnd)));
        }
    }
}
