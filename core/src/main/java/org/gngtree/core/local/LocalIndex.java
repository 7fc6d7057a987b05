package org.gngtree.core.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.SearchTask;
import org.gngtree.core.search.ShardRouter;
import org.gngtree.core.search.ShardSearcher;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.Shard;
import org.gngtree.core.shard.ShardSummary;

/** The directory of a single-process build: a manifest and its shards, open for search. Thread-safe. */
public final class LocalIndex implements Closeable {
    /** The instance id of every local shard. {@link #open} identifies the shards by their summaries. */
    public static final String INSTANCE_ID = "local";

    private final Manifest manifest;
    private final ShardRouter router;
    private final List<Shard> shards;

    private LocalIndex(Manifest manifest, List<Shard> shards) {
        this.manifest = manifest;
        this.router = new ShardRouter(manifest);
        this.shards = List.copyOf(shards);
    }

    public static Path getManifestPath(Path directory) {
        return directory.resolve("manifest");
    }

    public static Path getShardPath(Path directory, int shard) {
        return directory.resolve(String.format(Locale.ROOT, "shard-%05d", shard));
    }

    /** Opens all shards. Their codes are resident as far as they fit in half of the maximum heap size. */
    public static LocalIndex open(Path directory) throws IOException {
        Manifest manifest = readManifest(directory);
        long memoryBudget = Runtime.getRuntime().maxMemory() / 2;
        List<Shard> shards = new ArrayList<>();
        try {
            for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
                ShardSummary summary = manifest.getSummary(shard);
                boolean residentCodes = Shard.estimateResidentBytes(
                                summary.getRowCount(), manifest.getUpperTree().getDimension())
                        <= memoryBudget;
                shards.add(openShard(getShardPath(directory, shard), summary, residentCodes));
                memoryBudget -= shards.getLast().getMemoryBytes();
            }
        } catch (IOException exception) {
            closeShards(shards);
            throw exception;
        }
        return new LocalIndex(manifest, shards);
    }

    private static Manifest readManifest(Path directory) throws IOException {
        Path path = getManifestPath(directory);
        if (!Files.isRegularFile(path)) {
            throw new IOException(directory + " is not an index directory: it has no file named " + path.getFileName());
        }
        try {
            return Manifest.fromBytes(Files.readAllBytes(path));
        } catch (CorruptDataException exception) {
            throw new CorruptDataException(path + ": " + exception.getMessage());
        }
    }

    private static Shard openShard(Path path, ShardSummary expectedSummary, boolean residentCodes) throws IOException {
        ByteSource source = FileByteSource.open(path);
        try {
            Shard shard = Shard.open(source, INSTANCE_ID, residentCodes);
            if (!shard.getSummary().equals(expectedSummary)) {
                throw new CorruptDataException("the file's summary differs from the manifest's");
            }
            return shard;
        } catch (IOException exception) {
            source.close();
            throw exception instanceof CorruptDataException
                    ? new CorruptDataException(path + ": " + exception.getMessage())
                    : exception;
        }
    }

    public Manifest getManifest() {
        return manifest;
    }

    public int getDimension() {
        return manifest.getUpperTree().getDimension();
    }

    /** Returns the exact answer. With several threads, a kNN query first takes a bound from its nearest shard. */
    public Hits search(Query query, int threadCount) throws IOException {
        query.checkDimension(getDimension());
        if (threadCount <= 1 || shards.size() <= 1) {
            BitSet allShards = new BitSet();
            allShards.set(0, shards.size());
            return searchShards(allShards, query, Double.POSITIVE_INFINITY);
        }
        BitSet seedShards = router.selectSeedShards(query);
        Hits seedHits = searchShards(seedShards, query, Double.POSITIVE_INFINITY);
        double bound = seedHits.getBound(query);
        BitSet remainingShards = router.selectShards(query, bound);
        remainingShards.andNot(seedShards);
        int[] remaining = remainingShards.stream().toArray();
        List<Hits> parts = new ArrayList<>(List.of(seedHits));
        parts.addAll(searchInParallel(remaining, query, bound, Math.min(threadCount, remaining.length)));
        return Hits.merge(query, parts);
    }

    private Hits searchShards(BitSet indexes, Query query, double bound) throws IOException {
        List<Shard> selectedShards = indexes.stream().mapToObj(shards::get).toList();
        return ShardSearcher.runTask(
                SearchTask.create(selectedShards, query, bound).withRouter(router, indexes));
    }

    private List<Hits> searchInParallel(int[] shardIndexes, Query query, double bound, int taskCount)
            throws IOException {
        List<BitSet> groups = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
            BitSet group = new BitSet();
            for (int index = taskIndex; index < shardIndexes.length; index += taskCount) {
                group.set(shardIndexes[index]);
            }
            groups.add(group);
        }
        try (TaskPool pool = new TaskPool(Executors.newVirtualThreadPerTaskExecutor())) {
            return pool.mapAll(groups, group -> searchShards(group, query, bound));
        }
    }

    @Override
    public void close() throws IOException {
        closeShards(shards);
    }

    private static void closeShards(List<Shard> shards) throws IOException {
        for (Shard shard : shards) {
            shard.close();
        }
    }
}
