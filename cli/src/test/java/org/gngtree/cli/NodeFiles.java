package org.gngtree.cli;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;

/** Lists and searches the files of running nodes. */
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

    /** Returns the files below {@code directory} that contain {@code pattern}. */
    static List<Path> findFiles(Path directory, byte[] pattern) throws IOException {
        List<Path> matches = new ArrayList<>();
        for (Path file : listFiles(directory)) {
            try {
                byte[] contents = Files.readAllBytes(file);
                if (containsPattern(contents, pattern)
                        || (file.toString().contains("/raft/") && inflatesToPattern(contents, pattern))) {
                    matches.add(file);
                }
            } catch (NoSuchFileException _) {
                // A deleted file has no contents.
            }
        }
        return matches;
    }

    /** The entries and snapshots of the Raft log are zlib streams, which start with the byte 0x78. */
    private static boolean inflatesToPattern(byte[] contents, byte[] pattern) {
        return IntStream.range(0, contents.length)
                .filter(offset -> contents[offset] == 0x78)
                .anyMatch(offset -> {
                    try (InputStream input = new InflaterInputStream(
                            new ByteArrayInputStream(contents, offset, contents.length - offset))) {
                        return containsPattern(input.readAllBytes(), pattern);
                    } catch (IOException _) {
                        return false;
                    }
                });
    }

    private static boolean containsPattern(byte[] contents, byte[] pattern) {
        return new String(contents, StandardCharsets.ISO_8859_1)
                .contains(new String(pattern, StandardCharsets.ISO_8859_1));
    }
}
