package org.gngtree.cluster.edit;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ChunkCorrection;
import org.gngtree.cluster.catalog.ChunkDeletion;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.FileStates;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Memoizer;
import org.gngtree.cluster.storage.BlobTransfer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The decoded edit files that this node has needed. Any node fetches them from their replicas, without a coordinator. The methods can
 * wait for the network, so they must not run in a unit of work. Thread-safe.
 */
public final class EditCache {
    private static final Logger LOG = LoggerFactory.getLogger(EditCache.class);
    private static final int FETCH_CONCURRENCY = 8;

    private final NodeContext node;
    private final BlobTransfer transfer;
    private final Memoizer<String, Contents> contentsByFileName = new Memoizer<>();

    public EditCache(NodeContext node, BlobTransfer transfer) {
        this.node = node;
        this.transfer = transfer;
    }

    /** Returns the ids that the edit files {@code fileNames} delete. */
    public IdSet loadIds(List<String> fileNames) {
        return IdSet.uniteSets(
                loadFiles(fileNames).stream().map(Contents::deletedIds).toList());
    }

    /** Returns the ids that those of {@code edits} delete whose files are readable. A lost file stays listed for good. */
    public IdSet loadReadableIds(List<Edit> edits) {
        return IdSet.uniteSets(node.tasks()
                .mapParallel(
                        edits,
                        FETCH_CONCURRENCY,
                        edit -> tryRead(() -> loadIds(List.of(edit.fileName()))).orElseGet(IdSet::fromIds)));
    }

    /** Returns nothing if {@code reader} fails to read an edit file. */
    public static <T> Optional<T> tryRead(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (ApiException error) {
            LOG.warn("Continuing without an edit file: {}", error.getMessage());
            return Optional.empty();
        }
    }

    /** Returns the corrections of {@code edits}, which are consecutive. They apply to the values of a version from before the first. */
    public Corrections loadCorrections(List<Edit> edits) {
        return concatenateCorrections(edits.stream()
                .filter(edit -> edit.corrected() != null && edit.corrected().chunkHash() != 0)
                .map(Edit::fileName)
                .toList());
    }

    /** Returns the corrections that the column file of {@code chunk} lacks. They are valid for no other chunk. */
    public Corrections loadCorrections(Chunk chunk) {
        return concatenateCorrections(
                chunk.corrections().stream().map(ChunkCorrection::editFileName).toList());
    }

    private Corrections concatenateCorrections(List<String> fileNames) {
        return fileNames.isEmpty()
                ? Corrections.NONE
                : Corrections.concatenateAll(
                        loadFiles(fileNames).stream().map(Contents::corrections).toList());
    }

    /** Returns the ids of the rows that the {@link Chunk#deletions} of {@code chunk} hide, ascending. */
    public long[] listDeletedIds(Chunk chunk) {
        return loadFiles(chunk.deletions().stream()
                        .map(ChunkDeletion::editFileName)
                        .toList())
                .stream()
                .flatMapToLong(
                        contents -> Arrays.stream(contents.deletedIds.listIds(chunk.firstId(), chunk.getLastId())))
                .sorted()
                .toArray();
    }

    /** Returns the rows of {@code chunks}, which {@link SnapshotChunks#listChunks} has listed. */
    public LiveRows loadLiveRows(List<Chunk> chunks) {
        return new LiveRows(
                chunks,
                loadIds(chunks.stream()
                        .flatMap(chunk -> chunk.deletions().stream())
                        .map(ChunkDeletion::editFileName)
                        .distinct()
                        .toList()));
    }

    /** Returns the exact states of the files of {@code input}, which read the edit files on demand. */
    public FileStates createFileStates(DatasetInput input) {
        return new FileStates(input, new EditedRowLoader(this, input.edits()));
    }

    /** Frees the files that no chunk refers to any longer. A late query fetches them again. */
    public void discardUnusedFiles() {
        Set<String> usedNames = node.getCatalog().datasets().values().stream()
                .flatMap(dataset -> dataset.input().edits().edits().stream())
                .filter(edit -> edit.releaseId() == null)
                .map(Edit::fileName)
                .collect(Collectors.toSet());
        contentsByFileName.removeKeys(name -> !usedNames.contains(name));
    }

    private List<Contents> loadFiles(List<String> fileNames) {
        List<Contents> cached = fileNames.stream()
                .flatMap(name -> contentsByFileName.findValue(name).stream())
                .toList();
        return cached.size() == fileNames.size()
                ? cached
                : node.tasks()
                        .mapParallel(
                                fileNames,
                                FETCH_CONCURRENCY,
                                name -> contentsByFileName.getValue(name, () -> fetchContents(name)));
    }

    private Contents fetchContents(String name) {
        List<EditSection> sections = fetchSections(name);
        return new Contents(EditFile.uniteDeletedIds(sections), Corrections.fromSections(sections));
    }

    /** Reads the listed or recently replaced file {@code name} without keeping it. */
    public List<EditSection> fetchSections(String name) {
        Blob blob = node.catalogClient()
                .lookUp(catalog -> node.readerHolds()
                        .findBlob(catalog, name)
                        .orElseThrow(() -> new ApiException(
                                ErrorCode.UNAVAILABLE, "the catalog of " + node.getName() + " lacks file " + name)));
        return new EditFile(name, transfer.loadBytes(blob)).decodeSections();
    }

    private record Contents(IdSet deletedIds, Corrections corrections) {}
}
