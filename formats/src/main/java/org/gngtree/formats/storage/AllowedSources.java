package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directories and S3 endpoints that a worker may read on behalf of a client. Without this list, an API token would
 * give access to the worker's own files and to every host that the worker can reach.
 */
public record AllowedSources(List<SharedDirectory> directories, List<String> s3Endpoints) {
    public static final String ENVIRONMENT_VARIABLE = "GNGTREE_IMPORT_SOURCES";
    public static final AllowedSources NONE = new AllowedSources(List.of(), List.of());

    private static final Duration FILE_SYSTEM_TIMEOUT = Duration.ofSeconds(30);

    /** Parses a comma-separated list of absolute directories and {@code http[s]://HOST[:PORT]} endpoints. */
    public static AllowedSources parseList(@Nullable String list) {
        List<SharedDirectory> directories = new ArrayList<>();
        List<String> endpoints = new ArrayList<>();
        for (String entry : Objects.requireNonNullElse(list, "").strip().split("\\s*,\\s*", -1)) {
            if (entry.startsWith("/")) {
                directories.add(new SharedDirectory(Path.of(entry).normalize(), FILE_SYSTEM_TIMEOUT));
            } else if (entry.matches("https?://[^/]+/?")) {
                endpoints.add(entry.replaceFirst("/$", ""));
            } else if (!entry.isEmpty()) {
                throw new IllegalArgumentException(
                        ENVIRONMENT_VARIABLE + " must list absolute directories and S3 endpoints, got '" + entry + "'");
            }
        }
        return new AllowedSources(List.copyOf(directories), List.copyOf(endpoints));
    }

    /**
     * Returns the file at the absolute {@code location}.
     *
     * @throws AccessDeniedException if the location, or the target of a symbolic link in it, is not allowed
     */
    public InputFile describeFile(String location, @Nullable S3Access s3Access) throws IOException {
        if (InputLocations.isS3Location(location)) {
            if (s3Access != null && !s3Endpoints.contains(s3Access.endpoint().toString())) {
                throw createRefusal(s3Access.endpoint().toString());
            }
            return InputLocations.createClient(location, s3Access).describeObject(location);
        }
        // The lexical check comes first, so that the reply does not reveal which other files exist.
        Path path = parsePath(location);
        Optional<SharedDirectory> parent = directories.stream()
                .filter(directory -> path.startsWith(directory.getRoot()))
                .findFirst();
        if (parent.isPresent()) {
            Path realPath = parent.get().resolveLinks(path);
            // The parent comes first, so that a hung mount affects only links that leave their directory.
            for (SharedDirectory directory :
                    Stream.concat(parent.stream(), directories.stream()).toList()) {
                Optional<InputFile> file = directory.findFile(path, realPath);
                if (file.isPresent()) {
                    return file.get();
                }
            }
        }
        throw createRefusal(location);
    }

    private static Path parsePath(String location) throws SourceException {
        try {
            return Path.of(location).normalize();
        } catch (InvalidPathException exception) {
            throw new SourceException.InvalidLocation("location is not a valid path: " + exception.getReason());
        }
    }

    private static AccessDeniedException createRefusal(String location) {
        return new AccessDeniedException(location, null, "is not within the worker's " + ENVIRONMENT_VARIABLE);
    }
}
