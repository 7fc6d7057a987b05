package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import org.gngtree.client.ClientOptions;
import org.gngtree.client.GngTreeClient;
import org.gngtree.cluster.system.MutualTls;
import org.gngtree.server.config.ConfigurationDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Calls a server that keeps the first key of worker-0 after its revocation, and closes each connection after one request. */
class ClientCertificateTest {
    @TempDir
    Path directory;

    private HttpsServer server;
    private GngTreeClient client;

    @BeforeEach
    void startServer() throws Exception {
        runInit("--secure", "--coordinator=127.0.0.1", "--worker=127.0.0.1:7500");
        ConfigurationDirectory files = new ConfigurationDirectory(directory);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                new KeyManager[] {
                    MutualTls.create(files.readCredentials("worker-0")).getKeyManager()
                },
                null,
                null);
        server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Connection", "close");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"datasets\": []}".getBytes(StandardCharsets.UTF_8));
            }
        });
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.start();
        client = new GngTreeClient(ClientOptions.create(
                        List.of("https://127.0.0.1:" + server.getAddress().getPort()))
                .withCaCertificate(files.getCaCertificateFile())
                .withRetryTimeout(Duration.ZERO));
    }

    @AfterEach
    void stopServer() {
        client.close();
        server.stop(0);
    }

    @Test
    void nextConnectionResumesNoSessionOfARevokedAuthority() {
        assertThat(client.listDatasets()).isEmpty();

        runInit("--rotate-certificates");

        assertThatThrownBy(client::listDatasets).hasMessageContaining("TLS handshake failed");
    }

    @Test
    @ExpectedToFail(
            value = "K31: a client accepts the key of a removed or replaced node",
            withExceptions = AssertionError.class)
    void keyOfAReplacedNodeIsRefused() {
        runInit("--replace=worker-0", "--worker=127.0.0.1:7600");

        assertThatThrownBy(client::listDatasets).hasMessageContaining("TLS handshake failed");
    }

    private void runInit(String... options) {
        CommandResult.runInProcess(Stream.concat(Stream.of("init", "--directory", directory), Stream.of(options))
                        .toArray())
                .assertSuccess();
    }
}
