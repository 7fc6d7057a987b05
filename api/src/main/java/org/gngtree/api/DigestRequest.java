package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Files whose content digests the workers compute. */
public record DigestRequest(@JsonProperty(required = true) List<SizedFile> files, LoadRequest.@Nullable S3Settings s3) {

    /** A file of {@code size} bytes. The other fields are those of {@link LoadRequest.SourceFile}. */
    public record SizedFile(
            @JsonProperty(required = true) String location,
            @Nullable String revision,
            @JsonProperty(required = true) long size) {}
}
