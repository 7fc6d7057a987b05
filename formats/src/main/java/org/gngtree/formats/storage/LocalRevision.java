package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/**
 * The revision of a file in a file system.
 *
 * @param attributes the size and the modification time
 * @param target the real path if the file's location includes a symbolic link, or else empty
 */
record LocalRevision(String attributes, String target) {
    private static final String TARGET_PREFIX = ", at ";

    static LocalRevision create(String attributes, Path absolutePath, Path realPath) {
        return new LocalRevision(attributes, realPath.equals(absolutePath) ? "" : realPath.toString());
    }

    static LocalRevision parseText(String text) {
        List<String> parts = List.of(text.split(TARGET_PREFIX, 2));
        return new LocalRevision(parts.getFirst(), parts.size() > 1 ? parts.getLast() : "");
    }

    static String formatAttributes(Path path, BasicFileAttributes attributes) throws IOException {
        if (!attributes.isRegularFile()) {
            throw new SourceException.InvalidLocation(path + ": is "
                    + (attributes.isDirectory()
                            ? "a directory"
                            : attributes.isSymbolicLink() ? "now a symbolic link" : "a pipe or device")
                    + ", not a regular file");
        }
        return attributes.size() + " bytes, modified " + attributes.lastModifiedTime();
    }

    String formatText() {
        return target.isEmpty() ? attributes : attributes + TARGET_PREFIX + target;
    }
}
