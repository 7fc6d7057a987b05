package org.gngtree.system.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gngtree.api.ImportSession;
import org.gngtree.api.ImportedFile;
import org.gngtree.system.history.Operation;
import org.gngtree.system.history.Request;
import org.gngtree.system.history.RowBatch;

/**
 * The only client that appends and removes rows. It decides each change before it starts the next, so the history alone
 * fixes the id of every row. It never lets the dataset return to an earlier row count, which thus identifies the rows.
 */
final class Appender {
    private static final int CHUNKS_PER_IMPORT = 3;
    private static final int FIRST_LABELLED_FILE_ID = 2;

    private final RetryingClient client;
    private final Requests requests;
    private final RowBatch initialRows;
    private final WriteOptions writes;
    private final Set<Long> usedRowCounts = new HashSet<>();
    private long datasetRowCount;
    private long nextImportedRow;
    private int appendCount;
    private int changeCount;

    Appender(Session session, WriteOptions writes) {
        this.client = session.createClient("appender");
        this.requests = session.requests();
        this.initialRows = session.options().initialRows();
        this.writes = writes;
        this.nextImportedRow = initialRows.rowCount();
    }

    Operation generateInitialRows() throws InterruptedException {
        return registerChange(client.callUntilDecided(requests.generateRows(initialRows)));
    }

    void changeRows() throws InterruptedException {
        if (!writes.extended()) {
            appendBatch();
            return;
        }
        switch (changeCount++ % 5) {
            case 0 -> importRows(takeImportedRows(chooseRowCount()).withLabels(), true);
            case 2 -> loadWorkerFile();
            case 3 -> removeFile();
            default -> appendBatch();
        }
    }

    /**
     * Appends one batch. Imports continue the initial distribution, so they change the answers to the probes.
     * Generating with the initial seed duplicates rows, which causes ties across shards.
     */
    private void appendBatch() throws InterruptedException {
        int rowCount = chooseRowCount();
        switch (appendCount++ % 6) {
            case 1 -> applyChange(requests.generateRows(initialRows.getSlice(0, rowCount)));
            case 3 -> importRows(takeImportedRows(rowCount), false);
            case 4 -> applyChange(requests.generateRows(new RowBatch(initialRows.seed() + appendCount, 0, rowCount)));
            default -> importRows(takeImportedRows(rowCount), true);
        }
    }

    private void importRows(RowBatch rows, boolean commit) throws InterruptedException {
        Operation begin = client.callWithDuplicate(requests.beginImport(rows));
        if (!begin.hasSucceeded()) {
            return;
        }
        ImportSession session = begin.parseReply(ImportSession.class);
        int rowCount = Math.toIntExact(rows.rowCount());
        int chunkRowCount = Math.min(session.maxChunkRowCount(), Math.ceilDiv(rowCount, CHUNKS_PER_IMPORT));
        int chunkCount = Math.ceilDiv(rowCount, chunkRowCount);
        // Uploading in reverse shows that the chunk index, not the arrival order, assigns the ids.
        for (int chunkIndex = chunkCount - 1; chunkIndex >= 0; chunkIndex--) {
            int offset = chunkIndex * chunkRowCount;
            RowBatch chunk = rows.getSlice(offset, Math.min(chunkRowCount, rowCount - offset));
            if (!tryCall(requests.uploadChunk(session.id(), chunkIndex, chunk))
                    || (rows.labelled() && !tryCall(requests.uploadLabels(session.id(), chunkIndex, chunk)))) {
                return;
            }
        }
        if (commit) {
            applyChange(requests.commitImport(session.id(), chunkCount, rows));
        } else {
            client.callUntilDecided(requests.abortImport(session.id()));
        }
    }

    private void loadWorkerFile() throws InterruptedException {
        String location = writes.workerFile();
        RowBatch rows = initialRows.getSlice(0, writes.appendRowCount());
        if (location == null || !leadsToNewRowCount(rows.rowCount())) {
            return;
        }
        Operation begin = client.callWithDuplicate(requests.beginImport(rows));
        if (!begin.hasSucceeded()) {
            return;
        }
        ImportSession session = begin.parseReply(ImportSession.class);
        if (tryCall(requests.loadFile(session.id(), location, rows.rowCount()))) {
            int chunkCount = Math.ceilDiv(writes.appendRowCount(), session.maxChunkRowCount());
            applyChange(requests.commitImport(session.id(), chunkCount, rows));
        }
    }

    /** Removes any file but the initial one and the first labelled one, so that every later version has labels. */
    private void removeFile() throws InterruptedException {
        Operation listing = client.callUntilDecided(requests.listFiles());
        if (!listing.hasSucceeded()) {
            return;
        }
        List<ImportedFile> candidates = listing.parseFiles().stream()
                .filter(file ->
                        file.id() > FIRST_LABELLED_FILE_ID && !file.removed() && leadsToNewRowCount(-file.rowCount()))
                .toList();
        if (!candidates.isEmpty()) {
            applyChange(requests.removeFile(candidates
                    .get(client.getRandom().nextInt(candidates.size()))
                    .id()));
        }
    }

    private int chooseRowCount() {
        int rowCount = writes.appendRowCount() / 2 + 1 + client.getRandom().nextInt(writes.appendRowCount());
        while (!leadsToNewRowCount(rowCount)) {
            rowCount++;
        }
        return rowCount;
    }

    private RowBatch takeImportedRows(int rowCount) {
        nextImportedRow += rowCount;
        return initialRows.getSlice(nextImportedRow - rowCount, rowCount);
    }

    private boolean leadsToNewRowCount(long addedRowCount) {
        return !usedRowCounts.contains(datasetRowCount + addedRowCount);
    }

    private boolean tryCall(Request request) throws InterruptedException {
        return client.callUntilDecided(request).hasSucceeded();
    }

    private void applyChange(Request request) throws InterruptedException {
        registerChange(client.callWithDuplicate(request));
    }

    private Operation registerChange(Operation change) {
        change.parseDataset().ifPresent(dataset -> datasetRowCount = dataset.rowCount());
        usedRowCounts.add(datasetRowCount);
        return change;
    }
}
