package org.gngtree.server;

import java.io.IOException;
import java.time.Duration;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.cluster.system.NodeCredentials;
import org.gngtree.cluster.system.PemFiles;
import org.gngtree.cluster.system.ReplacedKeys.Owner;
import org.gngtree.server.config.ConfigurationDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes of {@code ca.pem} and of the node's own credentials to a running node. See journal/certificate-reload.md. */
final class CredentialReloader {
    static final Duration INTERVAL = Duration.ofSeconds(2);

    private static final Logger LOGGER = LoggerFactory.getLogger(CredentialReloader.class);

    private final ConfigurationDirectory files;
    private final String nodeName;
    private final MutualTls tls;
    private final Runnable connectionRenewal;
    private String loggedProblem = "";

    /** {@code connectionRenewal} runs after each change. */
    CredentialReloader(ConfigurationDirectory files, String nodeName, MutualTls tls, Runnable connectionRenewal) {
        this.files = files;
        this.nodeName = nodeName;
        this.tls = tls;
        this.connectionRenewal = connectionRenewal;
    }

    /** Keeps the present credentials while the files do not belong together, as in the middle of a copy. */
    void reloadCredentials() {
        try {
            NodeCredentials current = tls.getKeyManager().getCredentials();
            if (!hasSameCertificates(current)) {
                applyCredentials(current, files.readCredentials(nodeName));
            }
            loggedProblem = "";
        } catch (IOException exception) {
            String problem = String.valueOf(exception.getMessage());
            if (!problem.equals(loggedProblem)) {
                loggedProblem = problem;
                LOGGER.warn("{} keeps its present credentials, because {}", nodeName, problem);
            }
        }
    }

    /** Avoids the signature checks of a full read, which take milliseconds. */
    private boolean hasSameCertificates(NodeCredentials current) throws IOException {
        return current.caCertificates().equals(PemFiles.readCertificates(files.getCaCertificateFile()))
                && current.certificate().equals(PemFiles.readCertificate(files.getNodeCertificateFile(nodeName)));
    }

    private void applyCredentials(NodeCredentials current, NodeCredentials loaded) throws IOException {
        // With the certificate of its replacement, a replaced process would escape the revocation of its key.
        if (!Owner.fromCertificate(loaded.certificate()).equals(Owner.fromCertificate(current.certificate()))) {
            throw new IOException(
                    files.getNodeCertificateFile(nodeName) + " has another name or generation, which takes a restart");
        }
        tls.setCredentials(loaded);
        connectionRenewal.run();
        LOGGER.info(
                "{} has loaded the certificate with serial number {}; trusted authorities: {}",
                nodeName,
                loaded.certificate().getSerialNumber().toString(16),
                loaded.caCertificates().size());
    }
}
