package org.gngtree.cluster.build.publish;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.build.ShardFileWriter;
import org.gngtree.core.data.RowSink;
import org.jspecify.annotations.Nullable;

/**
 * A row or cell file that is being written. No answer needs it, so after a failure all steps do nothing and the file is not
 * stored. Not thread-safe.
 */
final class CacheFile implements AutoCloseable, ShardFileWriter.Target {
    private final BlobStore store;
    private final String name;
    private boolean isCached;

    private @Nullable TemporaryFile file;
    private @Nullable RowSink sink;
    private @Nullable Blob blob;
    private boolean hasFailed;

    /** Creates an instance whose steps do nothing unless {@link #createFile} succeeds. */
    CacheFile(BlobStore store, String name) {
        this.store = store;
        this.name = name;
    }

    /** Creates the temporary file if {@code requiredBytes} are usable, and returns whether that succeeded. */
    boolean createFile(long requiredBytes, boolean usesPageCache) {
        isCached = usesPageCache;
        return Tasks.tryAction("Creating " + name, () -> file = store.createTemporaryFile(requiredBytes, isCached));
    }

    /** Returns the receiver of the rows. Call it from a unit of work. */
    @Override
    public RowSink openSink(ShardFileWriter.SinkFactory sinkFactory) {
        return rows -> tryStep(target -> {
            if (sink == null) {
                sink = sinkFactory.createSink(target.getOutput(), name);
            }
            sink.addRows(rows);
        });
    }

    /** Ends the writes. Call it from the unit of work that added the rows. */
    void finishOutput() {
        tryStep(TemporaryFile::finishOutput);
    }

    /** Returns the stored file, or null after a failure. */
    @Nullable
    Blob commitFile() {
        tryStep(target -> {
            blob = target.commitAs(name);
            if (isCached) {
                store.getCachedNames().add(name);
            }
        });
        return blob;
    }

    @Override
    public void close() {
        if (file != null) {
            Tasks.tryAction("Closing " + name, file::close);
        }
    }

    private void tryStep(Step step) {
        if (file != null && !hasFailed) {
            hasFailed = !Tasks.tryAction("Storing " + name, () -> {
                try {
                    step.applyTo(Objects.requireNonNull(file));
                } catch (IOException error) {
                    throw new UncheckedIOException(error);
                }
            });
        }
    }

    @FunctionalInterface
    private interface Step {
        void applyTo(TemporaryFile file) throws IOException;
    }
}
