package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.jspecify.annotations.Nullable;

/**
 * What an open export contains. Later imports, removals and edits of its dataset change none of it.
 *
 * @param chunks one per part, with the edits up to the revision of {@code pin}
 */
public record ExportSnapshot(long id, ExportPin pin, DatasetSchema schema, List<Chunk> chunks) {
    /** Throws unless {@code id} is an open export of {@code dataset}. */
    public static ExportPin requirePin(Catalog catalog, String dataset, long id) {
        ExportPin pin =
                catalog.requireDataset(dataset).input().edits().exports().get(id);
        if (pin == null) {
            Import owner = catalog.imports().get(id);
            throw new ApiException(
                    ErrorCode.NOT_FOUND,
                    "dataset '" + dataset + "' has no open export " + id
                            + (owner == null || owner.abortReason() == null ? "" : ": " + owner.abortReason()));
        }
        return pin;
    }

    public static ExportSnapshot fromCatalog(Catalog catalog, String dataset, long id) {
        ExportPin pin = requirePin(catalog, dataset, id);
        return new ExportSnapshot(
                id,
                pin,
                catalog.requireImport(id).getSchema(),
                selectLiveChunks(catalog.requireDataset(dataset).input().listChunks(id), pin));
    }

    public long countRows() {
        return chunks.stream().mapToLong(Chunk::countLiveRows).sum();
    }

    /** Returns the files in id order. {@code dataset} can be any state in which the export is open. See {@link DatasetInput#describeFiles} for {@code deletedIdLoader}. */
    public List<ExportedFile> listFiles(Dataset dataset, Function<Chunk, long[]> deletedIdLoader) {
        Map<Long, ExportedFile> mergedFiles = dataset.input().files().stream()
                .filter(file -> file.merged() != null && file.isInputOf(id))
                .flatMap(file -> describeMergedFiles(file, deletedIdLoader).stream())
                .collect(Collectors.toMap(file -> file.identity().id(), file -> file));
        Map<Long, InputFile> presentFiles = dataset.input().files().stream()
                .filter(file -> file.isInputOf(id))
                .collect(Collectors.toMap(InputFile::id, file -> file));
        return dataset.input().listIdentities().stream()
                .filter(identity -> identity.id() <= pin.lastFileId())
                .map(identity -> mergedFiles.containsKey(identity.id())
                        ? mergedFiles.get(identity.id())
                        : describeFile(
                                identity,
                                presentFiles.get(identity.id()),
                                dataset.input().edits().editedFiles().get(identity.id())))
                .toList();
    }

    /** Adds the states that the restored dataset cannot derive, since it has no edit files. A correction after the pin counts too. */
    public static List<ExportedFile> addStates(List<ExportedFile> files, FileStates states) {
        return files.stream()
                .map(file -> file.withState(findRecordedState(file, states)))
                .toList();
    }

    private static @Nullable FileState findRecordedState(ExportedFile file, FileStates states) {
        FileIdentity identity = file.identity();
        if (Objects.requireNonNullElse(file.mergedRowCount(), file.partCount()) == 0) {
            FileState recorded = states.getInput().edits().recordedStates().get(identity.id());
            return recorded == null || recorded.hasRows() ? null : recorded;
        }
        return states.hasCorrection(identity.id(), file.firstRowId(), file.firstRowId() + identity.countRows() - 1)
                ? FileState.CORRECTED
                : null;
    }

    private List<ExportedFile> describeMergedFiles(InputFile file, Function<Chunk, long[]> deletedIdLoader) {
        Chunk chunk = file.chunks().getFirst().selectRevision(pin.revision());
        long[] deletedIds = deletedIdLoader.apply(chunk);
        List<ExportedFile> files = new ArrayList<>();
        for (MergedFile member : file.decodeMergedFiles()) {
            MergedFile remaining =
                    member.withStoredRowCount(member.countLiveRows(deletedIds), /* keepsPathDigest= */ true);
            files.add(
                    chunk.countLiveRows() == 0
                            ? new ExportedFile(remaining.identity(), member.firstRowId(), 0)
                            : new ExportedFile(
                                    remaining.identity(),
                                    member.firstRowId(),
                                    files.isEmpty() ? 1 : 0,
                                    remaining.storedRowCount(),
                                    null));
        }
        return files;
    }

    /** A file without a remaining row loses its name, as it does in a compaction. */
    private ExportedFile describeFile(FileIdentity identity, @Nullable InputFile present, @Nullable EditedFile edited) {
        if (present == null) {
            return new ExportedFile(identity, edited == null ? 0 : edited.firstRowId(), 0);
        }
        int partCount = selectLiveChunks(present.chunks(), pin).size();
        EditedFile exported = new EditedFile(
                new FileIdentity(
                        identity.id(),
                        present.name(),
                        false,
                        identity.fingerprint(),
                        identity.chunks(),
                        identity.vectorDigest(),
                        identity.columnDigest()),
                edited == null ? present.chunks().getFirst().firstId() : edited.firstRowId());
        return new ExportedFile(
                (partCount == 0 ? exported.eraseName(/* keepsPathDigest= */ true) : exported).identity(),
                exported.firstRowId(),
                partCount);
    }

    private static List<Chunk> selectLiveChunks(List<Chunk> chunks, ExportPin pin) {
        return chunks.stream()
                .map(chunk -> chunk.selectRevision(pin.revision()))
                .filter(chunk -> chunk.countLiveRows() > 0)
                .toList();
    }
}
