package org.gngtree.cli.ingest;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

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
}
