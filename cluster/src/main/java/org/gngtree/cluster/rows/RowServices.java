package org.gngtree.cluster.rows;

import java.io.IOException;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.membership.RecentCatalogs;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.cells.CellFile;
import org.gngtree.core.codes.CodeFile;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowReader;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.shard.ChunkFile;
import org.gngtree.core.shard.ShardSummary;

/** A node's access to full rows: its row files, its input chunks, and the input chunks of other workers. It also reads paged-out codes. Thread-safe. */
public final class RowServices {
    private final NodeContext node;
    private final BlobStore store;
    private final OpenFiles<ChunkFile> chunkFiles;
    private final OpenFiles<RowFile> rowFiles;
    private final OpenFiles<CellFile> cellFiles;
    private final OpenFiles<ByteSource> indexFiles;
    private final RecentCatalogs recentCatalogs;
    private final InputRows inputRows;

    /** Creates the services for the files of {@code store} on {@code disk}, and registers their handlers. */
    public RowServices(NodeContext node, Disk disk, BlobStore store) {
        this.node = node;
        this.store = store;
        chunkFiles = new OpenFiles<>(disk, store);
        rowFiles = new OpenFiles<>(disk, store);
        cellFiles = new OpenFiles<>(disk, store);
        indexFiles = new OpenFiles<>(disk, store);
        recentCatalogs = new RecentCatalogs(node);
        // A version may be retired before the next periodic call of recordVersions.
        node.catalogClient().addListener(recentCatalogs::recordVersions);
        inputRows = new InputRows(node, recentCatalogs);
        new ChunkRowService(node, store, chunkFiles).registerHandlers();
    }

    public InputRows getInputRows() {
        return inputRows;
    }

    public ShardRows createShardRows(ShardRows.Scope scope) {
        return new ShardRows(node.scheduler(), store, rowFiles, cellFiles, inputRows, scope);
    }

    /** Returns a reader of row file {@code name} for a unit of work. A failed read marks the file as damaged. */
    public RowReader createRowReader(String name, ShardSummary summary) {
        return (firstRow, ids) -> rowFiles.readFile(
                name, source -> RowFile.open(source, name, summary), file -> file.readRows(firstRow, ids));
    }

    /** Returns the access to index file {@code name} for searches. A failed read marks the file as damaged. */
    public CodeFile createCodeFile(String name) {
        return reader -> {
            try {
                indexFiles.readFile(name, source -> source, source -> {
                    reader.readFrom(source);
                    return true;
                });
            } catch (IOException error) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "file " + name + " is missing or damaged: " + error);
            }
        };
    }

    /** Records where the input of the retained versions is, for the queries that outlast their retirement. */
    public void recordVersions() {
        recentCatalogs.recordVersions(node.getCatalog());
    }

    /** Closes the files that have been deleted or replaced. */
    public void closeStaleFiles() {
        for (OpenFiles<?> files : List.of(chunkFiles, indexFiles, rowFiles, cellFiles)) {
            if (files.hasStaleFiles()) {
                node.scheduler().runWork(Scheduler.WorkClass.DISK, () -> {
                    files.closeStaleFiles();
                    return true;
                });
            }
        }
    }
}
