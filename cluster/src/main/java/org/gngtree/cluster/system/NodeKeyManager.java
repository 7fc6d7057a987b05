package org.gngtree.cluster.system;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the latest credentials of a node on the HTTP and Raft ports. An alias is the index of its credentials, so a handshake
 * that overlaps a reload gets a matching key and certificate. Thread-safe.
 */
public final class NodeKeyManager extends X509ExtendedKeyManager {
    private final List<NodeCredentials> history = new CopyOnWriteArrayList<>();

    public NodeKeyManager(NodeCredentials credentials) {
        history.add(credentials);
    }

    public NodeCredentials getCredentials() {
        return history.getLast();
    }

    void setCredentials(NodeCredentials credentials) {
        history.add(credentials);
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return new X509Certificate[] {history.get(Integer.parseInt(alias)).certificate()};
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return history.get(Integer.parseInt(alias)).privateKey();
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        return findAlias(keyType);
    }

    @Override
    public @Nullable String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
        return findAlias(keyTypes);
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return findAlias(keyType);
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return findAlias(keyTypes);
    }

    @Override
    public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
        String alias = findAlias(keyType);
        return alias == null ? null : new String[] {alias};
    }

    @Override
    public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
        return getServerAliases(keyType, issuers);
    }

    private @Nullable String findAlias(String... keyTypes) {
        return List.of(keyTypes).contains(getCredentials().privateKey().getAlgorithm())
                ? Integer.toString(history.size() - 1)
                : null;
    }
}
