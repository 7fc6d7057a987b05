package org.gngtree.cluster.catalog;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The {@link BlobKind#PARTIAL} files of the catalog. Each belongs to a listed chunk, which has at most one. */
public final class PartialChunks {
    private PartialChunks() {}

    /** Returns the partial file of {@code blobName}, if that is a chunk and has one. */
    public static Optional<Blob> findBlob(Catalog catalog, String blobName) {
        if (!BlobKind.CHUNK.matchesName(blobName)) {
            return Optional.empty();
        }
        String prefix = BlobNames.getPartialPrefix(blobName);
        return Optional.ofNullable(TreePMap.fromSortedMap(catalog.blobs()).ceilingEntry(prefix))
                .map(Map.Entry::getValue)
                .filter(blob -> blob.name().startsWith(prefix));
    }

    /** Replaces the partial file of a chunk, or removes it if {@code partial} is null. */
    public record SetPartialChunk(
            String chunkName, @Nullable Blob partial) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            editor.removePartialChunk(chunkName);
            if (partial != null && editor.getBase().blobs().containsKey(chunkName)) {
                editor.putBlob(partial);
            }
            return 0;
        }
    }
}
