package org.gngtree.cluster.migration;

import java.util.List;
import java.util.Optional;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.BlobNames;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.cluster.storage.Conversions;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.migration.ShardFileReader;
import org.gngtree.core.tree.Subtree;

/** The conversions of the shard files of release 0.1.0, each of which becomes an index file and a row file. */
public final class ShardConversions implements Conversions {
    @Override
    public boolean isUncommittedOutput(Catalog catalog, String name) {
        return (BlobKind.INDEX.matchesName(name) || BlobKind.ROWS.matchesName(name))
                && catalog.blobs().containsKey(BlobNames.getSiblingName(name, BlobKind.SHARD));
    }

    @Override
    public boolean isConverted(Catalog catalog, String name) {
        return BlobKind.SHARD.matchesName(name)
                && catalog.blobs().containsKey(BlobNames.getSiblingName(name, BlobKind.INDEX));
    }

    @Override
    public Optional<BlobStore.FileReader<List<RowBlock>>> findRowReader(String name) {
        return BlobKind.SHARD.matchesName(name)
                ? Optional.of(source -> ShardFileReader.readSubtrees(source, name).stream()
                        .map(Subtree::rows)
                        .toList())
                : Optional.empty();
    }
}
