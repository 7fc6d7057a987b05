package org.gngtree.cluster.build.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Inheritance;
import org.gngtree.cluster.catalog.ShardLayout;
import org.gngtree.cluster.catalog.Version;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.SubtreeSummary;
import org.jspecify.annotations.Nullable;

/**
 * Finds the codebooks that a shard has lost together with its codebook file, by their hashes in the manifests of the dataset's other
 * versions. Thread-safe. See journal/K360-lost-codebooks.md.
 */
public final class CodebookRecovery {
    private final CodebookStore store;
    private final ManifestCache manifests;

    public CodebookRecovery(CodebookStore store, ManifestCache manifests) {
        this.store = store;
        this.manifests = manifests;
    }

    /** Like {@link CodebookStore#findForRepair}. Throws while a codebook is only in an unreadable index file of an earlier version. */
    public @Nullable ParentShard findForRepair(Catalog catalog, String indexName, ShardSummary summary) {
        long buildId = BlobNames.getOwnerId(indexName);
        ParentShard parent = CodebookStore.findForRepair(catalog, indexName, summary);
        if (parent == null
                || !hasReplacedFiles(catalog, buildId)
                || catalog.resolveFeatureLevel() < FeatureLevels.LEVEL_2) {
            return parent;
        }
        Set<Long> missingHashes = collectHashes(summary);
        store.loadEntry(parent.codebooks()).candidates().forEach(codebook -> missingHashes.remove(codebook.getHash()));
        List<Blob> sources = new ArrayList<>();
        Set<Long> inheritedHashes = new HashSet<>();
        for (Version version : catalog.requireDataset(
                        catalog.requireBuild(buildId).specification().dataset())
                .versions()) {
            if (version.buildId() == buildId || missingHashes.isEmpty()) {
                continue;
            }
            Manifest manifest =
                    manifests.getManifest(catalog, version.buildId()).manifest();
            for (int shardIndex = 0; shardIndex < version.shardCount(); shardIndex++) {
                Set<Long> hashes = collectHashes(manifest.getSummary(shardIndex));
                hashes.retainAll(missingHashes);
                if (!hashes.isEmpty()) {
                    sources.add(catalog.requireBlob(
                            catalog.getBuildKey(version.buildId()).getIndexName(shardIndex)));
                    inheritedHashes.addAll(version.buildId() < buildId ? hashes : Set.of());
                }
            }
        }
        KeptCodebooks recovered = new KeptCodebooks(store.collectCodebooks(sources).values().stream()
                .flatMap(entry -> KeptCodebooks.fromBytes(entry).candidates().stream())
                .filter(codebook -> missingHashes.remove(codebook.getHash()))
                .toList());
        if (inheritedHashes.stream().anyMatch(missingHashes::contains)) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "a codebook of " + indexName + " is only in unreadable index files");
        }
        return new ParentShard(parent.codebooks(), null, parent.expectedSummary(), recovered.toBytes());
    }

    /** See {@link CodebookStore#replaceLostFile}. The original files have every codebook that a shard has kept. */
    private static boolean hasReplacedFiles(Catalog catalog, long buildId) {
        ShardLayout layout = catalog.shardLayouts().get(buildId);
        Inheritance inheritance = layout == null ? null : layout.inheritance();
        return inheritance != null && inheritance.version().id() == buildId;
    }

    private static Set<Long> collectHashes(ShardSummary summary) {
        return summary.decodeSubtrees().stream()
                .map(SubtreeSummary::codebookHash)
                .collect(Collectors.toCollection(HashSet::new));
    }
}
