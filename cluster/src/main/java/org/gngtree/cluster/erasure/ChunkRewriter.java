package org.gngtree.cluster.erasure;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ChunkCorrection;
import org.gngtree.cluster.catalog.ChunkDeletion;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.PartialChunks;
import org.gngtree.cluster.catalog.SinceLevel;
import org.gngtree.cluster.column.CorrectedColumns;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.cluster.column.LostAttributes;
import org.gngtree.cluster.column.RowCollector;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.edit.IdSet;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.rpc.HedgePolicy;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.rpc.Scatter;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.InputChecksum;
import org.gngtree.cluster.storage.TemporaryFile;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.gng.RowGroups;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ChunkFile;
import org.jspecify.annotations.Nullable;

/** Writes a chunk and its column file from the rows of other chunks, on a worker that has the first of them, and replicates both. Thread-safe. */
public final class ChunkRewriter {
    private static final RpcMethod<Request, Result> REWRITE = RpcMethod.define(
            "erasure.rewrite", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(3), Request.class, Result.class);
    private static final RpcMethod<String, Blob> DESCRIBE = RpcMethod.define(
            "erasure.describe", RpcMethod.Purpose.CONTROL, Duration.ofMinutes(1), String.class, Blob.class);

    /** The kept columns exist in a block, while they grow, and as the result. */
    private static final int COLUMN_COPY_COUNT = 3;

    /** The ids of a row in a few arrays. */
    private static final int ID_BYTES_PER_ROW = 48;

    private static final int BLOCK_BYTES = 256 << 10;

    private final NodeContext node;
    private final BlobStore store;
    private final BlobTransfer transfer;
    private final BlobReplicator replicator;
    private final EditCache edits;

    public ChunkRewriter(
            NodeContext node, BlobStore store, BlobTransfer transfer, BlobReplicator replicator, EditCache edits) {
        this.node = node;
        this.store = store;
        this.transfer = transfer;
        this.replicator = replicator;
        this.edits = edits;
    }

    public void registerHandlers() {
        node.rpc().registerHandler(REWRITE, this::rewriteChunk);
        node.rpc().registerHandler(DESCRIBE, store::describeFile);
    }

    /** Has a holder of the first source serve {@code request}. */
    static Result requestRewrite(NodeContext node, Request request) {
        return request.sources.isEmpty()
                ? Result.createEmpty(request)
                : new Scatter<Request, Result>(
                                node.scheduler(),
                                HedgePolicy.BUILD,
                                _ -> node.peers()
                                        .orderByHealth(request.sources
                                                .getFirst()
                                                .rowFile
                                                .replicas()),
                                (worker, _) -> node.peers().callNode(worker, REWRITE, request))
                        .collectReplies(List.of(request))
                        .getFirst();
    }

    /** Returns the size and the checksum of a file that no catalog lists, from one of its {@code holders}. */
    static Blob describeFile(NodeContext node, String name, List<String> holders) {
        return new Scatter<String, Blob>(
                        node.scheduler(),
                        HedgePolicy.LARGE_QUERY,
                        _ -> holders,
                        (worker, _) -> node.peers().callNode(worker, DESCRIBE, name))
                .collectReplies(List.of(name))
                .getFirst()
                .withReplicas(holders);
    }

