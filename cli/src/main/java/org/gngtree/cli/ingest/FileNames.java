package org.gngtree.cli.ingest;

import java.io.File;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import org.gngtree.formats.storage.InputLocations;

/** The names under which imports record files. */
public final class FileNames {
    private FileNames() {}

    /** Returns {@code location} unchanged unless it is the absolute path of an accessible file. */
    public static String resolveLinks(String location) {
        try {
            Path path = Path.of(location);
            return path.isAbsolute() ? path.toRealPath().toString() : location;
        } catch (IOException | InvalidPathException _) {
            return location;
        }
    }

    /** Returns whether {@code location} is an absolute local path at which this machine has no file. */
    static boolean isMissing(String location) {
        File file = new File(location);
        return file.isAbsolute() && !file.exists();
    }

    /** Makes a local path absolute, and removes {@code ..} without following links. */
    static String normalizePath(String location) {
        return InputLocations.isS3Location(location)
                ? location
                : Path.of(location).toAbsolutePath().normalize().toString();
    }
}
