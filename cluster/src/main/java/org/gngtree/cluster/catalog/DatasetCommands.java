package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The commands that change imports, datasets and their retained versions. */
public final class DatasetCommands {
    private DatasetCommands() {}

    /** Returns import {@code importId}, or throws if it is committed or aborted. */
    public static Import requireOpenImport(Catalog catalog, long importId) {
        Import openImport = catalog.requireImport(importId);
        if (openImport.state() != Import.State.OPEN) {
            String state = openImport.state().name().toLowerCase(Locale.ROOT);
            throw new ApiException(ErrorCode.CONFLICT, "import " + importId + " is already " + state);
        }
        return openImport;
    }

    private static void checkDimension(Catalog catalog, String name, int dimension) {
        Dataset dataset = catalog.datasets().get(name);
        if (dataset != null && dataset.dimension() != dimension) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "the rows have dimension " + dimension + ", but dataset '" + name + "' has dimension "
                            + dataset.dimension());
        }
    }

    private static void checkLabels(Import openImport) {
        if (openImport.labels().isEmpty()) {
            return;
        }
        SortedSet<Integer> indexes = new TreeSet<>(openImport.chunks().keySet());
        indexes.addAll(openImport.labels().keySet());
        for (int index : indexes) {
            int rowCount = countRows(openImport.chunks().get(index));
            int labelCount = countRows(openImport.labels().get(index));
            if (rowCount != labelCount) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "chunk " + index + " of import " + openImport.id() + " has " + rowCount + " rows and "
                                + labelCount + " labels; an import with labels needs one for every row");
            }
        }
    }

    private static int countRows(Import.@Nullable Part part) {
        return part == null ? 0 : part.rowCount();
    }

    /** Opens an import and returns its id. {@code parameters} describes the request that {@code key} stands for. */
    public record BeginImport(
            String key,
            String parameters,
            String dataset,
            int dimension,
            int maxChunkRowCount,
            Import.SourceFiles files)
            implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("import/" + dataset + "/" + key, parameters, () -> {
                checkDimension(editor.getBase(), dataset, dimension);
                long id = editor.allocateId();
                editor.putImport(Import.createOpen(id, dataset, dimension, maxChunkRowCount, files));
                return id;
            });
        }
    }

    /** The rows or the labels of a chunk, durable on all their replicas. Only rows carry a {@code fileName}. */
    public record StoredChunk(
            int index, int rowCount, Blob blob, @Nullable String fileName) {

        public StoredChunk(int index, int rowCount, Blob blob) {
            this(index, rowCount, blob, null);
        }

        public StoredChunk withFileName(@Nullable String newFileName) {
            return new StoredChunk(index, rowCount, blob, newFileName);
        }
    }

    /** Records rows and labels of an open import. */
    public record AddChunks(long importId, List<StoredChunk> chunks) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import openImport = requireOpenImport(editor.getBase(), importId);
            for (StoredChunk chunk : chunks) {
                Import.Part part =
                        new Import.Part(chunk.index(), chunk.blob().name(), chunk.rowCount(), chunk.fileName());
                Import.Part previous = openImport.selectParts(part.blobName()).get(part.index());
                if (previous == null) {
                    openImport = openImport.withPart(part);
                    editor.putBlob(chunk.blob());
                } else if (!previous.equals(part)) {
                    throw new ApiException(
                            ErrorCode.CONFLICT,
                            "chunk " + chunk.index() + " of import " + importId + " is already stored with other "
                                    + (BlobNames.isLabels(part.blobName()) ? "labels" : "rows or another file name"));
                }
            }
            editor.putImport(openImport);
            return 0;
        }
    }

    /** Appends chunks 0 to {@code chunkCount - 1} to the dataset, which it creates if necessary. */
    public record CommitImport(long importId, int chunkCount) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Catalog catalog = editor.getBase();
            if (catalog.requireImport(importId).state().isCommitted()) {
                return 0;
            }
            Import openImport = requireOpenImport(catalog, importId);
            SortedMap<Integer, Import.Part> chunks = openImport.chunks();
            if (chunks.size() != chunkCount || (chunkCount > 0 && chunks.lastKey() != chunkCount - 1)) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "chunk_count is " + chunkCount + ", but import " + importId + " has " + chunks.size()
                                + " chunks" + (chunks.isEmpty() ? "" : " with indexes up to " + chunks.lastKey()));
            }
            checkLabels(openImport);
            String name = openImport.dataset();
            checkDimension(catalog, name, openImport.dimension());
            // A cut-off node may still serve a deleted namesake, which min_version must be able to exclude.
            long lastVersionNumber = catalog.deletedVersionNumbers().getOrDefault(name, 0L);
            Dataset dataset = catalog.datasets()
                    .getOrDefault(name, Dataset.createEmpty(name, openImport.dimension(), lastVersionNumber));
            dataset.input().checkDuplicates(openImport);
            editor.putDataset(dataset.withInput(dataset.input().appendImport(openImport, editor.getNextId())));
            editor.putImport(openImport.closeAs(Import.State.COMMITTED));
            return 0;
        }
    }

    /** Records that the client of a committed import has reported the commit to its user. */
    public record AcknowledgeImport(long importId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            Import committedImport = editor.getBase().requireImport(importId);
            if (!committedImport.state().isCommitted()) {
                throw new ApiException(ErrorCode.CONFLICT, "import " + importId + " is not committed");
            }
            editor.putImport(committedImport.closeAs(Import.State.ACKNOWLEDGED));
            return 0;
        }
    }

    /** Discards an open import. */
    public record AbortImport(long importId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            if (editor.getBase().requireImport(importId).state() != Import.State.ABORTED) {
                Import openImport = requireOpenImport(editor.getBase(), importId);
                openImport.chunks().values().forEach(chunk -> editor.removeBlob(chunk.blobName()));
                openImport.labels().values().forEach(labels -> editor.removeBlob(labels.blobName()));
                editor.putImport(openImport.closeAs(Import.State.ABORTED));
            }
            return 0;
        }
    }

    /** Hides a file from later builds. Its chunks stay until no retained version and no earlier build reads them. */
    public record RemoveFile(String key, String dataset, long fileId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("remove/" + dataset + "/" + key, "a file removal", () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                if (fileId < 1 || fileId > current.input().lastFileId()) {
                    throw new ApiException(ErrorCode.NOT_FOUND, "dataset '" + dataset + "' has no file " + fileId);
                }
                editor.putDataset(current.withInput(current.input().removeFile(fileId, editor.getNextId())));
                return 0;
            });
        }
    }

    /** Removes a dataset that no build needs. The key stops a delayed duplicate from removing a later namesake. */
    public record DeleteDataset(String key, String dataset) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("delete/" + dataset + "/" + key, "a deletion", () -> {
                for (Build build : editor.getBase().builds().values()) {
                    if (!build.state().isFinal()
                            && build.specification().dataset().equals(dataset)) {
                        throw new ApiException(
                                ErrorCode.CONFLICT,
                                "build " + build.id() + " needs dataset '" + dataset + "'; cancel it or wait for it");
                    }
                }
                editor.removeDataset(editor.getBase().requireDataset(dataset));
                return 0;
            });
        }
    }

    /** Sets how many versions a dataset keeps. The key stops a delayed duplicate from undoing a later change. */
    public record SetRetention(String key, String dataset, int versionCount) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("retention/" + dataset + "/" + key, "a retention change", () -> {
                editor.putDataset(editor.getBase().requireDataset(dataset).retainVersions(versionCount));
                return 0;
            });
        }
    }

    /** Publishes a retained version under the next number, so that version numbers only ever grow. */
    public record RollBack(String key, String dataset, long version) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("rollback/" + dataset + "/" + key, "a rollback to version " + version, () -> {
                Dataset current = editor.getBase().requireDataset(dataset);
                Version target = current.requireVersion(version);
                Dataset changed = current.appendVersion(target.buildId(), target.shardCount(), target.treeDigest());
                editor.putDataset(changed);
                return changed.lastVersionNumber();
            });
        }
    }
}
