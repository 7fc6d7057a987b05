package org.gngtree.formats.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * The three read operations of S3, with path-style addresses and signature version 4. It contacts only the configured
 * endpoint: it follows no redirect. A request that fails without a reply or with status 429 or 5xx is repeated.
 */
final class S3Client {
    static final String URL_PREFIX = "s3://";

    private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .connectTimeout(Duration.ofSeconds(10))
            .build();
    private static final long REQUEST_TIMEOUT_SECONDS = 120;
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,64})</Code>");

    private final S3Access access;

    S3Client(S3Access access) {
        this.access = access;
    }

    /** Returns the objects whose location starts with {@code prefix}, which is {@code s3://BUCKET/[KEY_PREFIX]}. */
    List<S3Object> listObjects(String prefix) throws IOException {
        int keyOffset = prefix.indexOf('/', URL_PREFIX.length()) + 1;
        String bucket = prefix.substring(0, keyOffset);
        Map<String, String> query = new HashMap<>(Map.of("list-type", "2", "prefix", prefix.substring(keyOffset)));
        List<S3Object> objects = new ArrayList<>();
        while (true) {
            Element page = parseXml(
                    bucket,
                    sendRequest(SdkHttpMethod.GET, bucket, query, Map.of()).body());
            NodeList entries = page.getElementsByTagName("Contents");
            for (int index = 0; index < entries.getLength(); index++) {
                Element entry = (Element) entries.item(index);
                objects.add(new S3Object(
                        this,
                        bucket + getChildText(entry, "Key"),
                        Long.parseLong(getChildText(entry, "Size")),
                        getChildText(entry, "ETag")));
            }
            if (!getChildText(page, "IsTruncated").equals("true")) {
                return objects;
            }
            query.put("continuation-token", getChildText(page, "NextContinuationToken"));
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
            throw new IOException(object.location() + ": " + access.endpoint() + " returned " + bytes.length
                    + " bytes for a range of " + byteCount);
        }
        return bytes;
    }

    private HttpResponse<byte[]> sendRequest(
            SdkHttpMethod method, String location, Map<String, String> query, Map<String, String> headers)
            throws IOException {
        String problem = "";
        try {
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
                Thread.sleep(RETRY_DELAY.multipliedBy((long) attempt * attempt));
                CompletableFuture<HttpResponse<byte[]>> reply = HTTP_CLIENT.sendAsync(
                        signRequest(method, location, query, headers), HttpResponse.BodyHandlers.ofByteArray());
                try {
                    HttpResponse<byte[]> response = reply.get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                    if (response.statusCode() < 300) {
                        return response;
                    }
                    problem = describeFailure(response);
                    if (response.statusCode() < 500 && response.statusCode() != TOO_MANY_REQUESTS) {
                        break;
                    }
                } catch (ExecutionException | TimeoutException exception) {
                    reply.cancel(true);
                    problem = "did not reply: " + Objects.requireNonNullElse(exception.getCause(), exception);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(location + ": the request was interrupted");
        }
        throw new IOException(location + ": " + access.endpoint() + " " + problem);
    }

    private HttpRequest signRequest(
            SdkHttpMethod method, String location, Map<String, String> query, Map<String, String> headers) {
        SdkHttpRequest.Builder unsigned = SdkHttpRequest.builder()
                .method(method)
                .uri(access.endpoint())
                .encodedPath("/" + SdkHttpUtils.urlEncodeIgnoreSlashes(location.substring(URL_PREFIX.length())));
        query.forEach(unsigned::putRawQueryParameter);
        SdkHttpRequest signed = AwsV4HttpSigner.create()
                .sign(request -> request.identity(
                                AwsCredentialsIdentity.create(access.accessKeyId(), access.secretAccessKey()))
                        .request(unsigned.build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, access.region())
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
                .request();
        URI uri = signed.getUri();
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri).method(method.name(), HttpRequest.BodyPublishers.noBody());
        signed.forEachHeader((name, values) -> {
            if (!name.equalsIgnoreCase("Host")) {
                request.header(name, values.getFirst());
            }
        });
        headers.forEach(request::header);
        return request.build();
    }

    /** Takes only the error code from the body, because the rest can repeat the access key id. */
    private static String describeFailure(HttpResponse<byte[]> response) {
        Matcher code = ERROR_CODE.matcher(new String(response.body(), StandardCharsets.UTF_8));
        String advice = switch (response.statusCode()) {
            case 401, 403 -> "; check the credentials and the region";
            case 404 -> "; no such bucket or object";
            case 412 -> "; the object was modified while it was being read";
            default -> "";
        };
        return "replied with status " + response.statusCode() + (code.find() ? " " + code.group(1) : "") + advice;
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
