package org.gngtree.cluster.deletion;

import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import org.gngtree.api.Filter;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.EditCommands;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.membership.CatalogClient;
import org.gngtree.cluster.orphan.OrphanService;
import org.gngtree.cluster.query.FilterParser;

/** Records the chunks of lost imports that an edit matches, so that no import of their source undoes it. See journal/K1042-lost-import-undoes-deletion.md. */
record LostImportGuard(CatalogClient catalogClient, OrphanService orphans) {
    void recordMatchingChunks(Catalog catalog, String datasetName, Filter filter) {
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2
                || catalog.orphanReports().values().stream().allMatch(report -> report.fileCount() == 0)) {
            return;
        }
        Dataset dataset = catalog.requireDataset(datasetName);
        SortedSet<Long> hashes =
                orphans.listMatchingHashes(catalog, FilterParser.parseFilter(filter, dataset.getSchema()));
        hashes.removeAll(Objects.requireNonNullElse(dataset.input().edits().lostContentHashes(), Set.of()));
        if (!hashes.isEmpty()) {
            catalogClient.submitCommand(new EditCommands.ResolveLostEdits(
                    datasetName, catalog.computeDatasetKey(datasetName), 0, null, hashes));
        }
    }
}
