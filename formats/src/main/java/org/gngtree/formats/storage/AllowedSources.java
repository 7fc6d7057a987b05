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
import org.apache.commons.io.function.IOFunction;
import org.gngtree.api.ExportDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The directories and S3 endpoints that a worker may read, and write exports to, on behalf of a client. Without this list, an API token would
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
            checkEndpoint(s3Access);
            return InputLocations.createClient(location, s3Access).describeObject(location);
        }
        Path path = parsePath(location);
        SharedDirectory parent = requireParent(location, path);
        Path realPath = parent.resolveLinks(path);
        return findTarget(location, parent, directory -> directory.findFile(path, realPath));
    }

    /** Like {@link #describeFile}, for the directory of an export. It need not exist. */
    public ExportDirectory openDirectory(String location, @Nullable S3Access s3Access) throws IOException {
        if (InputLocations.isS3Location(location)) {
            checkEndpoint(s3Access);
            return new S3ExportDirectory(location, s3Access);
        }
        Path path = parsePath(location);
        SharedDirectory parent = requireParent(location, path);
        Path realPath = parent.resolveExistingLinks(path);
        return findTarget(location, parent, directory -> directory.findDirectory(path, realPath));
    }

    private void checkEndpoint(@Nullable S3Access s3Access) throws AccessDeniedException {
        if (s3Access != null && !s3Endpoints.contains(s3Access.endpoint().toString())) {
            throw createRefusal(s3Access.endpoint().toString());
        }
    }

    /** This lexical check precedes any access, so that the reply does not reveal which other files exist. */
    private SharedDirectory requireParent(String location, Path path) throws AccessDeniedException {
        return directories.stream()
                .filter(directory -> path.startsWith(directory.getRoot()))
                .findFirst()
                .orElseThrow(() -> createRefusal(location));
    }

    /** The parent comes first, so that a hung mount affects only links that leave their directory. */
    private <T> T findTarget(String location, SharedDirectory parent, IOFunction<SharedDirectory, Optional<T>> finder)
            throws IOException {
        for (SharedDirectory directory :
                Stream.concat(Stream.of(parent), directories.stream()).toList()) {
            Optional<T> target = finder.apply(directory);
            if (target.isPresent()) {
                return target.get();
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
