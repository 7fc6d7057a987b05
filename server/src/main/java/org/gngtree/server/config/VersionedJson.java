package org.gngtree.server.config;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.api.ApiJson;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes a record as a JSON file with a {@code format_version} field. */
public final class VersionedJson {
    private static final JsonMapper MAPPER = ApiJson.MAPPER
            .rebuild()
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .build();

    private VersionedJson() {}

    /** Checks the version before the other fields, which another version may define differently. */
    public static <T> T readFile(Path file, Class<T> type, int expectedVersion) throws IOException {
        try {
            JsonNode document = MAPPER.readTree(readBytes(file));
            JsonNode version = document.path("format_version");
            if (!version.isInt()) {
                throw new IOException(file + " is invalid: it has no integer field 'format_version'");
            }
            if (version.intValue() != expectedVersion) {
                throw new IOException("%s has format_version %d, but this release reads version %d"
                        .formatted(file, version.intValue(), expectedVersion));
            }
            return MAPPER.treeToValue(document, type);
        } catch (JacksonException exception) {
            throw new IOException(file + " is invalid: " + JsonErrors.describeError(exception), exception);
        }
    }

    /** Only a {@link FileSystemException} names its file. */
    private static byte[] readBytes(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (IOException error) {
            throw error instanceof FileSystemException
                    ? error
                    : new IOException("cannot read " + file + ": " + error.getMessage(), error);
        }
    }

    /** Creates or replaces {@code file} atomically and durably. */
    public static void writeFile(Path file, Object contents) throws IOException {
        PrivateFiles.writeText(file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(contents) + "\n");
    }
}
