package org.gngtree.core.shard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.gng.Splitter;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileHeader;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.TreeHash;
import org.gngtree.core.tree.UpperTree;
import org.jspecify.annotations.Nullable;

/** Everything about one index except its shards' contents: the upper tree and each shard's summary. Immutable. */
public final class Manifest {
    /** Its plan follows from {@link ShardPlan#pack}. */
    private static final int VERSION_INITIAL = 1;

    private static final int VERSION_WITH_PLAN = 2;

    private static final int FRAME_OVERHEAD_BYTES = 3 * Integer.BYTES;

    private final UpperTree upperTree;

    private final ShardPlan plan;
    private final List<ShardSummary> summaries;
    private final long leafCount;
    private final int maxLeafSize;

    private Manifest(UpperTree upperTree, ShardPlan plan, List<ShardSummary> summaries) {
        this.upperTree = upperTree;
        this.plan = plan;
        this.summaries = List.copyOf(summaries);
        if (summaries.size() != plan.getShardCount()) {
            throw new IllegalArgumentException(
                    "got %d shard summaries, expected %d".formatted(summaries.size(), plan.getShardCount()));
        }
        long leafSum = 0;
        int leafSizeMax = 0;
        for (int shard = 0; shard < summaries.size(); shard++) {
            List<ShardSummary.SubtreeTotals> subtrees = summaries.get(shard).decodeTotals();
            checkRowCounts(upperTree, shard, plan.getTreeNodeIds(shard), subtrees);
            for (ShardSummary.SubtreeTotals subtree : subtrees) {
                leafSum += subtree.leafCount();
                leafSizeMax = Math.max(leafSizeMax, subtree.maxLeafSize());
            }
        }
        this.leafCount = leafSum;
        this.maxLeafSize = leafSizeMax;
    }

    /**
     * Creates the manifest of a complete upper tree.
     *
     * @param summaries one for each shard of {@code plan}, in order
     * @throws IllegalArgumentException if a subtree's row count differs from the upper tree's
     */
    public static Manifest create(UpperTree upperTree, ShardPlan plan, List<ShardSummary> summaries) {
        return new Manifest(upperTree, plan, summaries);
    }

    /** Creates the manifest with the plan of {@link ShardPlan#pack}. */
    public static Manifest create(UpperTree upperTree, long targetRowCount, List<ShardSummary> summaries) {
        return create(upperTree, ShardPlan.pack(upperTree, targetRowCount), summaries);
    }

    /** A manifest identifies itself by its tree digest, so it has no instance id. */
    private static FileHeader createHeader(int version) {
        return new FileHeader("manifest", version, "");
    }

    private static void checkRowCounts(
            UpperTree tree, int shard, int[] treeNodeIds, List<ShardSummary.SubtreeTotals> subtrees) {
        long[] expected = Arrays.stream(treeNodeIds)
                .mapToLong(treeNodeId -> tree.getSpec(treeNodeId).rowCount())
                .toArray();
        long[] actual = subtrees.stream()
                .mapToLong(ShardSummary.SubtreeTotals::rowCount)
                .toArray();
        if (!Arrays.equals(expected, actual)) {
            throw new IllegalArgumentException("shard %d has subtrees of %s rows, expected %s"
                    .formatted(shard, Arrays.toString(actual), Arrays.toString(expected)));
        }
    }

    /** Returns null for a node without rows. */
    private static byte @Nullable [] hashUpperNode(UpperTree tree, int treeNodeId, byte[][] subtreeHashes) {
        Splitter splitter = tree.getSplitter(treeNodeId);
        if (splitter == null) {
            return subtreeHashes[treeNodeId];
        }
        int[] childNodeIds = tree.getChildNodeIds(treeNodeId);
        return TreeHash.hashInnerNode(
                splitter, childIndex -> hashUpperNode(tree, childNodeIds[childIndex], subtreeHashes));
    }

    public UpperTree getUpperTree() {
        return upperTree;
    }

    public ShardPlan getPlan() {
        return plan;
    }

