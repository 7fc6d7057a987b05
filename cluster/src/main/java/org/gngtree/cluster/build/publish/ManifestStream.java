package org.gngtree.cluster.build.publish;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gngtree.cluster.catalog.Blob;
import org.gngtree.cluster.catalog.BuildKey;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.query.cache.VersionLoader;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobTransfer;
import org.gngtree.cluster.storage.ManifestCache;
import org.gngtree.core.shard.ManifestParts;
import org.gngtree.core.shard.ShardPlan;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/**
 * Sends a large manifest to all nodes while its shards are built, so that the commit waits only for the last summaries. The upper tree
 * goes with the first shard, and the summaries whenever half of the remaining shards have finished. See journal/short-commit.md. Not thread-safe.
 */
final class ManifestStream implements AutoCloseable {
    private final NodeContext node;
    private final BlobTransfer transfer;
    private final VersionLoader versionLoader;
    private final BuildKey key;
    private final int shardCount;
    private final List<BlobTransfer.Offer> offers = new ArrayList<>();
    private final Map<Integer, byte[]> unsentSummaries = new HashMap<>();
    private byte[] unsentTree = {};

    /** Null once the first shard has finished. */
    private @Nullable CompletableFuture<byte[]> treeEncoding;

    private long unsentBytes;

    ManifestStream(
            NodeContext node,
            BlobTransfer transfer,
            VersionLoader versionLoader,
            BuildKey key,
            UpperTree tree,
            ShardPlan plan) {
        this.node = node;
        this.transfer = transfer;
        this.versionLoader = versionLoader;
        this.key = key;
        shardCount = plan.getShardCount();
        treeEncoding =
                node.scheduler().startWork(Scheduler.WorkClass.MANIFEST, () -> ManifestParts.encodeTree(tree, plan));
    }

    /** {@code finishedCount} includes the shard {@code shardIndex}. */
    void addSummary(int shardIndex, byte[] summary, int finishedCount) {
        unsentSummaries.put(shardIndex, summary);
        unsentBytes += summary.length;
        boolean isFirst = treeEncoding != null;
        if (treeEncoding != null) {
            unsentTree = Tasks.joinUnwrapped(treeEncoding);
            unsentBytes += unsentTree.length;
            treeEncoding = null;
        }
        if (finishedCount < shardCount && (isFirst || unsentSummaries.size() >= shardCount - finishedCount)) {
            announceFullPart();
        }
    }

    /** Returns all parts, of which the nodes have yet to fetch the last, or none if the manifest is so small that it is sent whole. */
    List<Blob> finishParts() {
        if (!offers.isEmpty() && unsentBytes > 0) {
            offerPart();
        }
        return listParts();
    }

    @Override
    public void close() {
        offers.forEach(BlobTransfer.Offer::close);
    }

    /** A part below the size of one piece would cost every node more calls than it saves. */
    private void announceFullPart() {
        if (unsentBytes >= ManifestCache.getPieceBytes(node.settings()) && versionLoader.canPrefetchManifest()) {
            offerPart();
            List<Blob> parts = listParts();
            node.scheduler().startThread(() -> versionLoader.prefetchManifest(parts));
        }
    }

    private void offerPart() {
        byte[] summaries = ManifestParts.encodeSummaries(unsentSummaries);
        byte[] contents = Arrays.copyOf(unsentTree, unsentTree.length + summaries.length);
        System.arraycopy(summaries, 0, contents, unsentTree.length, summaries.length);
        // The order of the summaries differs between leaders, and a name must determine its contents.
        String name =
                key.getManifestName() + "-" + Long.toHexString(node.scheduler().getRandomLong());
        offers.add(transfer.openOffer(name, contents));
        unsentTree = new byte[0];
        unsentSummaries.clear();
        unsentBytes = 0;
    }

    private List<Blob> listParts() {
        return offers.stream().map(BlobTransfer.Offer::getBlob).toList();
    }
}