    private Result rewriteChunk(Request request) {
        Import owner = node.catalogClient()
                .requireCatalog(catalog -> catalog.requireOpenImport(request.ownerId))
                .requireImport(request.ownerId);
        int dimension = owner.dimension();
        Chunk chunk = request.erasable.chunk();
        List<IdSet> deletedIds = chunk.deletions().stream()
                .map(deletion -> edits.loadIds(List.of(deletion.editFileName())))
                .toList();
        int erasedCount =
                chunk.selectRevision(request.erasable.revision()).deletions().size();
        IdSet erasedIds = IdSet.uniteSets(deletedIds.subList(0, erasedCount));
        int maxRowCount = (int) Math.min(
                request.findEndId() - request.boundaryIds[0],
                request.sources.stream()
                        .mapToLong(source -> source.rowFile.size() / Float.BYTES / dimension)
                        .sum());
        long byteCount = (long) maxRowCount * (dimension * Float.BYTES + ID_BYTES_PER_ROW)
                + request.sources.stream()
                        .mapToLong(source -> estimateSourceBytes(request, source))
                        .sum();
        boolean needsSorting = request.sources.stream().anyMatch(source -> source.usedIds != null);
        if (needsSorting) {
            byteCount *= 2;
        }
        node.memory().checkAffordable(byteCount, "rewriting chunk " + chunk.blobName());
        List<Blob> localFiles = new ArrayList<>();
        Result result;
        try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, byteCount)) {
            RowCollector appended = new RowCollector(dimension, maxRowCount);
            appended.omitOtherTypes(DatasetColumns.listColumns(owner.getSchema().attributeColumns()));
            request.sources.forEach(source -> readKeptRows(request, source, erasedIds, appended));
            RowCollector collector = needsSorting
                    ? node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, appended::sortRows)
                    : appended;
            RowBlock rows = collector.getRows();
            if (rows.getRowCount() == 0) {
                return Result.createEmpty(request);
            }
            ChunkIds ids = ChunkIds.fromIds(Arrays.copyOf(rows.getIds(), rows.getRowCount()));
            Map<String, AttributeColumn> values =
                    node.scheduler().runWork(Scheduler.WorkClass.BACKGROUND, collector::buildColumns);
            SortedSet<String> omittedKeys = new TreeSet<>(collector.getOmittedKeys());
            omittedKeys.addAll(reconcileWithSchema(owner, values));
            if (!omittedKeys.isEmpty() && request.forbidsOmission()) {
                throw new ApiException(
                        ErrorCode.INVALID_REQUEST,
                        LostAttributes.describeRefusal(owner.dataset(), omittedKeys.first()));
            }
            localFiles.add(writeRows(request, rows, ids, !values.isEmpty()));
            if (!values.isEmpty()) {
                localFiles.add(writeColumns(request, rows, ColumnSet.fromColumns(values), ids));
            }
            List<ChunkDeletion> laterDeletions = node.scheduler()
                    .runWork(
                            Scheduler.WorkClass.BACKGROUND,
                            () -> sumDeletions(
                                    rows,
                                    chunk.deletions().subList(erasedCount, deletedIds.size()),
                                    deletedIds.subList(erasedCount, deletedIds.size())));
            Chunk successor = new Chunk(
                    localFiles.getFirst().name(),
                    rows.getId(0),
                    rows.getRowCount(),
                    values.isEmpty() ? null : localFiles.getLast().name(),
                    ids.hasGaps() ? ids.countAbsentIds() : null,
                    (values.isEmpty() || chunk.hasLabels()) ? null : Boolean.TRUE,
                    laterDeletions,
                    countLaterCorrections(request.erasable, rows));
            result = new Result(successor, List.of(), countRows(request, rows));
        }
        return new Result(
                result.chunk,
                localFiles.stream()
                        .map(file -> replicator.replicateLocalBlob(file, request.index))
                        .toList(),
                result.rowCounts);
    }

    /**
     * An orphaned source can have columns that the restored schema lacks. Adds those with a value to it, and removes the others from
     * {@code values}. Returns the keys of those with a value that it cannot have.
     */
    private List<String> reconcileWithSchema(Import owner, Map<String, AttributeColumn> values) {
        List<ColumnSelector> listed =
                DatasetColumns.listColumns(owner.getSchema().attributeColumns());
        Map<String, ColumnSelector> unlisted = new TreeMap<>();
        values.forEach((key, column) -> unlisted.put(key, new ColumnSelector(key, column.type())));
        unlisted.values().removeAll(listed);
        values.entrySet()
                .removeIf(entry -> unlisted.containsKey(entry.getKey())
                        && IntStream.range(0, entry.getValue().countRows()).allMatch(entry.getValue()::isNull));
        unlisted.keySet().retainAll(values.keySet());
        List<String> refusedKeys = LostAttributes.restoreColumns(node, owner.dataset(), unlisted.values()).stream()
                .map(ColumnSelector::key)
                .toList();
        refusedKeys.forEach(values::remove);
        return refusedKeys;
    }

    /** Returns the corrections to fold that the column file of {@code source} lacks. */
    private Corrections loadMissingCorrections(Request request, Source source) {
        Chunk chunk = request.erasable.chunk().selectRevision(request.erasable.revision());
        return edits.loadCorrections(chunk.withEdits(
                List.of(),
                chunk.corrections().stream()
                        .filter(correction -> correction.revision() > source.findFoldedRevision())
                        .toList()));
    }

    /** A part of a split takes its share of the columns, and the whole files while it reads them. */
    private long estimateSourceBytes(Request request, Source source) {
        long storedBytes = source.getColumnBytes();
        long correctedBytes = loadMissingCorrections(request, source).estimateBytes(request.erasable.chunk());
        long usedIdCount = Math.min(source.lastUsedId + 1, request.findEndId())
                - Math.max(source.firstUsedId, request.boundaryIds[0]);
        double keptBytes = Math.max(0, usedIdCount)
                * ((double) storedBytes / (source.lastUsedId + 1 - source.firstId)
                        + (double) correctedBytes / request.erasable.chunk().rowCount());
        return (isLocal(source.rowFile) ? 0 : source.rowFile.size())
                + storedBytes
                + (long) (COLUMN_COPY_COUNT * keptBytes);
    }

    private boolean isLocal(Blob file) {
        return file.replicas().contains(node.getName());
    }

    private void readKeptRows(Request request, Source source, IdSet erasedIds, RowCollector collector) {
        byte[] columnBytes = source.columnFile == null ? null : transfer.loadBytes(source.columnFile);
        Corrections corrections = loadMissingCorrections(request, source);
        BlobStore.FileReader<Boolean> reader = bytes -> copyKeptRows(
                request,
                source,
                ChunkFile.open(bytes, source.rowFile.name()),
                columnBytes == null
                        ? null
                        : new ColumnFile(
                                new ArrayByteSource(columnBytes),
                                Objects.requireNonNull(source.columnFile).name()),
                corrections,
                erasedIds,
                collector);
        boolean isIntact;
        if (isLocal(source.rowFile)) {
            isIntact = store.streamBlob(source.rowFile.name(), Scheduler.WorkClass.BACKGROUND, reader);
        } else {
            byte[] rowBytes = transfer.loadBytes(source.rowFile);
            isIntact = node.scheduler()
                    .runWork(Scheduler.WorkClass.BACKGROUND, () -> reader.readFile(new ArrayByteSource(rowBytes)));
        }
        if (!isIntact) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "the remaining rows of " + source.rowFile.name() + " on " + node.getName()
                            + " differ from their checksum");
        }
    }

    /** Returns whether the rows have the expected checksum. The partial file of a lost chunk does if it lacks only erased rows. */
    private static boolean copyKeptRows(
            Request request,
            Source source,
            ChunkFile file,
            @Nullable ColumnFile columnFile,
            Corrections corrections,
            IdSet erasedIds,
            RowCollector collector)
            throws IOException {
        InputReaders.ErasableChunk listed = source.listed;
        CorrectedColumns columns = new CorrectedColumns(columnFile, source.firstId, corrections);
        long firstId = Math.max(source.firstUsedId, request.boundaryIds[0]);
        long lastId = Math.min(source.lastUsedId, request.findEndId() - 1);
        IdSet usedIds = source.usedIds == null ? null : IdSet.fromBytes(source.usedIds);
        int blockRowCount = Math.max(1, BLOCK_BYTES / Float.BYTES / file.getDimension());
        long contentHash = 0;
        for (int start = 0; start < file.getRowCount(); start += blockRowCount) {
            RowBlock rows = file.readRows(start, Math.min(blockRowCount, file.getRowCount() - start), source.firstId);
            contentHash +=
                    InputChecksum.sumContents(source.firstId, rows, id -> listed == null || !erasedIds.containsId(id));
            int[] keptRows = IntStream.range(0, rows.getRowCount())
                    .filter(row -> rows.getId(row) >= firstId
                            && rows.getId(row) <= lastId
                            && (usedIds == null || usedIds.containsId(rows.getId(row)))
                            && !erasedIds.containsId(rows.getId(row)))
                    .toArray();
            collector.addRows(
                    rows,
                    keptRows,
                    columns.readValues(
                            Arrays.stream(keptRows).mapToLong(rows::getId).toArray()),
                    RowGroups.createRange(0, keptRows.length));
        }
        return contentHash
                == (listed == null
                        ? BlobNames.getContentHash(source.rowFile.name())
                        : listed.chunk().selectRevision(listed.revision()).computeLiveContentHash());
    }

    private static List<Integer> countRows(Request request, RowBlock rows) {
        List<Integer> rowCounts = new ArrayList<>();
        int row = 0;
        for (int index = 1; index < request.boundaryIds.length; index++) {
            int start = row;
            while (row < rows.getRowCount() && rows.getId(row) < request.boundaryIds[index]) {
                row++;
            }
            rowCounts.add(row - start);
        }
        return rowCounts;
    }

    private Blob writeRows(Request request, RowBlock rows, ChunkIds ids, boolean hasColumns) {
        try (TemporaryFile file =
                store.createTemporaryFile((long) rows.getRowCount() * rows.getDimension() * Float.BYTES)) {
            return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                String name = request.createName(
                        BlobKind.CHUNK, rows, hasColumns, InputChecksum.sumContents(rows.getId(0), rows, _ -> true));
                ChunkFile.write(output, name, rows.getDimension(), rows.getValues(), ids);
                return name;
            }));
        }
    }

    /** Returns the corrections of {@code rows} that are not folded into their new column file. */
    private List<ChunkCorrection> countLaterCorrections(InputReaders.ErasableChunk erasable, RowBlock rows) {
        List<ChunkCorrection> later = new ArrayList<>();
        for (ChunkCorrection correction : erasable.chunk().corrections()) {
            if (correction.revision() > erasable.revision()) {
                Corrections loaded = edits.loadCorrections(erasable.chunk().withEdits(List.of(), List.of(correction)));
                int rowCount = node.scheduler()
                        .runWork(
                                Scheduler.WorkClass.BACKGROUND,
                                () -> loaded.selectRows(rows.getRowCount(), rows::getId)
                                        .cardinality());
                if (rowCount > 0) {
                    later.add(new ChunkCorrection(correction.revision(), correction.editFileName(), rowCount));
                }
            }
        }
        return later;
    }

    private Blob writeColumns(Request request, RowBlock rows, ColumnSet columns, ChunkIds ids) {
        try (TemporaryFile file = store.createTemporaryFile(columns.countBytes())) {
            return file.commitAs(file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                String name = request.createName(BlobKind.LABELS, rows, true, columns.computeHash());
                ColumnFile.writeColumns(output, name, columns, ids);
                return name;
            }));
        }
    }

    /** Returns {@code deletions}, which have {@code deletedIds}, for a chunk of {@code rows}. Their checksums depend on its first id. */
    private static List<ChunkDeletion> sumDeletions(
            RowBlock rows, List<ChunkDeletion> deletions, List<IdSet> deletedIds) {
        BitSet deletedRows = new BitSet();
        List<ChunkDeletion> result = new ArrayList<>();
        for (int index = 0; index < deletions.size(); index++) {
            IdSet ids = deletedIds.get(index);
            int previousCount = deletedRows.cardinality();
            IntStream.range(0, rows.getRowCount())
                    .filter(row -> ids.containsId(rows.getId(row)))
                    .forEach(deletedRows::set);
            int lastLiveRow = deletedRows.previousClearBit(rows.getRowCount() - 1);
            if (deletedRows.cardinality() > previousCount) {
                result.add(new ChunkDeletion(
                        deletions.get(index).revision(),
                        deletions.get(index).editFileName(),
                        deletedRows.cardinality() - previousCount,
                        InputChecksum.sumContents(rows.getId(0), rows, ids::containsId),
                        lastLiveRow < 0 ? 0 : rows.getId(deletedRows.nextClearBit(0)),
                        lastLiveRow < 0 ? -1 : rows.getId(lastLiveRow)));
            }
        }
        return result;
    }

    /**
     * The files that hold the rows of a chunk from {@code firstId} on, of which those from {@code firstUsedId} to {@code lastUsedId} are used.
     *
     * @param listed null if the files stem from a lost compaction or merge, and so may lack rows that the catalog counts
     * @param usedIds null, or the encoded {@link IdSet} to which the used rows are limited. No other source has them, but it can span them
     */
    record Source(
            Blob rowFile,
            @Nullable Blob columnFile,
            long firstId,
            InputReaders.@Nullable ErasableChunk listed,
            long firstUsedId,
            long lastUsedId,
            @SinceLevel(FeatureLevels.LEVEL_2) byte @Nullable [] usedIds) {
        /** The rows of a lost chunk come from its partial file. */
        static Source fromChunk(Catalog catalog, InputReaders.ErasableChunk erasable) {
            Chunk chunk = erasable.chunk();
            String columnName = chunk.labelBlobName();
            return new Source(
                    PartialChunks.findBlob(catalog, chunk.blobName()).orElse(catalog.requireBlob(chunk.blobName())),
                    columnName == null ? null : catalog.requireBlob(columnName),
                    chunk.firstId(),
                    erasable,
                    chunk.firstId(),
                    chunk.getLastId(),
                    null);
        }

        Source withUsedIds(long newFirstId, long newLastId) {
            return new Source(rowFile, columnFile, firstId, listed, newFirstId, newLastId, null);
        }

        Source withUsedIds(IdSet ids) {
            return new Source(rowFile, columnFile, firstId, listed, ids.getMinId(), ids.getMaxId(), ids.toBytes());
        }

        long getColumnBytes() {
            return columnFile == null ? 0 : columnFile.size();
        }

        long findFoldedRevision() {
            return columnFile == null ? 0 : BlobNames.getFoldedRevision(columnFile.name());
        }
    }

    /**
     * Asks for chunk {@code index} of the open import {@code ownerId}.
     *
     * @param erasable has the edits of the rows, and the kind of their column file
     * @param sources ordered by their first used id
     * @param boundaryIds ascending; the chunk gets the ids from the first of them to below the last
     * @param acceptsOmission true if values that contradict the schema may be dropped, and otherwise null. Without it, an orphaned source
     *     with such a value gets {@link ErrorCode#INVALID_REQUEST}
     */
    record Request(
            long ownerId,
            int index,
            String datasetKey,
            InputReaders.ErasableChunk erasable,
            List<Source> sources,
            long[] boundaryIds,
            @SinceLevel(FeatureLevels.LEVEL_2) @Nullable Boolean acceptsOmission) {
        boolean forbidsOmission() {
            return acceptsOmission == null && sources.stream().anyMatch(source -> source.listed == null);
        }

        long findEndId() {
            return boundaryIds[boundaryIds.length - 1];
        }

        /** A name states a folded revision only if the chunk has a column file, so that a recovery can tell when that is missing. */
        String createName(BlobKind kind, RowBlock rows, boolean hasColumns, long contentHash) {
            long foldedRevision = LongStream.concat(
                            sources.stream().mapToLong(Source::findFoldedRevision),
                            erasable.chunk().selectRevision(erasable.revision()).corrections().stream()
                                    .mapToLong(ChunkCorrection::revision))
                    .reduce(0, Math::max);
            return BlobNames.getReplacementName(
                    ownerId,
                    kind,
                    index,
                    datasetKey,
                    rows.getId(0),
                    rows.getId(rows.getRowCount() - 1),
                    hasColumns ? foldedRevision : 0,
                    contentHash);
        }
    }

    /** The new chunk, which is null if it has no row, its files, and its row count between each two neighbouring boundary ids. */
    record Result(@Nullable Chunk chunk, List<Blob> blobs, List<Integer> rowCounts) {
        static Result createEmpty(Request request) {
            return new Result(null, List.of(), Collections.nCopies(request.boundaryIds.length - 1, 0));
        }
    }
}
