package org.gngtree.cluster.runtime;

/**
 * The pools of a {@link MemoryBudget}, and every other fraction of a node's heap. See journal/memory-budget.md.
 *
 * <p>The declaration order is the lock order. The holder of a reservation may wait only for later pools, on its own node
 * or through a call to another, so no cycle of waits can form in a cluster.
 */
public enum MemoryPool {
    /** HTTP requests while they hold little: the body, partial answers, labels and the response. */
    SMALL_REQUESTS(1.0 / 16, 16),
    /** The same for requests of medium size, such as batches and answers with many labels. */
    BATCH_REQUESTS(1.0 / 4, 32),
    /** The same for the largest range queries, whose slow readers would otherwise keep batches waiting. */
    LARGE_REQUESTS(1.0 / 4, 96),
    /** The manifests that running queries have loaded, and keep alive after an eviction. */
    MANIFEST_LOADS(1.0 / 16, 4),
    /** The bodies of chunk and label uploads, on the node that receives them. */
    UPLOADS(1.0 / 3, 64),
    /** Uploaded chunks and labels, on the worker that writes them to its disk. */
    UPLOAD_WRITES(1.0 / 8, 40),
    /** The Parquet pages and HDF5 chunks of the files that a worker has open. A file that exceeds the limit is refused. */
    DECODERS(1.0 / 3, 8),
    /** Chunks that a worker reads from a file or generates. */
    IMPORTS(1.0 / 8, 32),
    /** Running build tasks. Its whole limit is guaranteed, and determines the number of task slots. */
    BUILD_TASKS(1.0 / 8, Integer.MAX_VALUE),
    /** The index files that a builder has written, until they are replicated and loaded. */
    INDEX_IMAGES(1.0 / 16, 4),

    /** Query messages from other nodes, until they are answered. Nothing waits for this pool. */
    QUERY_MESSAGES(1.0 / 16, 4),
    /** The same for scans, edits and the opening of imports, which can hold a message for long. */
    BACKGROUND_MESSAGES(1.0 / 8, 0),
    /** Hits that a relay or a scanning worker merges for another node. */
    MERGES(1.0 / 8, 4),
    /** Searches and label reads on a worker that need little. */
    SMALL_SEARCHES(1.0 / 16, 8),
    /** The other searches and label reads on the interactive connections. */
    BATCH_SEARCHES(1.0 / 8, 24),
    /** Large range searches, scans and refills of row files. */
    BACKGROUND_SEARCHES(1.0 / 8, 64),
    /** The messages with which admitted scans filter a chunk. The scans' own messages would otherwise exclude them. */
    ROW_SELECTIONS(1.0 / 8, 0),
    /** Pieces of files or of the shuffle that this node has requested and not yet consumed. */
    TRANSFERS(1.0 / 16, 16),
    /** Partitions that a worker sorts for the shuffle, samples that it encodes, and the buffers of its index writers. */
    SORTS(1.0 / 8, 16),
    /** Samples, sorted rows and manifest parts of builds, which can be recomputed or fetched again. */
    BUILD_CACHE(1.0 / 4, 0),
    /** The training samples of earlier builds, which save the next one a disk read per sampled row. */
    SAMPLE_CACHE(1.0 / 64, 0),
    /** The masks of recent filters, and dense copies of their matching codes. */
    FILTER_CACHE(1.0 / 8, 0),
    /** The unindexed rows that queries include, with their columns and indexes. */
    TAIL_CACHE(1.0 / 8, 0),
    /** Decoded manifests and their routers, which can be read again from disk. It lies outside {@link #TOTAL_FRACTION}. */
    MANIFEST_CACHE(1.0 / 16, 0),
    /** Resident index files. It holds those of the serving version and of its successor at a commit. */
    SHARD_CACHE(5.0 / 8, 0),
    /** The catalog above {@link #UNCHARGED_CATALOG_FRACTION}. It ignores its limit, and reduces what other pools can take. */
    CATALOG(0, 0);

    /** The limit of the other pools together. The rest is for {@link #MANIFEST_CACHE}, a small catalog, send queues and the collector. */
    public static final double TOTAL_FRACTION = 7.0 / 8;

    /** What the total may reach while the pools of queries are within their guarantees, so that oversized work refuses no small query. */
    static final double QUERY_TOTAL_FRACTION = 15.0 / 16;

    /** The part of the catalog that lies outside {@link #TOTAL_FRACTION}. */
    public static final double UNCHARGED_CATALOG_FRACTION = 1.0 / 32;

    /** One request or task that needs more is refused for good. */
    static final double MAX_WORK_FRACTION = 1.0 / 2;

    /** The leader refuses the imports that would make the catalog larger. */
    public static final double MAX_CATALOG_FRACTION = 2.0 / 3;

    /** Above this, {@link #MANIFEST_CACHE} counts towards {@link #BORROWING_FRACTION}. */
    static final double UNCHARGED_MANIFEST_FRACTION = 1.0 / 32;

