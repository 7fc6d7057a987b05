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
    private final RowBatch initialRows;
    private final int meanRowCount;
    private long nextImportedRow;
    private int appendCount;

    Appender(Session session, WriteOptions writes) {
        this.client = session.createClient("appender");
        this.requests = session.requests();
        this.initialRows = session.options().initialRows();
        this.meanRowCount = writes.appendRowCount();
        this.nextImportedRow = initialRows.rowCount();
    }

    Operation generateInitialRows() throws InterruptedException {
        return client.callUntilDecided(requests.generateRows(initialRows));
    }

    /**
     * Appends one batch. Imports continue the initial distribution, so they change the answers to the probes.
     * Generating with the initial seed duplicates rows, which causes ties across shards.
     */
    void appendBatch() throws InterruptedException {
        int rowCount = meanRowCount / 2 + 1 + client.getRandom().nextInt(meanRowCount);
        switch (appendCount++ % 6) {
            case 1 -> client.callWithDuplicate(requests.generateRows(initialRows.getSlice(0, rowCount)));
            case 3 -> importRows(rowCount, false);
            case 4 ->
                client.callWithDuplicate(
                        requests.generateRows(new RowBatch(initialRows.seed() + appendCount, 0, rowCount)));
            default -> importRows(rowCount, true);
        }
    }

    private void importRows(int rowCount, boolean commit) throws InterruptedException {
        RowBatch rows = initialRows.getSlice(nextImportedRow, rowCount);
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
            RowBatch chunk = rows.getSlice(offset, Math.min(chunkRowCount, rowCount - offset));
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
