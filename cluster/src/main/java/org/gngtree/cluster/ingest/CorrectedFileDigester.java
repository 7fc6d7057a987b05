package org.gngtree.cluster.ingest;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.DatasetCommands;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.gngtree.cluster.column.ColumnSizes;
import org.gngtree.cluster.column.CorrectedColumns;
import org.gngtree.cluster.edit.Corrections;
import org.gngtree.cluster.edit.EditCache;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.MemoryPool;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.io.ArrayByteSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the column digest that a file's source has once it contains the corrections. Thread-safe. See journal/K1023-corrected-copy-with-more-columns.md. */
public record CorrectedFileDigester(NodeContext node, BlobTransfer transfer, EditCache edits) {
    private static final Logger LOG = LoggerFactory.getLogger(CorrectedFileDigester.class);

    /** No further chunk is read after this time, so that the removal of a large file ends within its request. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** The columns exist as the bytes of a file, decoded, and in the growing builders of the corrected ones. */
    private static final int COLUMN_COPY_COUNT = 5;

    /** Returns nothing if the file {@code fileId}, which must be unmerged and have all its rows, cannot be read in time. It must stay removable then. */
    public Optional<DatasetCommands.CorrectedDigest> computeDigest(Catalog catalog, String dataset, long fileId) {
        List<Chunk> chunks = catalog.requireDataset(dataset).input().files().stream()
                .filter(file -> file.id() == fileId && file.merged() == null)
                .flatMap(file -> file.chunks().stream())
                .toList();
        if (chunks.isEmpty() || chunks.stream().anyMatch(chunk -> chunk.labelBlobName() == null)) {
            return Optional.empty();
        }
        long startNanoTime = node.scheduler().getNanoTime();
        List<String> digests;
        try {
            digests = node.tasks().mapParallel(chunks, node.scheduler().getCoreCount(), chunk -> {
                if (node.tasks().hasElapsed(startNanoTime, TIMEOUT)) {
                    throw new ApiException(ErrorCode.UNAVAILABLE, "reading has exceeded " + TIMEOUT.toSeconds() + " s");
                }
                return digestChunk(catalog, chunk);
            });
        } catch (RuntimeException error) {
            LOG.warn(
                    "The corrected version of file {} of dataset {} will need --allow-duplicates: {}",
                    fileId,
                    dataset,
                    Tasks.toApiException(error).getMessage());
            return Optional.empty();
        }
        SequenceDigest digest = new SequenceDigest();
        for (int index = 0; index < chunks.size(); index++) {
            digest.addRows(digests.get(index), chunks.get(index).rowCount());
        }
        return Optional.of(
                new DatasetCommands.CorrectedDigest(catalog.getDatasetRevision(dataset), digest.formatDigest()));
    }

    private String digestChunk(Catalog catalog, Chunk chunk) {
        String name = Objects.requireNonNull(chunk.labelBlobName());
        long byteCount = COLUMN_COPY_COUNT * new ColumnSizes(node, edits).estimateColumnBytes(catalog, chunk);
        node.memory().checkAffordable(byteCount, "digesting the columns of chunk " + chunk.blobName());
        Corrections corrections = edits.loadCorrections(chunk);
        try (var _ = node.memory().reserveBytes(MemoryPool.IMPORTS, byteCount)) {
            byte[] contents = transfer.loadBytes(catalog.requireBlob(name));
            return node.scheduler().runWork(Scheduler.WorkClass.UPLOAD, () -> {
                Map<String, AttributeColumn> values = new CorrectedColumns(
                                new ColumnFile(new ArrayByteSource(contents), name), chunk.firstId(), corrections)
                        .readValues(LongStream.rangeClosed(chunk.firstId(), chunk.getLastId())
                                .toArray());
                return SequenceDigest.digestColumns(ColumnSet.fromColumns(values));
            });
        }
    }
}
