package org.gngtree.formats.storage;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * The operations of S3 that imports and exports need, with path-style addresses and signature version 4. It contacts only the configured
 * endpoint: it follows no redirect. A request is repeated if it fails without a reply, with status 429 or 5xx, with the code RequestTimeout, or with an
 * error document under status 200, which S3 sends for a failure after the status line.
 */
final class S3Client {
    static final String URL_PREFIX = "s3://";

    /** S3 refuses a request in which such a header is not signed. */
    private static final String SIGNED_HEADER_PREFIX = "x-amz-";

    private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .connectTimeout(Duration.ofSeconds(10))
            .build();
    private static final Timing DEFAULT_TIMING =
            new Timing(Duration.ofSeconds(15), Duration.ofMinutes(2), Duration.ofMillis(250));
    private static final int MAX_UNANSWERED_ATTEMPT_COUNT = 4;
    private static final int MAX_DELAY_DOUBLINGS = 5;

    private final S3Access access;
    private final Timing timing;

    /**
     * The timeouts of a request.
     *
     * @param stallTimeout how long an attempt may receive no data
     * @param retryTimeout how long a transient error is retried
     * @param firstRetryDelay the upper limit of the first delay, which doubles with each attempt
     */
    record Timing(Duration stallTimeout, Duration retryTimeout, Duration firstRetryDelay) {}

    record Reply(int status, HttpHeaders headers, byte[] body) {}

    S3Client(S3Access access) {
        this(access, DEFAULT_TIMING);
    }

    S3Client(S3Access access, Timing timing) {
        this.access = access;
        this.timing = timing;
    }

    /** Returns the objects whose location starts with {@code prefix}, which is {@code s3://BUCKET/[KEY_PREFIX]}. */
    List<S3Object> listObjects(String prefix) throws IOException {
        int keyOffset = prefix.indexOf('/', URL_PREFIX.length()) + 1;
        String bucket = prefix.substring(0, keyOffset);
        Map<String, String> query = new HashMap<>(Map.of("list-type", "2", "prefix", prefix.substring(keyOffset)));
        List<S3Object> objects = new ArrayList<>();
        Set<String> usedTokens = new HashSet<>();
        while (true) {
            Element page = parseXml(
                    bucket,
                    sendRequest(SdkHttpMethod.GET, bucket, query, Map.of()).body());
            String isTruncated = getChildText(page, "IsTruncated");
            if (!page.getTagName().equals("ListBucketResult") || !isTruncated.matches("true|false")) {
                throw new SourceException(prefix + ": " + access.endpoint()
                        + " did not return an S3 listing with the element IsTruncated");
            }
            NodeList entries = page.getElementsByTagName("Contents");
            for (int index = 0; index < entries.getLength(); index++) {
                Element entry = (Element) entries.item(index);
                objects.add(new S3Object(
                        this,
                        bucket + getChildText(entry, "Key"),
                        Long.parseLong(getChildText(entry, "Size")),
                        getChildText(entry, "ETag")));
            }
            if (isTruncated.equals("false")) {
                return objects;
            }
            String token = getChildText(page, "NextContinuationToken");
            if (token.isEmpty() || !usedTokens.add(token)) {
                throw new SourceException(
                        prefix + ": " + access.endpoint() + " truncated the listing after " + objects.size()
                                + " objects without a new continuation token; the server must support ListObjectsV2");
            }
            query.put("continuation-token", token);
        }
    }

    S3Object describeObject(String location) throws IOException {
        var headers =
                sendRequest(SdkHttpMethod.HEAD, location, Map.of(), Map.of()).headers();
        return new S3Object(
                this,
                location,
                headers.firstValueAsLong("Content-Length").orElse(0),
                headers.firstValue("ETag").orElse(""));
    }

    /** Fails if the object has been replaced since it was listed. */
    byte[] readRange(S3Object object, long position, int byteCount) throws IOException {
        Map<String, String> headers =
                Map.of("Range", "bytes=" + position + "-" + (position + byteCount - 1), "If-Match", object.entityTag());
        byte[] bytes = sendRequest(SdkHttpMethod.GET, object.location(), Map.of(), headers)
                .body();
        if (bytes.length != byteCount) {
            throw new SourceException(object.location() + ": " + access.endpoint() + " returned " + bytes.length
                    + " bytes for a range of " + byteCount);
        }
        return bytes;
    }

    void putObject(String location, byte[] contents) throws IOException {
        sendRequest(SdkHttpMethod.PUT, location, Map.of(), Map.of(), contents);
    }

    /** Returns false if the server has not confirmed a copy. One that ignores the header stores the empty body, with status 200. */
    boolean copyObject(String sourceLocation, String targetLocation) throws IOException {
        Reply reply = sendRequest(
                SdkHttpMethod.PUT, targetLocation, Map.of(), Map.of("x-amz-copy-source", encodePath(sourceLocation)));
        return new String(reply.body(), StandardCharsets.UTF_8).contains("<CopyObjectResult");
    }

    void deleteObject(String location) throws IOException {
        sendRequest(SdkHttpMethod.DELETE, location, Map.of(), Map.of());
    }

    private Reply sendRequest(
            SdkHttpMethod method, String location, Map<String, String> query, Map<String, String> headers)
            throws IOException {
        return sendRequest(method, location, query, headers, new byte[0]);
    }

