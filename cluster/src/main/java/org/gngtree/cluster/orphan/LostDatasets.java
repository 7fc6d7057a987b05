package org.gngtree.cluster.orphan;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Epoch;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.edit.EditScope;
import org.gngtree.cluster.membership.NodeContext;

/** Reads the orphaned edit files of datasets that a restore has lost, which no decision covers. See journal/K1113-lost-dataset-undoes-deletion.md. */
public record LostDatasets(NodeContext node, OrphanService orphans) {
    /** Returns the {@link EditScope#contentHashes} of the lost datasets with the name {@code dataset}. */
    public Set<Long> loadContentHashes(Catalog catalog, String dataset) {
        // A dataset precedes the lost namesakes of its own epoch and of later ones, and LostEdits covers those.
        long maxGeneration = catalog.datasets().containsKey(dataset)
                ? new Epoch(null, Epoch.computeNumber(catalog.getGeneration(dataset))).computeIdFloor()
                : catalog.findEpoch().computeIdFloor();
        if (catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2 || maxGeneration == 0) {
            return Set.of();
        }
        Set<String> keys = catalog.orphanReports().values().stream()
                .flatMap(report -> report.lastEditOwners().keySet().stream())
                .filter(key -> {
                    long generation = Catalog.recoverGeneration(dataset, key);
                    return generation > 0 && generation <= maxGeneration;
                })
                .collect(Collectors.toSet());
        SortedMap<String, List<String>> holdersByName = new TreeMap<>();
        orphans.collectFiles(catalog, keys.isEmpty() ? List.of() : catalog.listWorkers())
                .forEach((worker, files) -> files.sizes().keySet().stream()
                        .filter(name -> BlobKind.EDIT.matchesName(name) && !files.isTentative(name))
                        .filter(name -> BlobNames.findDatasetKey(name)
                                .filter(keys::contains)
                                .isPresent())
                        .forEach(name -> holdersByName
                                .computeIfAbsent(name, _ -> new ArrayList<>())
                                .add(worker)));
        return EditScope.uniteScopes(holdersByName.entrySet().stream()
                        .flatMap(file -> OrphanedEdits.loadFile(node, file.getKey(), file.getValue()).stream())
                        .toList())
                .contentHashes();
    }
}
