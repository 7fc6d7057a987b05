package org.gngtree.cluster.label;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.ChunkLabels;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.catalog.StoredChunk;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.ReplyAdmission;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.TemporaryFile;

/** The worker's side of labels: stores and replicates new label files, and reads labels from the local ones. */
public final class LabelStore {

    static final RpcMethod<ReadRequest, ReadReply> READ = RpcMethod.define(
            "labels.read", RpcMethod.Purpose.QUERY, Duration.ofSeconds(30), ReadRequest.class, ReadReply.class);

    /** A label exists as a string, and up to three times while its reply is encoded. */
    private static final int REPLY_COPY_COUNT = 4;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobReplicator replicator;

    public LabelStore(NodeContext node, BlobStore store, BlobReplicator replicator) {
        this.node = node;
        this.store = store;
        this.replicator = replicator;
    }

    public void registerHandlers() {
        ReplyAdmission admission = new ReplyAdmission(node.memory(), node.rpc());
        node.rpc().registerAsyncHandler(READ, request -> {
            long idCount = request.files().stream()
                    .mapToLong(rows -> rows.ids().length)
                    .sum();
            long replyBytes = idCount * ChunkLabels.MAX_LABEL_BYTES;
            return admission.holdMessage(
                    idCount * Long.BYTES + request.files().size() * FileRows.OVERHEAD_BYTES,
                    () -> admission.startReply(
                            READ.purpose(),
                            new ReplyAdmission.Cost(REPLY_COPY_COUNT * replyBytes, replyBytes),
                            () -> node.tasks().forkTask(() -> readLabels(request))));
        });
    }

    /** Stores labels on this worker and its peers. {@link ImportCommands.AddChunks} records the result. */
    public StoredChunk storeLabels(UploadRequest request) {
        node.catalogClient().awaitRevision(request.revision()).requireOpenImport(request.importId());
        LabelList labels = request.labels();
        Blob blob;
        try (TemporaryFile file =
                store.createTemporaryFile(labels.text().length + (long) labels.offsets().length * Integer.BYTES)) {
            blob = file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                String name = BlobNames.getLabelsName(request.importId(), request.chunkIndex(), labels.computeHash());
                LabelFile.writeLabels(output, name, labels);
                return name;
            }));
        }
        return new StoredChunk(request.chunkIndex(), labels.countLabels(), replicator.replicateLocalBlob(blob));
    }

    private ReadReply readLabels(ReadRequest request) {
        List<LabelledRow> rows = new ArrayList<>();
        for (FileRows fileRows : request.files()) {
            store.readBlob(fileRows.blobName(), Scheduler.WorkClass.QUERY, source -> {
                LabelFile file = new LabelFile(source, fileRows.blobName());
                for (long id : fileRows.ids()) {
                    rows.add(new LabelledRow(id, file.readLabel(Math.toIntExact(id - fileRows.firstId()))));
                }
                return true;
            });
        }
        return new ReadReply(
                rows.stream().mapToLong(LabelledRow::id).toArray(),
                rows.stream().map(LabelledRow::label).toList());
    }

    /** The labels of a chunk of an import that is open at catalog revision {@code revision}. */
    public record UploadRequest(long revision, long importId, int chunkIndex, LabelList labels) {}

    /** Ascending row ids in the label file of the chunk that starts at {@code firstId}. */
    record FileRows(String blobName, long firstId, long[] ids) {
        /** The record, its name and its array header. */
        static final long OVERHEAD_BYTES = 160;
    }

    record ReadRequest(List<FileRows> files) {}

    record ReadReply(long[] ids, List<String> labels) {}

    private record LabelledRow(long id, String label) {}
}
