package org.gngtree.formats.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends requests to a mock server that throttles, stalls or refuses them. */
class S3ClientTest {
    private static final String LOCATION = "s3://bucket/a.csv";
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);

    private HttpServer server;
    private @Nullable String sessionToken;
    private Duration stallTimeout = LONG_TIMEOUT;
    private Duration retryTimeout = LONG_TIMEOUT;

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void repeatsThrottledRequestsButNotRefusedOnes() throws IOException {
        Queue<Integer> statuses = new ConcurrentLinkedQueue<>(List.of(429, 503, 200, 403, 200));
        S3Client client = startServer(exchange -> sendReply(exchange, statuses.remove(), ""));

        client.describeObject(LOCATION);
        assertThatThrownBy(() -> client.describeObject(LOCATION)).hasMessageContaining("status 403");
        assertThat(statuses).containsExactly(200);
    }

    @Test
    void sendsAndSignsTheSessionToken() throws IOException {
        sessionToken = "Fwo/the+token=";
        Queue<Headers> requests = new ConcurrentLinkedQueue<>();
        S3Client client = startServer(exchange -> {
            requests.add(exchange.getRequestHeaders());
            sendReply(exchange, 206, "1,2");
        });

        readRange(client);

        assertThat(requests.element().get("X-Amz-Security-Token")).containsExactly(sessionToken);
        assertThat(requests.element().getFirst("Authorization"))
                .containsPattern("SignedHeaders=\\S*x-amz-security-token");
    }

    @Test
    void slowDownHasNoAttemptLimit() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        S3Client client = startServer(exchange -> {
            boolean isThrottled = requestCount.incrementAndGet() <= 12;
            sendReply(exchange, isThrottled ? 503 : 206, isThrottled ? "<Code>SlowDown</Code>" : "1,2");
        });

        assertThat(readRange(client)).asString(UTF_8).isEqualTo("1,2");
    }

    @Test
    void slowDownFailsAfterRetryTimeout() throws IOException {
        retryTimeout = SHORT_TIMEOUT;
        S3Client client = startServer(exchange -> sendReply(exchange, 503, "<Code>SlowDown</Code>"));

        assertThatThrownBy(() -> readRange(client)).hasMessageContaining("status 503 SlowDown");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stalledReplyTimesOut(boolean sendsFirstByte) throws IOException {
        stallTimeout = SHORT_TIMEOUT;
        S3Client client = startServer(exchange -> {
            if (sendsFirstByte) {
                exchange.sendResponseHeaders(206, 3);
                exchange.getResponseBody().write('1');
                exchange.getResponseBody().flush();
            }
        });

        assertThatThrownBy(() -> readRange(client)).hasMessageContainingAll(LOCATION, "did not reply", "no data");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
                    400, '', <Code>AuthorizationHeaderMalformed</Code><Region>eu-west-2</Region>, --s3-region eu-west-2
                    301, eu-west-2, <Code>PermanentRedirect</Code>, --s3-region eu-west-2
                    301, '', '', check that --s3-region
                    400, '', '', check that --s3-region
                    403, us-east-1, <AWSAccessKeyId>the-id</AWSAccessKeyId>, check the credentials
                    """)
    void refusalGivesAdvice(int status, String bucketRegion, String body, String expectedAdvice) throws IOException {
        S3Client client = startServer(exchange -> {
            exchange.getResponseHeaders().set("x-amz-bucket-region", bucketRegion);
            sendReply(exchange, status, body);
        });

        assertThatThrownBy(() -> client.listObjects("s3://bucket/"))
                .hasMessageContaining(expectedAdvice)
                .hasMessageNotContaining("the-id");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<NextMarker>a</NextMarker>", "<NextContinuationToken>a</NextContinuationToken>"})
    void listingThatDoesNotAdvanceFails(String continuation) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        S3Client client = startServer(exchange -> sendReply(
                exchange,
                requestCount.incrementAndGet() <= 5 ? 200 : 404,
                "<ListBucketResult><IsTruncated>true</IsTruncated>" + continuation + "</ListBucketResult>"));

        assertThatThrownBy(() -> client.listObjects("s3://bucket/")).hasMessageContaining("ListObjectsV2");
    }

    @ParameterizedTest
    @CsvSource({"200, InternalError", "400, RequestTimeout"})
    void repeatsARequestWithATransientErrorDocument(int status, String code) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        S3Client client = startServer(exchange -> {
            if (requestCount.incrementAndGet() % 2 == 1) {
                sendReply(exchange, status, "<?xml version=\"1.0\"?>\n <Error><Code>" + code + "</Code></Error>");
            } else {
                sendReply(
                        exchange,
                        200,
                        "<ListBucketResult><IsTruncated>false</IsTruncated>"
                                + "<Contents><Key>a.csv</Key><Size>3</Size></Contents></ListBucketResult>");
            }
        });

        assertThat(client.listObjects("s3://bucket/")).map(S3Object::location).containsExactly(LOCATION);
        client.putObject(LOCATION, new byte[1]);
        client.deleteObject(LOCATION);

        assertThat(requestCount).hasValue(6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html><p>Sign in</p></html>", "<ListBucketResult></ListBucketResult>"})
    void otherDocumentIsNoEmptyListing(String body) throws IOException {
        S3Client client = startServer(exchange -> sendReply(exchange, 200, body));

        assertThatThrownBy(() -> client.listObjects("s3://bucket/"))
                .hasMessageContaining("did not return an S3 listing");
    }

    @ParameterizedTest
    @CsvSource({"'', false", "<CopyObjectResult><ETag>a</ETag></CopyObjectResult>, true"})
    void copyNeedsTheConfirmationOfTheServer(String body, boolean isExpectedToCopy) throws IOException {
        S3Client client = startServer(exchange -> sendReply(exchange, 200, body));

        assertThat(client.copyObject(LOCATION, "s3://bucket/b.csv")).isEqualTo(isExpectedToCopy);
    }

    private S3Client startServer(HttpHandler handler) throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", handler);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return new S3Client(
                new S3Access(endpoint, "us-east-1", "the-id", "the-secret", sessionToken),
                new S3Client.Timing(stallTimeout, retryTimeout, Duration.ofMillis(1)));
    }

    private static byte[] readRange(S3Client client) throws IOException {
        return client.readRange(new S3Object(client, LOCATION, 3, "tag"), 0, 3);
    }

    private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
            if (!body.isEmpty()) {
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        }
    }
}
