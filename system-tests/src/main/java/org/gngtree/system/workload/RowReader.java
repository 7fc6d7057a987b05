package org.gngtree.system.workload;

import org.gngtree.api.ImportedFile;
import org.gngtree.system.history.Operation;

/** Lists the dataset's files and reads rows by id: initial ones, appended ones, removed ones and future ones. */
final class RowReader {
    private static final int READS_PER_LISTING = 8;

    private final Requests requests;
    private final RetryingClient client;
    private final long initialRowCount;

    RowReader(Session session) {
        this.requests = session.requests();
        this.client = session.createClient("row-reader");
        this.initialRowCount = session.options().initialRows().rowCount();
    }

    void readRows() throws InterruptedException {
        Operation listing = client.callUntilDecided(requests.listFiles());
        if (!listing.hasSucceeded() || listing.parseFiles().isEmpty()) {
            return;
        }
        ImportedFile lastFile = listing.parseFiles().getLast();
        long endId = lastFile.firstId() + lastFile.rowCount();
        for (int index = 0; index < READS_PER_LISTING; index++) {
            long id = switch (index) {
                case 0 -> endId - 1;
                case 1 -> endId;
                case 2 -> client.getRandom().nextLong(initialRowCount);
                default -> initialRowCount + client.getRandom().nextLong(Math.max(1, endId - initialRowCount));
            };
            client.callUntilDecided(requests.getRow(id));
        }
    }
}
