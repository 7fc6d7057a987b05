package org.gngtree.cli;

import java.net.URI;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that reach S3-compatible storage. The credentials have none, which would expose them to {@code ps}. */
final class S3Options {
    private static final String ACCESS_KEY_VARIABLE = "GNGTREE_S3_ACCESS_KEY_ID";
    private static final String SECRET_KEY_VARIABLE = "GNGTREE_S3_SECRET_ACCESS_KEY";
    private static final String SESSION_TOKEN_VARIABLE = "GNGTREE_S3_SESSION_TOKEN";

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The server of s3:// locations. The credentials come from " + ACCESS_KEY_VARIABLE + " and "
                    + SECRET_KEY_VARIABLE + ", and optionally " + SESSION_TOKEN_VARIABLE + ".")
    @Nullable
    URI s3Endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "The region for --s3-endpoint, such as us-east-1.")
    @Nullable
    String s3Region;

    @Nullable
    S3Access getS3Access() {
        if (s3Endpoint == null) {
            return null;
        }
        String accessKeyId = System.getenv(ACCESS_KEY_VARIABLE);
        String secretAccessKey = System.getenv(SECRET_KEY_VARIABLE);
        if (s3Region == null || accessKeyId == null || secretAccessKey == null) {
            throw new IllegalArgumentException("--s3-endpoint requires --s3-region and the environment variables "
                    + ACCESS_KEY_VARIABLE + " and " + SECRET_KEY_VARIABLE);
        }
        return new S3Access(
                s3Endpoint,
                s3Region,
                accessKeyId,
                secretAccessKey,
                ConnectionOptions.readVariable(SESSION_TOKEN_VARIABLE).orElse(null));
    }
}
