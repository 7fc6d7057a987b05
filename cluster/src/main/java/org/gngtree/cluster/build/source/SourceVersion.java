package org.gngtree.cluster.build.source;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.SnapshotChunks;
import org.gngtree.core.shard.Manifest;

/**
 * The version whose row files a build reads.
 *
 * @param slices those of all its row files
 * @param indexedPartitions the indexes of the build's chunk slices whose live rows the version has
 * @param laterEdits those that the build applies and the version lacks
 */
record SourceVersion(
        BuildKey key, Manifest manifest, List<RowFileSlice> slices, BitSet indexedPartitions, List<Edit> laterEdits) {
    static SourceVersion create(Catalog catalog, SourceInput input, BuildKey key, Manifest manifest) {
        long[] firstIds = listIndexedChunks(catalog, input.buildId(), key.id()).stream()
                .mapToLong(Chunk::findFirstLiveId)
                .toArray();
        BitSet indexedPartitions = new BitSet();
        for (int index = 0; index < input.partitions().size(); index++) {
            long firstId = input.partitions().get(index).chunk().findFirstLiveId();
            indexedPartitions.set(index, Arrays.binarySearch(firstIds, firstId) >= 0);
        }
        Build.Specification build = catalog.requireBuild(input.buildId()).specification();
        List<Edit> laterEdits = catalog.requireDataset(build.dataset())
                .input()
                .edits()
                .listEdits(catalog.requireBuild(key.id()).specification().resolveRevision(), build.resolveRevision());
        return new SourceVersion(
                key,
                manifest,
                RowFileSlice.sliceShards(manifest.getPlan(), input.dimension()),
                indexedPartitions,
                laterEdits);
    }

    /** Returns those chunks of the input of {@code buildId} that the earlier build {@code sourceId} has read too. */
    static List<Chunk> listIndexedChunks(Catalog catalog, long buildId, long sourceId) {
        return SnapshotChunks.selectForBuild(catalog, buildId)
                .selectInputOf(sourceId)
                .listChunks();
    }
}
