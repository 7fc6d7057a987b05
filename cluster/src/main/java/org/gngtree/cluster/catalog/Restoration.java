package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.cluster.config.FeatureLevels;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** What the import of a restore records of its manifest. {@code parts} and {@code files} are by index, and arrive in batches. */
public record Restoration(
        long nextRowId,
        int partCount,
        int fileCount,
        SortedMap<Integer, ExportedPart> parts,
        SortedMap<Integer, ExportedFile> files,

        @SinceLevel(FeatureLevels.LEVEL_2) @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
        SortedSet<Long> lostContentHashes) {
    public Restoration {
        parts = TreePMap.fromSortedMap(parts);
        files = TreePMap.fromSortedMap(files);
    }

    /** Throws if {@code dataset} exists, since its ids could collide with the export's. */
    public static void checkAbsent(Catalog catalog, String dataset) {
        if (catalog.datasets().containsKey(dataset)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "dataset '" + dataset + "' already exists; restore under another name, or delete it first");
        }
    }

    /** Creates the dataset from {@code source}, which has a chunk for each index. File ids continue those of a deleted namesake. */
    void createDataset(CatalogEditor editor, Import source) {
        checkAbsent(editor.getBase(), source.dataset());
        if (source.chunks().size() != partCount || parts.size() != partCount || files.size() != fileCount) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "restore " + source.id() + " has " + source.chunks().size() + " of " + partCount + " parts");
        }
        Dataset dataset = editor.createDataset(source.dataset(), source.dimension());
        List<InputFile> presentFiles = new ArrayList<>();
        List<FileIdentity> removedFiles = new ArrayList<>();
        DatasetEdits edits = DatasetEdits.NONE.addLostContents(lostContentHashes);
        long fileId = dataset.input().lastFileId();
        int firstPart = 0;
        NavigableMap<Integer, List<MergedFile>> mergedFilesByPart = new TreeMap<>();
        for (ExportedFile file : files.values()) {
            FileIdentity exported = file.identity();
            FileIdentity identity = new FileIdentity(
                    ++fileId,
                    exported.name(),
                    exported.removed(),
                    exported.fingerprint(),
                    exported.chunks(),
                    exported.vectorDigest(),
                    exported.columnDigest());
            edits = edits.withRecordedState(fileId, file.state());
            if (file.mergedRowCount() != null) {
                firstPart += file.partCount();
                mergedFilesByPart
                        .computeIfAbsent(firstPart - 1, _ -> new ArrayList<>())
                        .add(new MergedFile(identity, file.firstRowId(), file.mergedRowCount()));
                continue;
            }
            List<Chunk> chunks = IntStream.range(firstPart, firstPart + file.partCount())
                    .mapToObj(index -> createChunk(source, index))
                    .toList();
            firstPart += file.partCount();
            InputFile restored = new InputFile(
                    fileId,
                    identity.name(),
                    identity.fingerprint(),
                    chunks,
                    editor.getNextId(),
                    null,
                    identity.vectorDigest(),
                    identity.columnDigest());
            if (!chunks.isEmpty()) {
                presentFiles.add(restored);
            }
            if (identity.removed()) {
                removedFiles.add(identity);
            } else if (!restored.toIdentity().equals(identity)) {
                edits = edits.putFile(new EditedFile(identity, file.firstRowId()));
            }
        }
        mergedFilesByPart.forEach((index, members) ->
                presentFiles.add(InputFile.fromMergedFiles(members, createChunk(source, index), editor.getNextId())));
        presentFiles.sort(Comparator.comparingLong(InputFile::id));
        editor.putDataset(dataset.withInput(new DatasetInput(
                List.copyOf(presentFiles),
                nextRowId,
                fileId,
                List.of(),
                List.copyOf(removedFiles),
                source.getSchema(),
                edits)));
    }

    private Chunk createChunk(Import source, int index) {
        ExportedPart part = Objects.requireNonNull(parts.get(index));
        Import.Part rows = Objects.requireNonNull(source.chunks().get(index));
        Import.Part columns = source.labels().get(index);
        return new Chunk(
                rows.blobName(),
                part.firstId(),
                rows.rowCount(),
                columns == null ? null : columns.blobName(),
                rows.absentIdCount(),
                columns == null ? null : columns.omitsLabels(),
                List.of());
    }

    /** Throws unless {@code chunk} stems from a part of the manifest, whose SHA-256 is then its digest. */
    void checkChunk(long importId, StoredChunk chunk) {
        ExportedPart part = parts.get(chunk.index());
        if (part == null || !part.sha256().equals(chunk.digest())) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "import " + importId + " is a restore, and accepts only the parts of its export");
        }
    }
}
