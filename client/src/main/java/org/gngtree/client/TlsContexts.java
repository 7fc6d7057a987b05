package org.gngtree.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;

/** Creates the TLS context of a client. */
final class TlsContexts {
    private TlsContexts() {}

    /** Returns a context that trusts only the certificates that a PEM file has at the time of each connection. */
    static SSLContext createTrusting(Path caCertificate) {
        try {
            return new SSLContext(
                    new ReloadingSslContextSpi(caCertificate),
                    SSLContext.getInstance("TLS").getProvider(),
                    "TLS") {};
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } catch (GeneralSecurityException exception) {
            throw new IllegalArgumentException(
                    caCertificate + " is not a PEM certificate: " + exception.getMessage(), exception);
        }
    }
}
