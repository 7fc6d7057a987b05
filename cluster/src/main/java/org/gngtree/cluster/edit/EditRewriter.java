package org.gngtree.cluster.edit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.catalog.EditMerges;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.membership.ImportKeepalive;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;

/** Writes edit files, and replaces listed ones. Runs on any node. Thread-safe. */
public final class EditRewriter {
    private final NodeContext node;
    private final BlobReplicator replicator;

    public EditRewriter(NodeContext node, BlobReplicator replicator) {
        this.node = node;
        this.replicator = replicator;
    }

    /** Runs {@code action} with a new import that owns its file, and which its command closes. */
    public long runWithOwner(Dataset dataset, LongUnaryOperator action) {
        long ownerId = openOwner(dataset);
        try {
            return ImportKeepalive.runWithKeepalive(node, ownerId, () -> action.applyAsLong(ownerId));
        } catch (ApiException error) {
            node.scheduler()
                    .startThread(() -> Tasks.tryAction(
                            "Aborting an edit",
                            () -> node.catalogClient().submitCommand(new ImportCommands.AbortImport(ownerId))));
            throw error;
        }
    }

    public Blob storeFile(long ownerId, String datasetKey, List<EditSection> sections) {
        EditFile file = EditFile.encodeSections(ownerId, datasetKey, sections);
        return replicator.replicateBytes(file.name(), file.contents());
    }

    /**
     * Replaces the consecutive edits of {@code sectionsByEdit} by one whose file has only the values that chunks still need. Returns false
     * if they have changed meanwhile.
     */
    public boolean replaceEdits(
            Dataset dataset, SequencedMap<Edit, List<EditSection>> sectionsByEdit, boolean replacesLostFile) {
        return runWithOwner(dataset, ownerId -> {
                    // An erasure that is released later awaits this owner's files, and this catalog reflects any
                    // earlier one.
                    Catalog catalog = node.getCatalog();
                    Map<Long, List<Chunk>> chunksByRevision =
                            EditMerges.listCorrectedChunks(catalog.requireDataset(dataset.name()));
                    List<EditSection> sections = new ArrayList<>();
                    Set<String> chunkNames = new HashSet<>();
                    sectionsByEdit.forEach((edit, editSections) -> {
                        List<Chunk> chunks = chunksByRevision.getOrDefault(edit.revision(), List.of());
                        chunks.forEach(chunk -> chunkNames.add(chunk.blobName()));
                        editSections.forEach(section -> sections.add(section.rewriteFor(edit, chunks)));
                    });
                    return node.catalogClient()
                            .submitCommand(new EditMerges.ReplaceEdits(
                                    dataset.name(),
                                    sectionsByEdit.keySet().stream()
                                            .map(Edit::fileName)
                                            .toList(),
                                    storeFile(ownerId, catalog.computeDatasetKey(dataset.name()), sections),
                                    Edit.Corrected.hashChunks(chunkNames.stream()),
                                    replacesLostFile));
                })
                > 0;
    }

    /** The dataset may have been replaced by one with another schema. The next attempt decides whether that refuses the request. */
    private long openOwner(Dataset dataset) {
        try {
            return node.catalogClient()
                    .submitCommand(
                            EditCommands.createOwner(dataset, node.scheduler().getRandomLong()));
        } catch (ApiException error) {
            throw new ApiException(ErrorCode.UNAVAILABLE, String.valueOf(error.getMessage()), error);
        }
    }
}
