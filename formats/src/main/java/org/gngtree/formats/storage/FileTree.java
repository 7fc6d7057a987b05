package org.gngtree.formats.storage;

import java.io.IOException;
import java.util.List;

/** The local file system or an S3 endpoint. The location of a directory is empty or ends with a slash. */
interface FileTree {
    boolean isFile(String location) throws IOException;

    /** Needs no permission to list the file's directory, and returns false if the file is inaccessible. */
    default boolean isAccessibleFile(String location) throws IOException {
        return isFile(location);
    }

    boolean isDirectory(String directory) throws IOException;

    /**
     * Returns the sorted paths, relative to {@code directory}, of at least the files that start with {@code namePrefix}
     * and are at most {@code depth} levels below it. A directory at that level appears either with a final slash or
     * through its files.
     */
    List<String> listFiles(String directory, String namePrefix, int depth) throws IOException;

    /** Returns the absolute locations of all directories above the file {@code location}, without symbolic links. */
    List<String> listAncestors(String location) throws IOException;

    InputFile describeFile(String location) throws IOException;
}
