package org.gngtree.formats.storage;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Everything that is needed to reach S3-compatible storage. Nothing is looked up from the environment. */
public record S3Access(
        URI endpoint,
        String region,
        String accessKeyId,
        String secretAccessKey,
        @Nullable String sessionToken) {
    public S3Access {
        boolean isHttp = "http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme());
        if (!isHttp
                || endpoint.getHost() == null
                || endpoint.getUserInfo() != null
                || endpoint.getQuery() != null
                || endpoint.getPath().length() > 1) {
            throw new IllegalArgumentException("the S3 endpoint must have the form http[s]://HOST[:PORT]");
        }
        if (region.isBlank() || accessKeyId.isBlank() || secretAccessKey.isBlank()) {
            throw new IllegalArgumentException("the S3 region, access key id and secret access key must not be empty");
        }
        // Both go into the Authorization header, which the HTTP client quotes when it refuses a character.
        if (!(region + accessKeyId).matches("\\p{Print}+")) {
            throw new IllegalArgumentException(
                    "the S3 region and access key id must consist of printable ASCII characters, without a line end");
        }
        if (sessionToken != null && !sessionToken.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException(
                    "the S3 session token must consist of printable ASCII characters, without a space or a line end");
        }
        endpoint = URI.create(endpoint.getScheme() + "://" + endpoint.getRawAuthority());
    }

    /** Describes permanent credentials. */
    public S3Access(URI endpoint, String region, String accessKeyId, String secretAccessKey) {
        this(endpoint, region, accessKeyId, secretAccessKey, null);
    }

    /** Omits the credentials. */
    @Override
    public String toString() {
        return endpoint + " (" + region + ")";
    }
}
