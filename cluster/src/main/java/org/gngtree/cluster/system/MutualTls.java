package org.gngtree.cluster.system;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 in which both sides present a certificate of the cluster's authority. That authority certifies only nodes
 * and all nodes are equally trusted, so host names are not checked.
 */
public final class MutualTls {
    private static final Logger LOGGER = LoggerFactory.getLogger(MutualTls.class);

    private final SslProvider provider;
    private final ReplacedKeys replacedKeys = new ReplacedKeys();
    private final NodeKeyManager keyManager;
    private final NodeTrustManager trustManager;
    private volatile Contexts contexts;

    /** Uses BoringSSL where its native library loads, and otherwise the JDK. journal/transport.md compares them. */
    public static MutualTls create(NodeCredentials credentials) throws IOException {
        if (!OpenSsl.isAvailable()) {
            LOGGER.warn("using the slower TLS of the JDK: {}", String.valueOf(OpenSsl.unavailabilityCause()));
        }
        return new MutualTls(credentials, OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK);
    }

    public MutualTls(NodeCredentials credentials, SslProvider provider) throws IOException {
        this.provider = provider;
        keyManager = new NodeKeyManager(credentials);
        trustManager = new NodeTrustManager(credentials.caCertificates(), replacedKeys);
        contexts = createContexts(credentials, provider);
    }

    /** Applies to later handshakes on all ports. An established connection ends at its next use if its peer's authority is gone. */
    public void setCredentials(NodeCredentials credentials) throws IOException {
        contexts = createContexts(credentials, provider);
        trustManager.setAuthorities(credentials.caCertificates());
        keyManager.setCredentials(credentials);
    }

    public NodeKeyManager getKeyManager() {
        return keyManager;
    }

    public NodeTrustManager getTrustManager() {
        return trustManager;
    }

    private static Contexts createContexts(NodeCredentials credentials, SslProvider provider) throws SSLException {
        SslContextBuilder client = SslContextBuilder.forClient()
                .keyManager(credentials.privateKey(), credentials.certificate())
                .endpointIdentificationAlgorithm(null);
        SslContextBuilder server = SslContextBuilder.forServer(credentials.privateKey(), credentials.certificate())
                .clientAuth(ClientAuth.REQUIRE);
        return new Contexts(buildContext(client, credentials, provider), buildContext(server, credentials, provider));
    }

    /** Returns the keys that a transport refuses, also on established connections. The caller keeps them current. */
    public ReplacedKeys getReplacedKeys() {
        return replacedKeys;
    }

    SslHandler createHandler(ByteBufAllocator allocator, boolean client) {
        SslHandler handler = (client ? contexts.client() : contexts.server()).newHandler(allocator);
        // The liveness check of the connection also limits the handshake, and is not misled by a local pause.
        handler.setHandshakeTimeoutMillis(0);
        handler.setWrapDataSize(FrameWriter.BUFFER_BYTES);
        return handler;
    }

    private static SslContext buildContext(SslContextBuilder builder, NodeCredentials credentials, SslProvider provider)
            throws SSLException {
        if (provider == SslProvider.JDK) {
            builder.ciphers(List.of("TLS_AES_128_GCM_SHA256"));
        }
        return builder.sslProvider(provider)
                .protocols("TLSv1.3")
                .trustManager(credentials.caCertificates())
                .option(OpenSslContextOption.USE_TASKS, false)
                .option(OpenSslContextOption.GROUPS, new String[] {"X25519"})
                .build();
    }

    private record Contexts(SslContext client, SslContext server) {}
}
