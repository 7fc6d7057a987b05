package org.gngtree.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** Reads the authorities from a PEM file at each check, so that a running client follows a rotation. Thread-safe. */
final class FileTrustManager extends X509ExtendedTrustManager {
    private final Path file;
    private volatile X509ExtendedTrustManager authorities;

    FileTrustManager(Path file) throws IOException, GeneralSecurityException {
        this.file = file;
        authorities = readAuthorities(file);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        reloadAuthorities().checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        reloadAuthorities().checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        reloadAuthorities().checkServerTrusted(chain, authType, engine);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        reloadAuthorities().checkClientTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        reloadAuthorities().checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        reloadAuthorities().checkClientTrusted(chain, authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }

    private X509ExtendedTrustManager reloadAuthorities() {
        try {
            X509ExtendedTrustManager current = readAuthorities(file);
            authorities = current;
            return current;
        } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
            // The file is being copied, or was a temporary one that the application has deleted.
            return authorities;
        }
    }

    private static X509ExtendedTrustManager readAuthorities(Path file) throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(file)) {
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
        }
        if (trustStore.size() == 0) {
            throw new IllegalArgumentException("the CA certificate file " + file + " is empty");
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trustStore);
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }
}
