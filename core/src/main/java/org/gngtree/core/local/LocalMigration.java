package org.gngtree.core.local;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.migration.ShardFileReader;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.tree.Subtree;

/**
 * Converts a local index of release 0.1.0 in place.
 *
 * <p>A shard file is deleted only after its index file and row file are durable, and no process opens those while any shard
 * file exists. After a crash, the next process therefore writes them again for each remaining shard file.
 */
final class LocalMigration {
    private static final String LOCK_FILE_NAME = "conversion.lock";
    /** The heap for one conversion. The rows and tree of a local shard take up to 64 MiB. */
    private static final long TASK_MEMORY_BYTES = 256L << 20;

    private LocalMigration() {}

    /** Returns once {@code directory} has no shard file. It is synchronized because a file lock excludes only other processes. */
    static synchronized void convertShards(Path directory, Manifest manifest) throws IOException {
        Path lockFile = directory.resolve(LOCK_FILE_NAME);
        if (!listUnconvertedShards(directory, manifest).isEmpty()) {
            convertUnderLock(directory, manifest, lockFile);
        }
        // Whoever locks this file or a new one from now on finds nothing to convert.
        if (Files.isWritable(directory)) {
            Files.deleteIfExists(lockFile);
        }
    }

    private static void convertUnderLock(Path directory, Manifest manifest, Path lockFile) throws IOException {
        if (!Files.isWritable(directory)) {
            throw new IOException(
                    directory
                            + " holds an index of release 0.1.0, which must be converted once, but is not writable; query it as a user who may write to it, or query a copy");
        }
        Runtime runtime = Runtime.getRuntime();
        int threadCount = Math.clamp(runtime.maxMemory() / TASK_MEMORY_BYTES, 1, runtime.availableProcessors());
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock();
                TaskPool pool = new TaskPool(Executors.newFixedThreadPool(threadCount))) {
            pool.mapAll(
                    listUnconvertedShards(directory, manifest),
                    shard -> convertShard(directory, shard, manifest.getSummary(shard)));
        }
    }

    private static ShardSummary convertShard(Path directory, int shard, ShardSummary expected) throws IOException {
        Path shardFile = getShardPath(directory, shard);
        List<Subtree> subtrees = LocalShard.readFile(
                shardFile, source -> ShardFileReader.readSubtrees(source, LocalIndex.INSTANCE_ID, expected));
        ShardSummary summary = new LocalShard(directory, shard)
                .writeFiles(ShardContent.create(expected.getFormat(), subtrees, ColumnEncoder.NONE));
        DurableFiles.syncPath(directory);
        Files.delete(shardFile);
        return summary;
    }

    private static List<Integer> listUnconvertedShards(Path directory, Manifest manifest) {
        return IntStream.range(0, manifest.getPlan().getShardCount())
                .filter(shard -> Files.exists(getShardPath(directory, shard)))
                .boxed()
                .toList();
    }

    private static Path getShardPath(Path directory, int shard) {
        return LocalIndex.getNumberedPath(directory, "shard", shard);
    }
}
