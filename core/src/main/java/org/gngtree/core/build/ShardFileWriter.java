package org.gngtree.core.build;

import java.io.IOException;
import java.io.OutputStream;
import org.gngtree.core.cells.CellFileWriter;
import org.gngtree.core.data.RowSink;
import org.gngtree.core.rows.RowFileFormat;
import org.gngtree.core.rows.RowFileWriter;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;

/**
 * Writes the index, row and cell file of a shard in one pass, because reading the rows in leaf order misses the processor's caches. The caller
 * flushes and closes the outputs.
 */
public record ShardFileWriter(
        OutputStream indexOutput,
        String indexInstanceId,
        Target rowFile,
        RowFileFormat rowFileFormat,
        Target cellFile) {
    /** {@code leafSink} also receives the rows of each leaf, in parts if it is large. */
    public ShardSummary writeFiles(ShardContent content, RowSink leafSink) throws IOException {
        RowSink rowSink =
                rowFile.openSink((output, name) -> RowFileWriter.createSink(output, name, rowFileFormat, content));
        RowSink cellSink =
                cellFile.openSink((output, name) -> CellFileWriter.createSink(output, name, content.computeShape()));
        return IndexWriter.write(indexOutput, indexInstanceId, content, rows -> {
            rowSink.addRows(rows);
            cellSink.addRows(rows);
            leafSink.addRows(rows);
        });
    }

    /** A file that receives rows. It decides whether a failure to write it is an error. */
    @FunctionalInterface
    public interface Target {
        RowSink openSink(SinkFactory factory) throws IOException;
    }

    /** Starts a file of one format. */
    @FunctionalInterface
    public interface SinkFactory {
        RowSink createSink(OutputStream output, String instanceId) throws IOException;
    }
}
