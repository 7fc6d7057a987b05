package org.gngtree.core.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.gngtree.core.build.ShardFileWriter;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardIndex;
import org.gngtree.core.shard.ShardSummary;

/** The files of one shard of a local index. The row file is the only copy of the rows, so only the cell file is optional. */
record LocalShard(Path directory, int shardIndex) {
    /** Writes the files, replacing any others, and forces their contents to disk. */
    ShardSummary writeFiles(ShardContent content) throws IOException {
        ShardSummary summary = writeWithoutSync(content, _ -> {});
        syncFiles();
        return summary;
    }

    void syncFiles() throws IOException {
        DurableFiles.syncPath(LocalIndex.getRowFilePath(directory, shardIndex));
        DurableFiles.syncPath(LocalIndex.getIndexPath(directory, shardIndex));
        DurableFiles.syncPath(LocalIndex.getCellFilePath(directory, shardIndex));
    }

    /** Writes the files, which are durable only after {@link #syncFiles}. {@code leafSink} receives the rows of each leaf, in parts if it is large. */
    ShardSummary writeWithoutSync(ShardContent content, RowSink leafSink) throws IOException {
        try (OutputFile index = OutputFile.createCached(LocalIndex.getIndexPath(directory, shardIndex));
                OutputFile rows = OutputFile.createUncached(LocalIndex.getRowFilePath(directory, shardIndex));
                OutputFile cells = OutputFile.createCached(LocalIndex.getCellFilePath(directory, shardIndex))) {
            ShardSummary summary = new ShardFileWriter(
                            index.getStream(), LocalIndex.INSTANCE_ID, rows, RowFileFormat.WITHOUT_IDS, cells)
                    .writeFiles(content, leafSink);
            for (OutputFile output : List.of(rows, index, cells)) {
                output.getStream().flush();
            }
            return summary;
        }
    }

    ShardIndex readIndex(ShardSummary expected) throws IOException {
        return readFile(LocalIndex.getIndexPath(directory, shardIndex), source -> {
            ShardIndex index = ShardIndex.open(source, LocalIndex.INSTANCE_ID);
            if (!index.getSummary().hasSameSubtrees(expected)) {
                throw new CorruptDataException("the file's summary differs from the manifest's");
            }
            return index;
        });
    }

    RowFile openRowFile(ShardSummary expected) throws IOException {
        return openFile(
                LocalIndex.getRowFilePath(directory, shardIndex),
                source -> RowFile.open(source, LocalIndex.INSTANCE_ID, expected));
    }

    /** Returns nothing if the file is absent or unreadable. */
    Optional<CellFile> openCellFile(ShardSummary expected) {
        try {
            return Optional.of(openFile(
                    LocalIndex.getCellFilePath(directory, shardIndex),
                    source -> CellFile.open(source, LocalIndex.INSTANCE_ID, expected)));
        } catch (IOException exception) {
            return Optional.empty();
        }
    }

    private static <R> R openFile(Path file, TaskPool.Task<ByteSource, R> opener) throws IOException {
        return nameDamagedFile(file, path -> {
            ByteSource source = FileByteSource.openMappable(path, System::nanoTime);
            try {
                return opener.apply(source);
            } catch (IOException exception) {
                source.close();
                throw exception;
            }
        });
    }

    static <R> R readFile(Path file, TaskPool.Task<ByteSource, R> reader) throws IOException {
        return nameDamagedFile(file, path -> {
            try (ByteSource source = FileByteSource.open(path)) {
                return reader.apply(source);
            }
        });
    }

    /** Runs {@code reader}, and adds {@code file} to the message of a {@link CorruptDataException}. */
    static <R> R nameDamagedFile(Path file, TaskPool.Task<Path, R> reader) throws IOException {
        try {
            return reader.apply(file);
        } catch (CorruptDataException exception) {
            throw new CorruptDataException(file + ": " + exception.getMessage());
        }
    }
}
