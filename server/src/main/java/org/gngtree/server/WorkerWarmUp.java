package org.gngtree.server;

import java.io.File;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.node.ClusterNode;
import org.gngtree.cluster.query.QueryWarmUp;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.core.io.RowPacker;
import org.gngtree.core.kernel.Kernels;
import org.gngtree.core.local.BuildWarmUp;
import org.gngtree.core.search.SharedScan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler optimize a worker's code before it is needed. Vector API code is many times slower until then, and on one core
 * the compiler takes its time from the queries. See journal/K258-rolling-restart.md.
 */
final class WorkerWarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerWarmUp.class);

    /** The searches of smaller indexes are fast before they are optimized. */
    private static final long MIN_INDEX_BYTES = 4 << 20;

    private static final Duration MAX_SEARCH_DURATION = Duration.ofSeconds(20);

    /** The HTTP port must open even if the cluster has no leader, or the indexes take minutes to load. */
    private static final Duration MAX_LISTEN_DELAY = Duration.ofSeconds(20);

    /** With {@link #MAX_LISTEN_DELAY}, less than the minute for which {@code gngtree adopt} retries a node. */
    private static final Duration MAX_COMPILATION_DELAY = Duration.ofSeconds(30);

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** The searches end after an interval of which the compilers have used less than this share. */
    private static final double IDLE_COMPILER_SHARE = 0.5;

    /** Fewer searches leave the compiler idle only because they reach none of its thresholds. */
    private static final int MIN_SEARCH_COUNT = 200;

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private final Scheduler scheduler;
    private final Tasks tasks;
    private final long indexBytes;

    WorkerWarmUp(Scheduler scheduler, List<Path> blobDirectories) throws IOException {
        this.scheduler = scheduler;
        this.tasks = new Tasks(scheduler);
        long byteCount = 0;
        for (Path directory : blobDirectories) {
            byteCount += sumIndexBytes(directory);
        }
        this.indexBytes = Kernels.isSimd() ? byteCount : 0;
    }

    /** Call it before the transport listens. Without another replica, searches then arrive at once, and would starve the compiler. */
    void compileSearchKernels() {
        if (indexBytes > 0) {
            LOGGER.info("This worker holds shards, and compiles the search code before it listens");
            awaitCompilation(SharedScan::warmUp, MAX_COMPILATION_DELAY);
        }
    }

    /** Runs {@code compilation} on a thread of its own, which continues after {@code timeout}. */
    static void awaitCompilation(Runnable compilation, Duration timeout) {
        CompletableFuture.runAsync(
                        compilation, Thread.ofPlatform().name("warm-up").daemon()::start)
                .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Starts {@code node}, and returns when it should accept HTTP requests. Until then, clients fail over to other nodes. */
    void startNode(ClusterNode node) {
        if (indexBytes < MIN_INDEX_BYTES) {
            node.start();
            return;
        }
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        node.start(() -> {
            try {
                searchUntilCompiled(node.createQueryWarmUp());
            } finally {
                end.complete(true);
            }
        });
        QueryWarmUp.warmUpEncoding();
        tasks.awaitDone(end, MAX_LISTEN_DELAY);
    }

    /** Runs the code of searches and builds on synthetic rows, at the priority of builds. */
    void startSyntheticWork() {
        scheduler.startThread(() -> scheduler.runWork(Scheduler.WorkClass.BACKGROUND, () -> {
            SharedScan.warmUp();
            QueryWarmUp.warmUpEncoding();
            BuildWarmUp.buildRandomTrees();
            RowPacker.warmUp();
            return true;
        }));
    }

    /** Stored rows take other branches than synthetic ones, so their searches are compiled again. */
    private void searchUntilCompiled(QueryWarmUp queries) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long startNanoTime = scheduler.getNanoTime();
        int searchCount = 0;
        for (boolean isCompiled = false; !isCompiled && !tasks.hasElapsed(startNanoTime, MAX_SEARCH_DURATION); ) {
            long sampleNanoTime = scheduler.getNanoTime();
            long startMillis = compiler.getTotalCompilationTime();
            while (!tasks.hasElapsed(sampleNanoTime, SAMPLE_INTERVAL)) {
                try {
                    if (!queries.tryRunSearches()) {
                        return;
                    }
                    searchCount++;
                } catch (ApiException error) {
                    LOGGER.debug("A warm-up search failed: {}", error.getMessage());
                    tasks.sleep(RETRY_DELAY);
                }
            }
            isCompiled = searchCount >= MIN_SEARCH_COUNT
                    && compiler.getTotalCompilationTime() - startMillis
                            < IDLE_COMPILER_SHARE * SAMPLE_INTERVAL.toMillis();
        }
        LOGGER.info(
                "Warmed up with {} searches in {} ms",
                searchCount,
                tasks.getElapsed(startNanoTime).toMillis());
    }

    private static long sumIndexBytes(Path blobDirectory) throws IOException {
        try (Stream<Path> files = Files.list(blobDirectory)) {
            return files.map(Path::toFile)
                    .filter(file -> BlobKind.INDEX.matchesName(file.getName()))
                    .mapToLong(File::length)
                    .sum();
        }
    }
}
