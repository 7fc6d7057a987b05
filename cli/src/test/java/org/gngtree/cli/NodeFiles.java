package org.gngtree.cli;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Lists the files of running nodes. */
final class NodeFiles {
    private NodeFiles() {}

    /** Returns the regular files below {@code directory}. Unlike {@link Files#walk}, it tolerates the deletion of a file during the listing. */
    static List<Path> listFiles(Path directory) {
        return streamFiles(directory.toFile()).map(File::toPath).toList();
    }

    private static Stream<File> streamFiles(File file) {
        File[] children = file.listFiles();
        return children == null
                ? Stream.of(file).filter(File::isFile)
                : Stream.of(children).flatMap(NodeFiles::streamFiles);
    }
}
