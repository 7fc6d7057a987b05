package org.gngtree.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Problem;
import org.gngtree.api.TokenRole;
import org.gngtree.api.TokenStatus;
import org.gngtree.cluster.monitor.QueryCounters;
import org.gngtree.cluster.node.TokenAuthority;
import org.gngtree.cluster.runtime.MemoryBudget;
import org.gngtree.cluster.runtime.WorkCounters;
import org.gngtree.cluster.system.NodeCredentials;
import org.gngtree.cluster.system.SystemScheduler;
import org.gngtree.server.config.NodeAddress;
import org.gngtree.server.monitor.AuditLog;
import org.gngtree.server.monitor.NodeMonitors;
import org.gngtree.server.monitor.RequestCounters;
import org.jspecify.annotations.Nullable;

/** An {@link ApiServer} on a free loopback port over a fake {@link ClusterApi} that records its calls. */
final class ApiFixture implements AutoCloseable {
    static final ApiLimits DEFAULT_LIMITS = ApiLimits.DEFAULT;
    static final long HEAP_BYTES = 1L << 30;

    /** Each call as the method name followed by the JSON of its arguments. */
    final List<String> calls = new CopyOnWriteArrayList<>();

    /** Runs within each call with its method name, and may block or throw. */
    volatile Consumer<String> onCall = _ -> {};

    /** The results of calls by method name, in place of the defaults. */
    final Map<String, Object> results = new ConcurrentHashMap<>();

    final Set<String> revokedSecrets = ConcurrentHashMap.newKeySet();
    final Path auditDirectory = Files.createTempDirectory("gngtree-audit-");
    final NodeMonitors monitors;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ApiServer server;
    private final HttpClient client;
    private final String endpoint;

    ApiFixture(HttpOptions.@Nullable Security security, ApiLimits limits) throws IOException, GeneralSecurityException {
        ClusterApi api = (ClusterApi) Proxy.newProxyInstance(
                ClusterApi.class.getClassLoader(), new Class<?>[] {ClusterApi.class}, (_, method, arguments) -> {
                    calls.add(method.getName()
                            + (arguments == null
                                    ? ""
                                    : ApiJson.MAPPER.writeValueAsString(summarizeArguments(arguments))));
                    onCall.accept(method.getName());
                    return results.getOrDefault(method.getName(), createResult(method.getReturnType()));
                });
        monitors = new NodeMonitors(
                new QueryCounters("worker-0"),
                new WorkCounters(),
                new RequestCounters(),
                AuditLog.start(auditDirectory, AuditLog.DEFAULT_MAX_FILE_BYTES),
                new MemoryBudget(scheduler, HEAP_BYTES),
                List.of(auditDirectory));
        server = ApiServer.start(
                api, createAuthority(), monitors, new HttpOptions(NodeAddress.LOOPBACK_HOST, 0, security, limits));
        endpoint = (security == null ? "http://" : "https://") + NodeAddress.LOOPBACK_HOST + ":" + server.getPort();
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (security != null) {
            builder.sslContext(createTrustingContext(security.keyManager().getCredentials()));
        }
        client = builder.build();
    }

    int getPort() {
        return server.getPort();
    }

    /** Sends {@code "METHOD PATH"}. {@code headers} alternates names and values. */
    HttpResponse<String> sendRequest(String requestLine, String body, String... headers) {
        return startRequest(requestLine, HttpRequest.BodyPublishers.ofString(body), headers)
                .join();
    }

    CompletableFuture<HttpResponse<String>> startRequest(
            String requestLine, HttpRequest.BodyPublisher body, String... headers) {
        String[] parts = requestLine.split(" ");
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(endpoint + parts[1]))
                .timeout(Duration.ofSeconds(100))
                .method(parts[0], body);
        if (headers.length > 0) {
            request.headers(headers);
        }
        return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    static void assertProblem(HttpResponse<String> response, ErrorCode expectedCode, String expectedDetail) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedCode.getHttpStatus());
        assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
        Problem problem = ApiJson.MAPPER.readValue(response.body(), Problem.class);
        assertThat(problem.status()).isEqualTo(expectedCode.getHttpStatus());
        assertThat(problem.code()).isEqualTo(expectedCode.name().toLowerCase(Locale.ROOT));
        assertThat(problem.detail()).contains(expectedDetail).doesNotContain("org.gngtree", "jackson", "Feature");
    }

    @Override
    public void close() {
        client.shutdownNow();
        server.close();
        scheduler.close();
        monitors.auditLog().close();
        Stream.of(auditDirectory.toFile().listFiles()).forEach(File::delete);
        auditDirectory.toFile().delete();
    }

    /** Knows the secrets {@code gngt_ROLE} and {@code gngt_ROLE_DATASET}. Import N belongs to the dataset named N. */
    private TokenAuthority createAuthority() {
        return new TokenAuthority() {
            @Override
            public TokenStatus verifySecret(String secret) {
                if (revokedSecrets.contains(secret)) {
                    throw new ApiException(ErrorCode.UNAUTHENTICATED, "the token has been revoked");
                }
                List<String> parts = List.of(secret.split("_", -1));
                return new TokenStatus(
                        "named",
                        TokenRole.valueOf(parts.get(1)),
                        parts.size() > 2 ? parts.subList(2, 3) : null,
                        null,
                        TokenStatus.State.ACTIVE,
                        null);
            }

            @Override
            public String findImportDataset(long importId) {
                return Long.toString(importId);
            }
        };
    }

    private static List<Object> summarizeArguments(Object[] arguments) {
        return Stream.of(arguments)
                .map(argument -> argument instanceof byte[] bytes ? bytes.length + " bytes" : argument)
                .toList();
    }

    private static @Nullable Object createResult(Class<?> type) {
        if (type == Answer.class) {
            return new Answer(3, new long[] {7, 9}, new double[] {0.1, 2}, 0.5);
        }
        return type == List.class ? List.of() : null;
    }

    private static SSLContext createTrustingContext(NodeCredentials credentials)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        trustStore.setCertificateEntry("ca", credentials.caCertificates().getFirst());
        TrustManagerFactory trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        return context;
    }
}
