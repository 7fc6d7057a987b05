package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cli.loopback.FreePorts;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.server.config.ConfigurationDirectory;
import tools.jackson.databind.JsonNode;

/** A running loopback cluster with TLS and tokens, of one coordinator and two workers. */
final class SecureCluster {
    private final Path directory;
    private final Launcher launcher;
    private final ConfigurationDirectory files;

    SecureCluster(Path parentDirectory) {
        directory = parentDirectory.resolve("cluster");
        launcher = Launcher.create(parentDirectory);
        files = new ConfigurationDirectory(directory);
    }

    /** Returns the output of {@code cluster start}. */
    JsonNode startNodes() throws IOException, InterruptedException {
        int port = FreePorts.findFreeRange(9);
        CommandResult.runInProcess(
                        "init",
                        "--directory",
                        directory,
                        "--secure",
                        "--coordinator",
                        "127.0.0.1:" + port,
                        "--worker",
                        "127.0.0.1:" + (port + 3),
                        "--worker",
                        "127.0.0.1:" + (port + 6))
                .assertSuccess();
        return launcher.withVariable("GNGTREE_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1")
                .withVariable("GNGTREE_IMPORT_SOURCES", directory.getParent())
                .runCommand("cluster", "start", "--directory", directory, "--json")
                .parseJson();
    }

    void stopNodes() throws IOException, InterruptedException {
        launcher.runCommand("cluster", "stop", "--directory", directory).assertSuccess();
    }

    String readAdminToken() throws IOException {
        return Files.readString(files.getAdminTokenFile()).strip();
    }

    String readQueryToken() throws IOException {
        return Files.readString(files.getQueryTokenFile()).strip();
    }

    Path getCaCertificateFile() {
        return files.getCaCertificateFile();
    }

    GngTreeClient createClient(String endpoint) throws IOException {
        return new GngTreeClient(ClientOptions.create(List.of(endpoint))
                .withCaCertificate(getCaCertificateFile())
                .withToken(readAdminToken()));
    }

    /** Returns a launcher whose commands reach {@code endpoint} as an administrator. */
    Launcher createLauncher(String endpoint) throws IOException {
        return launcher.withVariable("GNGTREE_ENDPOINT", endpoint)
                .withVariable("GNGTREE_CA_CERTIFICATE", getCaCertificateFile())
                .withVariable("GNGTREE_TOKEN", readAdminToken());
    }
}
