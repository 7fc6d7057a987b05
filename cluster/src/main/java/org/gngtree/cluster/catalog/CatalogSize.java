package org.gngtree.cluster.catalog;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * The estimated heap of a catalog, or of an addition to it. See journal/K748-open-imports.md.
 *
 * @param copyBytes the size of one decoded copy
 */
public record CatalogSize(long copyBytes, long blobCount) {
    public static final CatalogSize ZERO = new CatalogSize(0, 0);

    private static final long BYTES_PER_BLOB = 240;

    /** With a content fingerprint, and without the name. */
    private static final long BYTES_PER_FILE = 280;

    /** Any other record in a map or a list, with the headers of its strings. */
    private static final long BYTES_PER_ENTRY = 150;

    private static final long BYTES_PER_BUILD = 1024;

    /** A worker's index of the files on its own disk. */
    private static final long BYTES_PER_LOCAL_REPLICA = 200;

    /** Visits each record except the blobs. */
    public static CatalogSize measureCatalog(Catalog catalog) {
        return new CatalogSize(
                catalog.blobs().size() * BYTES_PER_BLOB
                        + catalog.builds().size() * BYTES_PER_BUILD
                        + sumBytes(catalog.datasets().values(), dataset -> measureInput(dataset.input()))
                        + sumBytes(catalog.imports().values(), CatalogSize::measureImport)
                        + sumBytes(catalog.idempotentResults().values(), CatalogSize::measureResult),
                catalog.blobs().size());
    }

    /** Returns what a client's import adds to {@code catalog} with {@code action}: {@link #ZERO} for a repetition, and for other commands. */
    public static CatalogSize measureGrowth(Catalog catalog, Command action) {
        return switch (action) {
            case ImportCommands.BeginImport begin
            when begin.findImport(catalog).isEmpty() -> measureNewImport(begin.createImport(0));
            case ImportCommands.AddChunks addition
            when catalog.isOwnerActive(addition.importId()) ->
                addition.chunks().stream()
                        .filter(chunk ->
                                !catalog.blobs().containsKey(chunk.blob().name()))
                        .map(chunk -> new CatalogSize(BYTES_PER_BLOB + measureEntry(chunk.fileName()), 1))
                        .reduce(ZERO, CatalogSize::addSize);
            case ExportCommands.AddManifestEntries entries ->
                new CatalogSize(
                        measureManifest(entries.parts().size(), entries.files().values()), 0);
            default -> ZERO;
        };
    }

    /** Returns the heap of a listing. The names of merged files are decoded for each one. */
    public static long measureFiles(List<ImportedFile> files) {
        return sumBytes(files, file -> measureEntry(file.name()));
    }

    public static long measureIdentities(List<FileIdentity> files) {
        return sumBytes(files, CatalogSize::measureIdentity);
    }

    public CatalogSize addSize(CatalogSize other) {
        return new CatalogSize(copyBytes + other.copyBytes, blobCount + other.blobCount);
    }

    public CatalogSize subtractSize(CatalogSize other) {
        return new CatalogSize(copyBytes - other.copyBytes, blobCount - other.blobCount);
    }

    /** Returns the heap on a node with {@code role}, in a cluster of {@code workerCount} workers. */
    public long computeNodeBytes(NodeRole role, int workerCount) {
        if (role == NodeRole.COORDINATOR) {
            // The state machine holds a second copy.
            return 2 * copyBytes;
        }
        long replicaCount = blobCount * Catalog.MAX_REPLICA_COUNT / Math.max(workerCount, Catalog.MAX_REPLICA_COUNT);
        return copyBytes + replicaCount * BYTES_PER_LOCAL_REPLICA;
    }

    /** A restore announces its entries, so one that cannot fit is refused before the first. */
    private static CatalogSize measureNewImport(Import opened) {
        Restoration restoration = opened.options().restoration();
        long partCount = restoration == null ? 0 : restoration.partCount();
        long fileCount = restoration == null ? 0 : restoration.fileCount();
        return new CatalogSize(
                measureImport(opened) + partCount * (BYTES_PER_BLOB + 3 * BYTES_PER_ENTRY) + fileCount * BYTES_PER_FILE,
                partCount);
    }

    private static long measureInput(DatasetInput input) {
        return measureSchema(input.declaredSchema())
                + sumBytes(
                        input.files(),
                        file -> BYTES_PER_FILE
                                + measureText(file.name())
                                + (file.merged() == null ? 0 : file.merged().countBytes()))
                + sumBytes(input.removedFiles(), CatalogSize::measureIdentity)
                + sumBytes(input.edits().editedFiles().values(), file -> measureIdentity(file.identity()));
    }

    private static long measureImport(Import stored) {
        Restoration restoration = stored.options().restoration();
        return BYTES_PER_ENTRY
                + measureSchema(stored.options().declaredSchema())
                + sumBytes(
                        stored.files().fingerprints().entrySet(),
                        file -> measureEntry(file.getKey()) + measureText(file.getValue()))
                + sumBytes(stored.chunks().values(), part -> measureEntry(part.fileName()))
                + sumBytes(stored.labels().values(), part -> measureEntry(part.fileName()))
                + sumBytes(stored.matchedFiles(), file -> measureEntry(file.name()))
                + (restoration == null
                        ? 0
                        : measureManifest(
                                restoration.parts().size(), restoration.files().values()));
    }

    private static long measureManifest(int partCount, Collection<ExportedFile> files) {
        return 2 * BYTES_PER_ENTRY * partCount + sumBytes(files, file -> measureIdentity(file.identity()));
    }

    private static long measureResult(Catalog.IdempotentResult result) {
        Refusal refusal = result.refusal();
        return BYTES_PER_ENTRY + measureEntry(refusal == null ? result.parameters() : refusal.message());
    }

    private static long measureIdentity(FileIdentity file) {
        return BYTES_PER_FILE + measureText(file.name()) + file.chunks().size() * BYTES_PER_ENTRY;
    }

    private static long measureSchema(@Nullable DatasetSchema schema) {
        return schema == null
                ? 0
                : sumBytes(schema.vectorColumns(), CatalogSize::measureEntry)
                        + sumBytes(schema.attributeColumns(), column -> measureEntry(column.name()));
    }

    private static long measureEntry(@Nullable String text) {
        return BYTES_PER_ENTRY + measureText(Objects.requireNonNullElse(text, ""));
    }

    /**
     * Includes the text's share of encoded snapshots, since it may be incompressible. A node holds the previous snapshot while it encodes
     * the next, and that one twice. See journal/K1052-snapshot-memory.md.
     */
    private static long measureText(String text) {
        return text.length() + 2L * text.getBytes(StandardCharsets.UTF_8).length;
    }

    private static <T> long sumBytes(@Nullable Collection<T> records, ToLongFunction<T> sizeFunction) {
        return records == null ? 0 : records.stream().mapToLong(sizeFunction).sum();
    }
}
