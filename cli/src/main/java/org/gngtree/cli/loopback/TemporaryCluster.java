package org.gngtree.cli.loopback;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gngtree.server.config.ClusterConfiguration;

/** A loopback cluster in a temporary directory. Closing it, or an interrupt of the JVM, removes processes and files. */
public final class TemporaryCluster implements Closeable {
    /**
     * The nodes live for seconds, too briefly to repay the optimizing compiler, without which the SIMD kernels are slow.
     * These options nearly halve the demo's time on two cores (journal/command-line.md) and change no result.
     */
    private static final String JAVA_OPTIONS = "-XX:TieredStopAtLevel=1 -Dgngtree.kernels=scalar";

    private final Path directory;
    private final Thread owner = Thread.currentThread();
    private final CompletableFuture<Boolean> removed = new CompletableFuture<>();

    private TemporaryCluster(Path directory) {
        this.directory = directory;
    }

    /** Creates the directory. The calling thread must close the result; a shutdown of the JVM interrupts it to do so. */
    public static TemporaryCluster create() throws IOException {
        TemporaryCluster cluster = new TemporaryCluster(Files.createTempDirectory("gngtree-"));
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::awaitRemoval, "temporary-cluster-removal"));
        return cluster;
    }

    public Path getDirectory() {
        return directory;
    }

    public LoopbackStatus startNodes(Duration timeout) throws IOException, InterruptedException {
        return LoopbackCluster.startCluster(directory, new ClusterShape(null, null, null, null), JAVA_OPTIONS, timeout);
    }

    @Override
    public void close() throws IOException {
        // Another thread is immune to the interrupt from the shutdown hook, which would close its file channels.
        Thread.ofPlatform().name("temporary-cluster-close").start(() -> {
            try {
                removeCluster();
                removed.complete(true);
            } catch (IOException | InterruptedException | RuntimeException exception) {
                removed.completeExceptionally(exception);
            }
        });
        removed.join();
    }

    @SuppressWarnings("Interruption")
    private void awaitRemoval() {
        owner.interrupt();
        removed.exceptionally(_ -> false).join();
    }

    private void removeCluster() throws IOException, InterruptedException {
        if (ClusterConfiguration.existsIn(directory)) {
            try (LoopbackCluster cluster = LoopbackCluster.open(directory)) {
                cluster.stopNodes();
            }
        }
        LoopbackCluster.deleteRecursively(directory);
    }
}