    private Reply sendRequest(
            SdkHttpMethod method, String location, Map<String, String> query, Map<String, String> headers, byte[] body)
            throws IOException {
        long startNanos = System.nanoTime();
        int unansweredCount = 0;
        try {
            for (int attempt = 0; ; attempt++) {
                String problem;
                boolean isRetryable;
                try {
                    Reply reply = sendAttempt(signRequest(method, location, query, headers, body), method, body);
                    // The contents of an object, which have status 206, may be any bytes.
                    if (reply.status() == HttpURLConnection.HTTP_PARTIAL
                            || (reply.status() < 300 && !S3Failures.hasErrorDocument(reply))) {
                        return reply;
                    }
                    problem = S3Failures.describeReply(reply, access.region());
                    isRetryable = S3Failures.isTransient(reply);
                    if (!isRetryable) {
                        checkPermanentFailure(reply.status(), location + ": " + access.endpoint() + " " + problem);
                    }
                } catch (ExecutionException | TimeoutException exception) {
                    problem = "did not reply: " + exception.getMessage();
                    isRetryable = ++unansweredCount < MAX_UNANSWERED_ATTEMPT_COUNT;
                }
                if (!isRetryable
                        || System.nanoTime() - startNanos
                                > timing.retryTimeout().toNanos()) {
                    throw new SourceException(location + ": " + access.endpoint() + " " + problem);
                }
                // The jitter keeps throttled workers from retrying at the same time.
                long maxDelayNanos = timing.firstRetryDelay().toNanos() << Math.min(attempt, MAX_DELAY_DOUBLINGS);
                Thread.sleep(Duration.ofNanos(ThreadLocalRandom.current().nextLong(maxDelayNanos / 2, maxDelayNanos)));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(location + ": the request was interrupted");
        }
    }

    private static void checkPermanentFailure(int status, String message) throws SourceException {
        switch (status) {
            case HttpURLConnection.HTTP_FORBIDDEN -> throw new SourceException.AccessDenied(message);
            case HttpURLConnection.HTTP_NOT_FOUND -> throw new SourceException.NotFound(message);
            case HttpURLConnection.HTTP_MOVED_PERM, HttpURLConnection.HTTP_BAD_REQUEST ->
                throw new SourceException.InvalidLocation(message);
            default -> {}
        }
    }

    /** Waits while data leaves or arrives. The timeout of {@link HttpRequest} would not cover the body. */
    private Reply sendAttempt(HttpRequest.Builder builder, SdkHttpMethod method, byte[] requestBody)
            throws InterruptedException, ExecutionException, TimeoutException {
        ByteArrayInputStream unsent = new ByteArrayInputStream(requestBody);
        HttpRequest request = builder.method(
                        method.name(),
                        requestBody.length == 0
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.fromPublisher(
                                        HttpRequest.BodyPublishers.ofInputStream(() -> unsent), requestBody.length))
                .build();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        CompletableFuture<HttpResponse<Void>> exchange = HTTP_CLIENT.sendAsync(
                request, HttpResponse.BodyHandlers.ofByteArrayConsumer(bytes -> bytes.ifPresent(body::writeBytes)));
        while (true) {
            int receivedBytes = body.size();
            int unsentBytes = unsent.available();
            try {
                HttpResponse<Void> response = exchange.get(timing.stallTimeout().toMillis(), TimeUnit.MILLISECONDS);
                return new Reply(response.statusCode(), response.headers(), body.toByteArray());
            } catch (TimeoutException exception) {
                if (body.size() == receivedBytes && unsent.available() == unsentBytes) {
                    exchange.cancel(true);
                    throw new TimeoutException(
                            "no data arrived for " + timing.stallTimeout().toSeconds() + " s");
                }
            }
        }
    }

    private HttpRequest.Builder signRequest(
            SdkHttpMethod method,
            String location,
            Map<String, String> query,
            Map<String, String> headers,
            byte[] body) {
        SdkHttpRequest.Builder unsigned =
                SdkHttpRequest.builder().method(method).uri(access.endpoint()).encodedPath(encodePath(location));
        headers.entrySet().stream()
                .filter(header -> header.getKey().startsWith(SIGNED_HEADER_PREFIX))
                .forEach(header -> unsigned.putHeader(header.getKey(), header.getValue()));
        query.forEach(unsigned::putRawQueryParameter);
        SdkHttpRequest signed = AwsV4HttpSigner.create()
                .sign(request -> request.identity(createIdentity())
                        .request(unsigned.build())
                        .payload(() -> new ByteArrayInputStream(body))
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, access.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
        URI uri = signed.getUri();
        HttpRequest.Builder request = HttpRequest.newBuilder(uri);
        signed.forEachHeader((name, values) -> {
            if (!name.equalsIgnoreCase("Host")) {
                request.header(name, values.getFirst());
            }
        });
        headers.forEach(request::setHeader);
        return request;
    }

    private static String encodePath(String location) {
        return "/" + SdkHttpUtils.urlEncodeIgnoreSlashes(location.substring(URL_PREFIX.length()));
    }

    private AwsCredentialsIdentity createIdentity() {
        String token = access.sessionToken();
        return token == null
                ? AwsCredentialsIdentity.create(access.accessKeyId(), access.secretAccessKey())
                : AwsSessionCredentialsIdentity.create(access.accessKeyId(), access.secretAccessKey(), token);
    }

    private Element parseXml(String location, byte[] body) throws IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            var parser = factory.newDocumentBuilder();
            parser.setErrorHandler(new DefaultHandler());
            return parser.parse(new ByteArrayInputStream(body)).getDocumentElement();
        } catch (ParserConfigurationException | SAXException exception) {
            throw new IOException(location + ": " + access.endpoint() + " did not return an S3 listing", exception);
        }
    }

    private static String getChildText(Element parent, String name) {
        NodeList children = parent.getElementsByTagName(name);
        return children.getLength() == 0 ? "" : children.item(0).getTextContent();
    }
}
