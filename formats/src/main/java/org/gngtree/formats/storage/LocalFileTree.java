package org.gngtree.formats.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The local file system. Symbolic links are followed. */
final class LocalFileTree implements FileTree {
    @Override
    public boolean isFile(String location) {
        return Files.isRegularFile(Path.of(location));
    }

    @Override
    public boolean isDirectory(String directory) {
        return Files.isDirectory(Path.of(directory));
    }

    @Override
    public List<String> listFiles(String directory, String namePrefix, int depth) throws IOException {
        Path root = Path.of(directory);
        try (Stream<Path> paths = Files.walk(root, depth, FileVisitOption.FOLLOW_LINKS)) {
            return paths.skip(1)
                    .map(path -> root.relativize(path) + (Files.isDirectory(path) ? "/" : ""))
                    .filter(path -> !path.endsWith("/") || Path.of(path).getNameCount() == depth)
                    .sorted()
                    .toList();
        } catch (UncheckedIOException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }

    @Override
    public List<String> listAncestors(String location) throws IOException {
        Path parent = Path.of(location).resolveSibling(".").toRealPath();
        return Stream.iterate(parent, Objects::nonNull, Path::getParent)
                .map(directory -> directory + "/")
                .toList();
    }

    @Override
    public InputFile describeFile(String location) throws IOException {
        return LocalFile.describeFile(Path.of(location));
    }
}
