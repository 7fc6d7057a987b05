package org.gngtree.cluster.system;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** The TLS identity of a node, and the certificate authority of its cluster. */
public record NodeCredentials(X509Certificate caCertificate, X509Certificate certificate, PrivateKey privateKey) {

    /** Reads PEM files and checks that the authority issued the certificate. */
    public static NodeCredentials read(Path caCertificateFile, Path certificateFile, Path privateKeyFile)
            throws IOException {
        var credentials = new NodeCredentials(
                PemFiles.readCertificate(caCertificateFile),
                PemFiles.readCertificate(certificateFile),
                PemFiles.readPrivateKey(privateKeyFile));
        try {
            credentials.certificate.verify(credentials.caCertificate.getPublicKey());
        } catch (GeneralSecurityException exception) {
            throw new IOException(
                    "%s was not issued by the authority in %s".formatted(certificateFile, caCertificateFile),
                    exception);
        }
        return credentials;
    }
}
