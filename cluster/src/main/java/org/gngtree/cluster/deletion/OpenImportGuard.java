package org.gngtree.cluster.deletion;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.gngtree.api.ApiException;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Import;
import org.gngtree.cluster.catalog.ImportCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.FilterParser;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.ImportChecker;

/** Aborts the open imports whose commit would bring back what an edit is about to delete or correct. See journal/K602-deletion-misses-rows.md. */
record OpenImportGuard(NodeContext node, RowMatcher matcher) {
    private static final String ABORT_REASON =
            "a deletion or correction has matched some of its stored rows, which its commit would have restored;"
                    + " edit those rows in the source, and import it again";
    private static final String LOSS_REASON =
            "the catalog was restored, and the workers no longer have some of its stored rows; import them again";

    /** Returns false if an import was closed after {@code catalog}, so that the edit must be planned again. */
    boolean abortMatchingImports(Catalog catalog, String datasetName, Filter filter) {
        Dataset dataset = catalog.requireDataset(datasetName);
        for (Import source : catalog.imports().values()) {
            // A closed import has no column files.
            if (!source.dataset().equals(datasetName)
                    || source.labels().isEmpty()
                    || !hasValidSchema(catalog, source)) {
                continue;
            }
            try {
                Set<String> matchedNames = matcher.filterChunks(
                                catalog,
                                listNewChunks(dataset, source),
                                FilterParser.parseFilter(filter, dataset.getSchema()))
                        .keySet();
                if (!matchedNames.isEmpty()) {
                    List<String> editedContents = source.labels().values().stream()
                            .filter(columns -> matchedNames.contains(columns.blobName()))
                            .flatMap(columns -> findContent(source, columns).stream())
                            .distinct()
                            .toList();
                    node.catalogClient()
                            .submitCommand(new ImportCommands.AbortImport(
                                    source.id(),
                                    ABORT_REASON,
                                    catalog.resolveFeatureLevel() >= FeatureLevels.LEVEL_2 ? editedContents : null));
                }
            } catch (ApiException error) {
                if (hasLostColumnsInRestore(catalog, source)) {
                    Tasks.tryAction(
                            "Aborting import " + source.id(),
                            () -> node.catalogClient()
                                    .submitCommand(new ImportCommands.AbortImport(source.id(), LOSS_REASON)));
                }
                if (node.catalogClient().readLatest().requireImport(source.id()).state() != Import.State.OPEN) {
                    return false;
                }
                throw new ApiException(
                        error.getCode(),
                        "cannot search the open import %d; repeat the request, or run 'gngtree import abort %d': %s"
                                .formatted(source.id(), source.id(), error.getMessage()),
                        error);
            }
        }
        return true;
    }

    /** A restore revives an import that has ended since the backup, but not its files. See journal/K1105-revived-import-blocks-edits.md. */
    private boolean hasLostColumnsInRestore(Catalog catalog, Import source) {
        return source.id() <= catalog.findEpoch().computeIdFloor()
                && ImportChecker.hasLostBlob(
                        node,
                        source.labels().values().stream()
                                .map(columns -> catalog.requireBlob(columns.blobName()))
                                .toList());
    }

    /** An import whose schema contradicts the dataset's can never commit, and the filter does not apply to its columns. */
    private static boolean hasValidSchema(Catalog catalog, Import source) {
        try {
            source.computeDatasetSchema(catalog);
            return true;
        } catch (ApiException _) {
            return false;
        }
    }

    /** Returns the content prefix of the file that {@code columns} belong to. */
    private static Optional<String> findContent(Import source, Import.Part columns) {
        return Optional.ofNullable(source.chunks().get(columns.index()))
                .map(Import.Part::fileName)
                .map(name -> source.files().fingerprints().get(name))
                .map(FileIdentity::getContentPrefix);
    }

    /** Returns the stored column files as chunks, without those of files whose bytes the dataset holds, which the commit never appends. */
    private static List<Chunk> listNewChunks(Dataset dataset, Import source) {
        Set<String> heldContents = source.files().allowsDuplicates()
                        || source.files().fingerprints().isEmpty()
                        || Boolean.TRUE.equals(source.files().replacesFiles())
                ? Set.of()
                : dataset.input().listHeldContents();
        return source.labels().values().stream()
                .filter(columns -> findContent(source, columns)
                        .filter(heldContents::contains)
                        .isEmpty())
                // The filter reads only the column file, and the rows may not be stored yet.
                .map(columns -> new Chunk(columns.blobName(), 0, columns.rowCount(), columns.blobName()))
                .toList();
    }
}
