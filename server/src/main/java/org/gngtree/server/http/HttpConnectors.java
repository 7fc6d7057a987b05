package org.gngtree.server.http;

import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Creates the listening socket of the HTTP API. */
final class HttpConnectors {
    /** Limits idle connections and stalled transfers, but not the time that an operation takes. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private static final int BACKLOG = 1024;

    private HttpConnectors() {}

    static ServerConnector createConnector(Server server, HttpOptions options) {
        var http = new HttpConfiguration();
        http.setSendServerVersion(false);
        var httpFactory = new HttpConnectionFactory(http);
        ConnectionFactory[] factories = {httpFactory};
        if (options.security() != null) {
            var tls = new SslContextFactory.Server();
            tls.setSslContext(createSslContext(options.security().keyManager()));
            // The client verifies the host name; a second check would break access through a proxy.
            http.addCustomizer(new SecureRequestCustomizer(false));
            factories = new ConnectionFactory[] {
                new TlsOnlyConnectionFactory(new SslConnectionFactory(tls, httpFactory.getProtocol())), httpFactory
            };
        }
        var connector = new ServerConnector(server, 1, 1, factories);
        connector.setHost(options.bindHost());
        connector.setPort(options.port());
        connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
        connector.setAcceptQueueSize(BACKLOG);
        return connector;
    }

    private static SSLContext createSslContext(KeyManager keyManager) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {keyManager}, new TrustManager[0], null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot use the node's certificate for HTTPS: " + exception, exception);
        }
    }
}
