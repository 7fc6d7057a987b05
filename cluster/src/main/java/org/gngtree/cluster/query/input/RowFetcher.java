package org.gngtree.cluster.query.input;

import java.util.Arrays;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.api.StoredRow;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.column.ColumnLookup;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.CatalogReader;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.rows.ChunkCopies;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.rpc.WorkerLatencies;
import org.gngtree.cluster.runtime.Deadline;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.shard.ChunkFile;
import org.jspecify.annotations.Nullable;

/** Reads single rows by id from the chunks of a dataset, so a row is available before any version indexes it. */
public final class RowFetcher {
    private static final RpcMethod<RowRequest, StoredRow> READ_ROW = RpcMethod.define(
            "query.row", RpcMethod.Purpose.QUERY, Deadline.MAX_TIMEOUT, RowRequest.class, StoredRow.class);

    private final NodeContext node;
    private final CatalogReader catalogReader;
    private final ColumnLookup columns;

    public RowFetcher(NodeContext node, CatalogReader catalogReader, ColumnLookup columns) {
        this.node = node;
        this.catalogReader = catalogReader;
        this.columns = columns;
    }

    public static void registerHandler(NodeContext node, BlobStore store, EditCache edits) {
        node.rpc().registerHandler(READ_ROW, request -> readRow(node, store, edits, request));
    }

    public StoredRow fetchRow(
            String dataset,
            long id,
            @Nullable Long knownGeneration,
            @Nullable Filter filter,
            @Nullable Long minRevision,
            @Nullable String knownClusterId) {
        RowLocation location = catalogReader.lookUp(dataset, knownGeneration, catalog -> {
            FilterParser.checkColumns(filter, catalog.requireDataset(dataset).getSchema());
            catalogReader.checkRevision(catalog, dataset, minRevision, knownClusterId);
            return locateRow(catalog, dataset, id);
        });
        RowFilter rowFilter = FilterParser.parseFilter(
                filter, location.catalog().requireDataset(dataset).getSchema());
        Scatter<RowRequest, StoredRow> scatter = new Scatter<>(
                node.scheduler(),
                WorkerLatencies.BASE_HEDGE,
                _ -> node.peers().orderByHealth(location.replicas()),
                (worker, requests) -> node.peers().callNode(worker, READ_ROW, requests.getFirst()));
        StoredRow row = scatter.collectReplies(List.of(location.request()))
                .getFirst()
                .withClusterId(node.getClusterId(location.catalog()).toString());
        if (row.vector().length == 0) {
            throw createNotFound(dataset, id);
        }
        if (!columns.testRow(location.catalog(), location.request().chunk(), id, rowFilter)) {
            throw new ApiException(
                    ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no row " + id + " that passes the filter");
        }
        List<AttributeDefinition> attributes =
                location.catalog().requireDataset(dataset).getSchema().attributeColumns();
        return attributes.isEmpty()
                ? row
                : row.withAttributes(
                        columns.fetchRow(location.catalog(), location.request().chunk(), id, attributes));
    }

    private static ApiException createNotFound(String dataset, long id) {
        return new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no row " + id);
    }

    private static RowLocation locateRow(Catalog catalog, String name, long id) {
        Chunk chunk =
                SnapshotChunks.selectRetained(catalog.requireDataset(name)).requireChunk(id);
        return new RowLocation(
                catalog,
                new RowRequest(chunk, id, catalog.getGeneration(name), catalog.getDatasetRevision(name)),
                PartialChunks.findBlob(catalog, chunk.blobName())
                        .orElse(catalog.requireBlob(chunk.blobName()))
                        .replicas());
    }

    /** Returns a row without values if the row is deleted, or the id lies in a gap of the chunk. */
    private static StoredRow readRow(NodeContext node, BlobStore store, EditCache edits, RowRequest request) {
        Chunk chunk = request.chunk();
        if (Arrays.binarySearch(edits.listDeletedIds(chunk), request.id()) >= 0) {
            return new StoredRow(request.id(), new float[0], request.generation(), request.revision());
        }
        String name = ChunkCopies.selectFileName(node.getCatalog(), store, chunk.blobName());
        int offset = Math.toIntExact(request.id() - chunk.firstId());
        float[] values = store.readBlob(name, Scheduler.WorkClass.DISK, source -> {
            ChunkFile file = ChunkFile.open(source, name);
            if (name.equals(chunk.blobName()) && file.getIds().findRow(offset) < 0) {
                return new float[0];
            }
            float[] row = file.readRows(ChunkCopies.requireRow(file, chunk.blobName(), offset), 1, chunk.firstId())
                    .getValues();
            ChunkCopies.checkRowPresent(row, chunk.blobName(), offset);
            return row;
        });
        return new StoredRow(request.id(), values, request.generation(), request.revision());
    }

    private record RowRequest(Chunk chunk, long id, long generation, long revision) {}

    private record RowLocation(Catalog catalog, RowRequest request, List<String> replicas) {}
}
