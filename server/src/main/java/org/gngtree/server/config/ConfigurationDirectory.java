package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.Path;
import org.gngtree.cluster.system.NodeCredentials;

/** The file names of a configuration directory. A node reads only the configuration, the CA certificate and its own two files. */
public record ConfigurationDirectory(Path path) {

    public Path getConfigurationFile() {
        return path.resolve("cluster.json");
    }

    public Path getCaCertificateFile() {
        return path.resolve("ca.pem");
    }

    public Path getCaKeyFile() {
        return path.resolve("ca.key");
    }

    public Path getAdminTokenFile() {
        return path.resolve("admin.token");
    }

    public Path getQueryTokenFile() {
        return path.resolve("query.token");
    }

    public Path getNodeCertificateFile(String nodeName) {
        return path.resolve("credentials", nodeName + ".pem");
    }

    public Path getNodeKeyFile(String nodeName) {
        return path.resolve("credentials", nodeName + ".key");
    }

    public NodeCredentials readCredentials(String nodeName) throws IOException {
        return NodeCredentials.read(getCaCertificateFile(), getNodeCertificateFile(nodeName), getNodeKeyFile(nodeName));
    }
}
