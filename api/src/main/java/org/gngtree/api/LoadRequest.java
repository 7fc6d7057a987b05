package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Files for the workers to read into an import. Each file is cut into chunks of the import's maximum row count, and
 * the chunks are numbered from 0 across the files. The read options are those of {@code gngtree dataset import}.
 *
 * @param columnMap the files' name of a column, by its name in the schema
 * @param attributeColumns attributes beside the schema's, each as {@code NAME} or {@code NAME:TYPE}
 * @param parseValues needs feature level 2
 */
public record LoadRequest(
        @JsonProperty(required = true) List<SourceFile> files,
        @Nullable List<String> vectorColumns,
        @Nullable List<String> ignoredColumns,
        @Nullable String labelColumn,
        @Nullable Boolean header,
        @Nullable Boolean decimalComma,
        @Nullable S3Settings s3,
        @Nullable Boolean quotes,
        @Nullable Boolean normalize,
        @Nullable Boolean allowRounding,
        @Nullable Map<String, String> columnMap,
        @Nullable String separator,
        @Nullable Boolean unitsRow,
        @Nullable Boolean allowIntegerColumns,
        @Nullable List<String> attributeColumns,
        @Nullable Boolean parseValues) {

    /** Uses the defaults of the other read options. */
    public LoadRequest(
            List<SourceFile> files,
            @Nullable List<String> vectorColumns,
            @Nullable List<String> ignoredColumns,
            @Nullable String labelColumn,
            @Nullable Boolean header,
            @Nullable Boolean decimalComma,
            @Nullable S3Settings s3) {
        this(
                files,
                vectorColumns,
                ignoredColumns,
                labelColumn,
                header,
                decimalComma,
                s3,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    /**
     * A file as the client has inspected it.
     *
     * @param name the name that the dataset records
     * @param location an absolute path or an {@code s3://} URL
     * @param revision if present, a worker that sees another size, modification time or entity tag refuses the file
     */
    public record SourceFile(
            @JsonProperty(required = true) String name,
            @JsonProperty(required = true) String location,
            @Nullable String revision,
            @JsonProperty(required = true) long rowCount) {}

    /** Held in memory while the request runs, and never stored. */
    public record S3Settings(
            @JsonProperty(required = true) String endpoint,
            @JsonProperty(required = true) String region,
            @JsonProperty(required = true) String accessKeyId,
            @JsonProperty(required = true) String secretAccessKey,
            @Nullable String sessionToken) {
        /** Describes permanent credentials. */
        public S3Settings(String endpoint, String region, String accessKeyId, String secretAccessKey) {
            this(endpoint, region, accessKeyId, secretAccessKey, null);
        }

        /** Omits the credentials. */
        @Override
        public String toString() {
            return endpoint + " (" + region + ")";
        }
    }
}
