package org.gngtree.formats.storage;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Pattern;

/** Classifies and describes S3 error replies. Only the code and the region are quoted, since the rest can repeat the access key id. */
final class S3Failures {
    private static final String REGION_NAME = "[\\w-]{1,64}";
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,64})</Code>");
    private static final Pattern REGION = Pattern.compile("<Region>(" + REGION_NAME + ")</Region>");

    private static final Pattern ERROR_DOCUMENT = Pattern.compile("\\uFEFF?\\s*+(<\\?xml[^>]*+>)?\\s*+<Error[\\s>]");
    private static final int TOO_MANY_REQUESTS = 429;

    private S3Failures() {}

    static boolean hasErrorDocument(S3Client.Reply reply) {
        return ERROR_DOCUMENT
                .matcher(new String(reply.body(), StandardCharsets.UTF_8))
                .lookingAt();
    }

    /** Returns whether the request that failed with {@code reply} may succeed if it is repeated. */
    static boolean isTransient(S3Client.Reply reply) {
        return reply.status() < 300
                || reply.status() >= 500
                || reply.status() == TOO_MANY_REQUESTS
                || findGroup(ERROR_CODE, new String(reply.body(), StandardCharsets.UTF_8))
                        .equals(Optional.of("RequestTimeout"));
    }

    /** Returns the status of {@code reply} to a request that was signed for {@code region}, with advice. */
    static String describeReply(S3Client.Reply reply, String region) {
        String body = new String(reply.body(), StandardCharsets.UTF_8);
        String advice = reply.headers()
                .firstValue("x-amz-bucket-region")
                .filter(value -> value.matches(REGION_NAME))
                .or(() -> findGroup(REGION, body))
                .filter(bucketRegion -> !bucketRegion.equals(region))
                .map(bucketRegion -> "; the bucket is in region %s, not %s: pass --s3-region %s and its --s3-endpoint"
                        .formatted(bucketRegion, region, bucketRegion))
                .orElseGet(() -> getAdvice(reply.status()));
        return "replied with status " + reply.status()
                + findGroup(ERROR_CODE, body).map(code -> " " + code).orElse("") + advice;
    }

    private static String getAdvice(int status) {
        return switch (status) {
            case 301, 307, 400 -> "; check that --s3-region and --s3-endpoint match the bucket's region";
            case 401, 403 -> "; check the credentials and --s3-region";
            case 404 -> "; no such bucket or object";
            case 412 -> "; the object was modified while it was being read";
            default -> "";
        };
    }

    private static Optional<String> findGroup(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).findFirst();
    }
}
