package org.gngtree.cluster.system;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts the certificates of the cluster's authorities, except for {@link ReplacedKeys}. It serves the Raft port. */
public final class NodeTrustManager extends X509ExtendedTrustManager {
    private static final String VERIFIER_KEY = "gngtree.verifier";

    private final ReplacedKeys replacedKeys;
    private volatile X509ExtendedTrustManager authority;

    public NodeTrustManager(List<X509Certificate> caCertificates, ReplacedKeys replacedKeys) throws IOException {
        this.replacedKeys = replacedKeys;
        authority = createAuthority(caCertificates);
    }

    void setAuthorities(List<X509Certificate> caCertificates) throws IOException {
        authority = createAuthority(caCertificates);
    }

    private static X509ExtendedTrustManager createAuthority(List<X509Certificate> caCertificates) throws IOException {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate certificate : caCertificates) {
                store.setCertificateEntry("ca-" + store.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException exception) {
            throw new IOException("cannot load the certificate authority: " + exception.getMessage(), exception);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkClientTrusted(chain, authType);
        checkNotReplaced(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        authority.checkClientTrusted(chain, authType, socket);
        checkNotReplaced(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authority.checkClientTrusted(chain, authType, engine);
        checkNotReplaced(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authority.checkServerTrusted(chain, authType);
        checkNotReplaced(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        authority.checkServerTrusted(chain, authType, socket);
        checkNotReplaced(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authority.checkServerTrusted(chain, authType, engine);
        checkNotReplaced(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }

    /** Returns the reason to refuse the peer of an established {@code session}, if there is one. */
    public Optional<String> checkSession(SSLSession session) {
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            X509ExtendedTrustManager current = authority;
            // The session remembers the authorities that have accepted it, since a signature check takes a millisecond.
            if (!current.equals(session.getValue(VERIFIER_KEY))) {
                if (!NodeCredentials.isIssuedByAny(certificate, List.of(current.getAcceptedIssuers()))) {
                    return Optional.of("the authority of the peer's certificate is no longer in ca.pem");
                }
                session.putValue(VERIFIER_KEY, current);
            }
            return replacedKeys.checkOwner(ReplacedKeys.Owner.fromCertificate(certificate));
        } catch (SSLPeerUnverifiedException exception) {
            return Optional.of("the peer has presented no certificate");
        }
    }

    private void checkNotReplaced(X509Certificate[] chain) throws CertificateException {
        Optional<String> refusal = replacedKeys.checkOwner(ReplacedKeys.Owner.fromCertificate(chain[0]));
        if (refusal.isPresent()) {
            throw new CertificateException(refusal.get());
        }
    }
}
