package org.gngtree.system.workload;

import org.gngtree.api.ImportSession;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.RowBatch;

/**
 * The only client that appends rows. It decides each append before it starts the next, so the history alone fixes the
 * id of every row.
 */
final class Appender {
    private static final int CHUNKS_PER_IMPORT = 3;

    private final RetryingClient client;
    private final Requests requests;
    private final WorkloadOptions options;
    private long nextImportedRow;
    private int appendCount;

    Appender(RetryingClient client, Requests requests, WorkloadOptions options) {
        this.client = client;
        this.requests = requests;
        this.options = options;
        this.nextImportedRow = options.initialRowCount();
    }

    Operation generateInitialRows() throws InterruptedException {
        return client.callUntilDecided(requests.generateRows(options.seed(), options.initialRowCount()));
    }

    /**
     * Appends one batch. Imports continue the initial distribution, so they change the answers to the probes.
     * Generating with the initial seed duplicates rows, which causes ties across shards.
     */
    void appendBatch() throws InterruptedException {
        int rowCount = options.appendRowCount() / 2 + 1 + client.getRandom().nextInt(options.appendRowCount());
        switch (appendCount++ % 6) {
            case 1 -> client.callWithDuplicate(requests.generateRows(options.seed(), rowCount));
            case 3 -> importRows(rowCount, false);
            case 4 -> client.callWithDuplicate(requests.generateRows(options.seed() + appendCount, rowCount));
            default -> importRows(rowCount, true);
        }
    }

    private void importRows(int rowCount, boolean commit) throws InterruptedException {
        RowBatch rows = new RowBatch(options.seed(), nextImportedRow, rowCount);
        nextImportedRow += rowCount;
        Operation begin = client.callWithDuplicate(requests.beginImport(rows));
        if (!begin.hasSucceeded()) {
            return;
        }
        ImportSession session = begin.parseReply(ImportSession.class);
        int chunkRowCount = Math.min(session.maxChunkRowCount(), Math.ceilDiv(rowCount, CHUNKS_PER_IMPORT));
        int chunkCount = Math.ceilDiv(rowCount, chunkRowCount);
        // Uploading in reverse shows that the chunk index, not the arrival order, assigns the ids.
        for (int chunkIndex = chunkCount - 1; chunkIndex >= 0; chunkIndex--) {
            int offset = chunkIndex * chunkRowCount;
            RowBatch chunk =
                    new RowBatch(rows.seed(), rows.firstRow() + offset, Math.min(chunkRowCount, rowCount - offset));
            if (!client.callUntilDecided(requests.uploadChunk(session.id(), chunkIndex, chunk))
                    .hasSucceeded()) {
                return;
            }
        }
        if (commit) {
            client.callWithDuplicate(requests.commitImport(session.id(), chunkCount, rows));
        } else {
            client.callUntilDecided(requests.abortImport(session.id()));
        }
    }
}
