package org.gngtree.core.migration;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;

/** One small local index per {@link InputKind}, as the writers of release 0.1.0 stored the result of {@link #buildIndex}. */
public final class ReleasedIndexes {
    private static final Path ARCHIVE = Path.of("src/test/resources/local-indexes-0.1.0.zip");

    private ReleasedIndexes() {}

    public static RowBlock generateRows(InputKind kind) {
        return TestIndex.generateRows(kind, 400, 5);
    }

    /** Returns two shards of several subtrees for {@link InputKind#CLUSTERS}, and else one subtree with inner nodes. */
    public static TestIndex buildIndex(InputKind kind) throws IOException {
        return TestIndex.build(generateRows(kind), 100, kind == InputKind.CLUSTERS ? 250 : 400);
    }

    /** Returns the contents of the stored files by name. */
    public static Map<String, byte[]> readFiles(InputKind kind) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
            return readDirectory(archive.getPath(kind.name()));
        }
    }

    public static Map<String, byte[]> readDirectory(Path directory) throws IOException {
        Map<String, byte[]> files = new TreeMap<>();
        for (Path file : DurableFiles.listDirectory(directory)) {
            files.put(file.getFileName().toString(), Files.readAllBytes(file));
        }
        return files;
    }
}
