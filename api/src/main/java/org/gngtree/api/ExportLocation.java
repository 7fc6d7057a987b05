package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * The directory of an export, as the workers see it.
 *
 * @param location an absolute path or an {@code s3://} URL
 */
public record ExportLocation(@JsonProperty(required = true) String location, LoadRequest.@Nullable S3Settings s3) {}
