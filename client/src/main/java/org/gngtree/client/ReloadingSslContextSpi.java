package org.gngtree.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Arrays;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * Reads the authorities from a PEM file for each connection, so that a running client follows a rotation. Other contents get another context, because a
 * resumed session skips the check of the certificate. Thread-safe.
 */
final class ReloadingSslContextSpi extends SSLContextSpi {
    private final Path file;
    private byte[] contents;
    private SSLContext context;

    ReloadingSslContextSpi(Path file) throws IOException, GeneralSecurityException {
        this.file = file;
        contents = Files.readAllBytes(file);
        context = createContext(file, contents);
    }

    @Override
    protected void engineInit(KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
        throw new UnsupportedOperationException("the context trusts only the certificates of " + file);
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
        return reloadContext().getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
        return reloadContext().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
        return reloadContext().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
        return reloadContext().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
        return reloadContext().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
        return reloadContext().getClientSessionContext();
    }

    private synchronized SSLContext reloadContext() {
        try {
            byte[] current = Files.readAllBytes(file);
            if (!Arrays.equals(current, contents)) {
                context = createContext(file, current);
                contents = current;
            }
            return context;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
            // The file is being copied, or was a temporary one that the application has deleted.
            return context;
        }
    }

    private static SSLContext createContext(Path file, byte[] contents) throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        for (Certificate certificate :
                CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(contents))) {
            trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
        }
        if (trustStore.size() == 0) {
            throw new IllegalArgumentException("the CA certificate file " + file + " is empty");
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, factory.getTrustManagers(), null);
        return context;
    }
}
