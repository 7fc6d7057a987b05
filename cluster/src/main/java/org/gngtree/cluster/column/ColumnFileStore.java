package org.gngtree.cluster.column;

import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.ImportWrites;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSelector;

/** The worker's side of labels and attributes: stores and replicates new column files, and reads values from the local ones. */
public final class ColumnFileStore {

    static final RpcMethod<ReadRequest, ReadReply> READ = RpcMethod.define(
            "columns.read", RpcMethod.Purpose.QUERY, Duration.ofSeconds(30), ReadRequest.class, ReadReply.class);

    /** A value exists in its column, and up to three times while its reply is encoded. */
    private static final int REPLY_COPY_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobReplicator replicator;

    public ColumnFileStore(NodeContext node, BlobStore store, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.replicator = replicator;
    }

    public void registerHandlers(EditCache edits) {
        ChunkColumnService.registerHandlers(node, store, edits);
        ReplyAdmission admission = new ReplyAdmission(node.memory(), node.rpc());
        node.rpc().registerAsyncHandler(READ, request -> {
            long idCount = request.files().stream()
                    .mapToLong(rows -> rows.ids().length)
                    .sum();
            long replyBytes = idCount * ColumnSelector.computeMaxRowBytes(request.columns());
            return admission.holdMessage(
                    idCount * Long.BYTES + request.files().size() * FileRows.OVERHEAD_BYTES,
                    () -> admission.startReply(
                            READ.purpose(),
                            new ReplyAdmission.Cost(REPLY_COPY_COUNT * replyBytes, replyBytes),
                            () -> node.tasks().forkTask(() -> readValues(request))));
        });
    }

    /**
     * Stores a file of an import that is open at catalog revision {@code revision} on this worker and its peers. {@link
     * ImportCommands.AddChunks} records the result.
     */
    public StoredChunk storeColumns(long revision, ColumnUpload upload) {
        long importId = BlobNames.getOwnerId(upload.name());
        node.catalogClient().awaitRevision(revision).requireOpenImport(importId);
        return ImportWrites.runReportingFailure(node, importId, upload.contents().length, () -> storeReplicas(upload));
    }

    private StoredChunk storeReplicas(ColumnUpload upload) {
        Blob blob;
        try (TemporaryFile file = store.createTemporaryFile(upload.contents().length)) {
            blob = file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                new ByteArrayInputStream(upload.contents()).transferTo(output);
                return upload.name();
            }));
        }
        return new StoredChunk(
                BlobNames.getIndex(upload.name()),
                upload.rowCount(),
                replicator.replicateLocalBlob(blob),
                null,
                null,
                null,
                upload.hasLabels() ? null : Boolean.TRUE);
    }

    private ReadReply readValues(ReadRequest request) {
        List<ColumnBuilder> builders = request.columns().stream()
                .map(column -> new ColumnBuilder(column.type()))
                .toList();
        for (FileRows fileRows : request.files()) {
            store.readBlob(fileRows.blobName(), Scheduler.WorkClass.QUERY, source -> {
                ColumnFile file = new ColumnFile(source, fileRows.blobName());
                for (long id : fileRows.ids()) {
                    int row = file.getIds().findRow(Math.toIntExact(id - fileRows.firstId()));
                    for (int column = 0; column < builders.size(); column++) {
                        file.readValue(request.columns().get(column).key(), row, builders.get(column));
                    }
                }
                return true;
            });
        }
        return new ReadReply(
                request.files().stream()
                        .flatMapToLong(rows -> Arrays.stream(rows.ids()))
                        .toArray(),
                builders.stream().map(ColumnBuilder::buildColumn).toList());
    }

    /** Ascending row ids in the column file of the chunk that starts at {@code firstId}. */
    record FileRows(String blobName, long firstId, long[] ids) {
        /** The record, its name and its array header. */
        static final long OVERHEAD_BYTES = 160;
    }

    record ReadRequest(List<ColumnSelector> columns, List<FileRows> files) {}

    record ReadReply(long[] ids, List<AttributeColumn> columns) {}
}
