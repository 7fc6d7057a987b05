package org.gngtree.system.workload;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The endpoints and credentials of a cluster. It uses the JDK's HTTP client, so no retry is hidden from the history. */
public record ClusterAccess(
        List<String> endpoints,
        @Nullable String token,
        @Nullable Path caCertificate) {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    public HttpClient createHttpClient() throws IOException {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(CONNECT_TIMEOUT);
        if (caCertificate != null) {
            builder.sslContext(createSslContext(caCertificate));
        }
        return builder.build();
    }

    public HttpRequest.Builder createRequest(String endpoint, String path) {
        HttpRequest.Builder builder =
                HttpRequest.newBuilder(URI.create(endpoint).resolve(path));
        return token == null ? builder : builder.header("Authorization", "Bearer " + token);
    }

    private static SSLContext createSslContext(Path caCertificate) throws IOException {
        try (InputStream input = Files.newInputStream(caCertificate)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new IOException("cannot load the CA certificate " + caCertificate, exception);
        }
    }
}