    /** The part of {@link #SHARD_CACHE} that counts towards the total, and that other pools cannot reclaim. */
    static final double OWN_SHARD_CACHE_FRACTION = 3.0 / 16;

    /** The shard cache exceeds its own part only while all reservations together stay within this. */
    public static final double BORROWING_FRACTION = 5.0 / 8;

    /**
     * The same for the indexes that queries use, as far as {@link #isBuildOrSearch} pools take the difference. Searches without
     * their codes saturate the worker, so its build would never return that memory. See journal/night-latency.md.
     */
    public static final double SERVING_FRACTION = 13.0 / 16;

    /** The largest subtree that one worker builds. */
    public static final double SUBTREE_FRACTION = 1.0 / 16;

    /** The part of {@link #BUILD_CACHE} that sorted rows may take. */
    public static final double RESIDENT_ROW_FRACTION = 1.0 / 5;

    /** The same for a rebuild on one core. */
    public static final double ONE_CORE_ROW_FRACTION = 1.0 / 32;

    /** The further part of {@link #BUILD_CACHE} for the small segments of a rebuild's sorted rows on disk. */
    public static final double SMALL_SEGMENT_FRACTION = 1.0 / 24;

    /** The part of {@link #BUILD_CACHE} above which a builder prefetches no more replies. */
    public static final double PREFETCHED_REPLY_FRACTION = 1.0 / 32;

    /** Partially received messages, per traffic class. */
    public static final double RECEIVE_FRACTION = 1.0 / 16;

    /** Messages that wait to be sent, per traffic class. Above it, no large reply is produced. */
    public static final double SEND_QUEUE_FRACTION = 1.0 / 32;

    /** The page cache that preloaded rows may fill on any machine, in relation to the heap. */
    public static final double PAGE_CACHE_FRACTION = 1.0 / 2;

    /** In a smaller heap, the guarantees shrink in proportion. */
    static final long FULL_GUARANTEE_HEAP_BYTES = 1L << 30;

    private static final long MIN_LIMIT_BYTES = 1 << 20;

    private final double limitFraction;
    private final long guaranteedBytes;

    MemoryPool(double limitFraction, int guaranteedMebibytes) {
        this.limitFraction = limitFraction;
        this.guaranteedBytes = (long) guaranteedMebibytes << 20;
    }

    /** Returns whether the pool holds the working memory of a build or of this worker's interactive searches. */
    boolean isBuildOrSearch() {
        return switch (this) {
            case BUILD_TASKS, BUILD_CACHE, INDEX_IMAGES, SORTS, SMALL_SEARCHES, BATCH_SEARCHES -> true;
            default -> false;
        };
    }

    /** Returns whether ordinary queries change the pool, and so thousands of times a second. */
    boolean isPerQuery() {
        return switch (this) {
            case SMALL_REQUESTS, BATCH_REQUESTS, QUERY_MESSAGES, MERGES, SMALL_SEARCHES, BATCH_SEARCHES -> true;
            default -> false;
        };
    }

    /** Returns whether work can proceed without this pool, so that it never admits a reservation above its limit. */
    boolean isCache() {
        return this == BUILD_CACHE
                || this == SAMPLE_CACHE
                || this == FILTER_CACHE
                || this == TAIL_CACHE
                || this == MANIFEST_CACHE
                || this == SHARD_CACHE;
    }

    /**
     * Returns the use that is admitted even if the total is exhausted. One query can make its receiving node the relay of
     * every group, and those merges must not refuse each other. Neither must the measurements of a few admitted searches,
     * which take up to 1 MiB each.
     */
    long computeUnconditionalBytes(long heapBytes) {
        return switch (this) {
            case MERGES -> MIN_LIMIT_BYTES;
            case QUERY_MESSAGES -> Math.min(guaranteedBytes, computeLimitBytes(heapBytes));
            default -> 0;
        };
    }

    long computeLimitBytes(long heapBytes) {
        long limitBytes = (long) (heapBytes * limitFraction);
        return isCache() || this == BUILD_TASKS ? limitBytes : Math.max(limitBytes, MIN_LIMIT_BYTES);
    }

    /**
     * Returns the use above which only existing reservations grow. The headroom lets an admitted batch finish, and gives an
     * upload of labels the same chance as that of a chunk, which needs a third of its memory.
     */
    long computeAdmissionBytes(long heapBytes) {
        return computeLimitBytes(heapBytes) / (this == BATCH_REQUESTS || this == UPLOADS ? 2 : 1);
    }

    /** Returns the part of the total that other pools cannot take. */
    long computeGuaranteedBytes(long heapBytes) {
        double scale = Math.min(1, (double) heapBytes / FULL_GUARANTEE_HEAP_BYTES);
        return Math.min(computeLimitBytes(heapBytes), (long) (guaranteedBytes * scale));
    }
}