    public ShardSummary getSummary(int shard) {
        return summaries.get(shard);
    }

    /** Returns the root's {@link TreeHash} in hexadecimal. Each call hashes the upper tree, which most nodes never need. */
    public String getTreeDigest() {
        byte[][] subtreeHashes = new byte[upperTree.getTreeNodeCount()][];
        for (int shard = 0; shard < summaries.size(); shard++) {
            int[] treeNodeIds = plan.getTreeNodeIds(shard);
            List<ShardSummary.SubtreeTotals> subtrees = summaries.get(shard).decodeTotals();
            for (int index = 0; index < treeNodeIds.length; index++) {
                subtreeHashes[treeNodeIds[index]] = subtrees.get(index).hash();
            }
        }
        byte[] rootHash = hashUpperNode(upperTree, UpperTree.ROOT_NODE_ID, subtreeHashes);
        return HexFormat.of().formatHex(rootHash == null ? TreeHash.hashEmptyTree() : rootHash);
    }

    public long getRowCount() {
        return summaries.stream().mapToLong(ShardSummary::getRowCount).sum();
    }

    /** See {@link RowChecksum}. */
    public long getRowChecksum() {
        return summaries.stream().mapToLong(ShardSummary::getRowChecksum).sum();
    }

    public long getLeafCount() {
        return leafCount;
    }

    public int getMaxLeafSize() {
        return maxLeafSize;
    }

    /**
     * Returns the file: the header, a frame with the plan (in version 1: int64 target row count and int32 shard count), a frame with the upper tree,
     * and one frame for each shard's summary.
     */
    public byte[] toBytes() {
        List<byte[]> frames = new ArrayList<>(List.of(encodePlan(plan), upperTree.toBytes()));
        summaries.forEach(summary -> frames.add(summary.toBytes()));
        return encodeFile(chooseVersion(plan), frames);
    }

    static int chooseVersion(ShardPlan plan) {
        return plan.getTargetRowCount().isPresent() ? VERSION_INITIAL : VERSION_WITH_PLAN;
    }

    static byte[] encodePlan(ShardPlan plan) {
        OptionalLong targetRowCount = plan.getTargetRowCount();
        return targetRowCount.isEmpty()
                ? plan.toBytes()
                : Buffers.allocate(Long.BYTES + Integer.BYTES)
                        .putLong(targetRowCount.getAsLong())
                        .putInt(plan.getShardCount())
                        .array();
    }

    static byte[] encodeFile(int version, List<byte[]> frames) {
        FileHeader header = createHeader(version);
        ByteArrayOutputStream output = new ByteArrayOutputStream(header.toBytes().length
                + frames.stream()
                        .mapToInt(frame -> FRAME_OVERHEAD_BYTES + frame.length)
                        .sum());
        try {
            SectionWriter writer = new SectionWriter(output, header);
            for (byte[] frame : frames) {
                writer.writeFrame(frame);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("an in-memory write cannot fail", exception);
        }
        return output.toByteArray();
    }

    public static Manifest fromBytes(byte[] bytes) throws IOException {
        ByteSource source = new ArrayByteSource(bytes);
        int version = Math.clamp(FileHeader.readHeader(source).formatVersion(), VERSION_INITIAL, VERSION_WITH_PLAN);
        SectionReader reader = new SectionReader(source, createHeader(version));
        byte[] planBytes = reader.readFrame();
        UpperTree upperTree = UpperTree.fromBytes(reader.readFrame());
        ShardPlan plan = version == VERSION_INITIAL
                ? ShardPlan.pack(upperTree, Buffers.wrap(planBytes).getLong())
                : ShardPlan.fromBytes(upperTree, planBytes);
        List<ShardSummary> summaries = new ArrayList<>();
        while (summaries.size() < plan.getShardCount()) {
            summaries.add(ShardSummary.fromBytes(reader.readFrame()));
        }
        reader.checkEndOfFile();
        return new Manifest(upperTree, plan, summaries);
    }
}
