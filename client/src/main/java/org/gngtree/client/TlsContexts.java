package org.gngtree.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Creates the TLS context of a client. */
final class TlsContexts {
    private TlsContexts() {}

    /** Returns a context that trusts only the certificates in a PEM file. */
    static SSLContext createTrusting(Path caCertificate) {
        try (InputStream input = Files.newInputStream(caCertificate)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            if (trustStore.size() == 0) {
                throw new IllegalArgumentException("the CA certificate file " + caCertificate + " is empty");
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (GeneralSecurityException exception) {
            throw new IllegalArgumentException(
                    caCertificate + " is not a PEM certificate: " + exception.getMessage(), exception);
        }
    }
}
