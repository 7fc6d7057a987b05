package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.SectionReader;
import org.gngtree.core.io.SectionWriter;
import org.gngtree.core.tree.Hyperbox;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeFixtures;
import org.gngtree.core.tree.TreeNode;
import org.junit.jupiter.api.Test;

/** Plants faults that carry valid checksums, as a bug in the builder or the writer would, and expects each to be named. */
class ShardVerifierTest {
    private static final int ROW_COUNT = 600;
    private static final int DIMENSION = 4;
    private static final int LEAF_SIZE = 16;
    private static final int SUBTREE_ROW_LIMIT = 200;

    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, DIMENSION);
    private final TestIndex sharded = buildIndex(rows, SUBTREE_ROW_LIMIT);
    private final TestIndex single = buildIndex(rows, ROW_COUNT);
    private final Subtree subtree = single.subtrees().getFirst().getFirst();

    ShardVerifierTest() throws IOException {}

    /** Stores the rows in leaf order, so that a test can address those of a leaf directly. */
    private static TestIndex buildIndex(RowBlock rows, int subtreeRowLimit) throws IOException {
        TestIndex index = TestIndex.build(rows, LEAF_SIZE, subtreeRowLimit);
        index.subtrees().forEach(subtrees -> subtrees.replaceAll(TreeFixtures::copyInLeafOrder));
        return index;
    }

    @Test
    void acceptsValidShards() throws IOException {
        assertThat(sharded.verifyShards()).isEmpty();
        assertThat(single.verifyShards()).isEmpty();
    }

    @Test
    void reportsRowOutsideItsBoxes() throws IOException {
        subtree.rows().getValues()[0] = 50;
        assertProblems(
                rewriteShards(single, ROW_COUNT), "outside the box of node root", "outside the box of the manifest");
    }

    @Test
    void reportsRowThatChangedInsideItsBox() throws IOException {
        Hyperbox box = subtree.root().getLeaves().getFirst().box();
        subtree.rows().getValues()[0] = (box.lower()[0] + 2 * box.upper()[0]) / 3;
        TestIndex changed = rewriteShards(single, ROW_COUNT);
        assertProblems(changed, "the hash differs");
        assertProblems(
                new TestIndex(single.manifest(), changed.files(), changed.subtrees()),
                "the row checksum is",
                "summary differs");
    }

    @Test
    void reportsRowInTheWrongLeaf() throws IOException {
        System.arraycopy(
                subtree.rows().getValues(),
                (ROW_COUNT - 1) * DIMENSION,
                subtree.rows().getValues(),
                0,
                DIMENSION);
        single.subtrees().getFirst().set(0, new Subtree(recomputeNode(subtree.root(), subtree.rows()), subtree.rows()));
        assertThat(rewriteShards(single, ROW_COUNT).verifyShards())
                .isNotEmpty()
                .allMatch(problem -> problem.contains("is assigned to child"));
    }

    @Test
    void reportsRowInTheWrongSubtree() throws IOException {
        Subtree first = sharded.subtrees().getFirst().getFirst();
        System.arraycopy(
                sharded.subtrees().getLast().getLast().rows().getValues(),
                0,
                first.rows().getValues(),
                0,
                DIMENSION);
        sharded.subtrees().getFirst().set(0, new Subtree(recomputeNode(first.root(), first.rows()), first.rows()));
        assertProblems(rewriteShards(sharded, SUBTREE_ROW_LIMIT), "of upper node 0, but is assigned to child");
    }

    @Test
    void reportsRepeatedId() throws IOException {
        TreeNode leaf = subtree.root().getLeaves().stream()
                .filter(node -> node.rowCount() > 2)
                .findFirst()
                .orElseThrow();
        subtree.rows().getIds()[leaf.firstRow() + 1] = subtree.rows().getIds()[leaf.firstRow()];
        assertProblems(rewriteShards(single, ROW_COUNT), "has a repeated id");
    }

    @Test
    void reportsOversizedLeaf() throws IOException {
        single.subtrees().getFirst().set(0, new Subtree(TreeNode.createLeaf(0, rows, 0, ROW_COUNT), rows));
        assertProblems(rewriteShards(single, ROW_COUNT), "has 600 rows, above the leaf size 16");
    }

    @Test
    void reportsAnotherShardsFile() throws IOException {
        assertProblems(
                new TestIndex(sharded.manifest(), sharded.files().reversed(), sharded.subtrees()), "summary differs");
    }

    @Test
    void reportsWrongBall() throws IOException {
        double radius = openSingleSubtree().getRegion().radius();
        assertProblems(
                replaceBytes(
                        Buffers.allocate(Double.BYTES).putDouble(radius),
                        Buffers.allocate(Double.BYTES).putDouble(radius * 0.999)),
                "outside the ball of node root");
    }

    @Test
    void reportsWrongIdRange() throws IOException {
        IndexNode leaf = openSingleSubtree().getRoot().listLeaves().getFirst();
        assertProblems(
                replaceBytes(
                        Buffers.allocate(Integer.BYTES + 2 * Long.BYTES)
                                .putInt(leaf.rowCount())
                                .putLong(leaf.minId())
                                .putLong(leaf.maxId()),
                        Buffers.allocate(Integer.BYTES + 2 * Long.BYTES)
                                .putInt(leaf.rowCount())
                                .putLong(leaf.minId())
                                .putLong(leaf.maxId() - 1)),
                "outside the id range");
    }

    /** Takes one frame, such as one of codes, from the index of the same tree with one value moved inside its leaf's box. */
    @Test
    void reportsEachFrameThatEncodesAnotherRow() throws IOException {
        assertWrongFramesAreReported(single);
    }

    @Test
    void reportsAnExactLeafThatEncodesAnotherRow() throws IOException {
        float[] values = new float[ROW_COUNT * DIMENSION];
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < values.length; index++) {
            values[index] = 1 + random.nextInt(15) * Math.ulp(1f);
        }
        assertWrongFramesAreReported(buildIndex(RowBlock.wrap(DIMENSION, 0, values), ROW_COUNT));
    }

    private static void assertWrongFramesAreReported(TestIndex single) throws IOException {
        Subtree subtree = single.subtrees().getFirst().getFirst();
        assertThat(writeFrames(single, readFrames(single)).verifyShards()).isEmpty();
        Hyperbox box = subtree.root().getLeaves().getFirst().box();
        float[] values = subtree.rows().getValues();
        float original = values[0];
        values[0] = original - box.lower()[0] > box.upper()[0] - original ? box.lower()[0] : box.upper()[0];
        List<byte[]> wrongFrames = readFrames(rewriteShards(single, ROW_COUNT));
        values[0] = original;
        int plantedCount = 0;
        for (int index = 0; index < wrongFrames.size(); index++) {
            List<byte[]> frames = readFrames(single);
            if (!Arrays.equals(frames.set(index, wrongFrames.get(index)), wrongFrames.get(index))) {
                assertProblems(writeFrames(single, frames), "differs from the encoding of its rows");
                plantedCount++;
            }
        }
        assertThat(plantedCount).isPositive();
    }

    private static void assertProblems(TestIndex index, String... expectedFragments) throws IOException {
        assertThat(String.join("\n", index.verifyShards())).contains(expectedFragments);
    }

    private static TestIndex rewriteShards(TestIndex index, int targetRowCount) throws IOException {
        return TestIndex.writeShards(index.manifest().getUpperTree(), targetRowCount, index.subtrees());
    }

    /** Recomputes boxes and hashes, so that only the assignment is wrong. */
    private static TreeNode recomputeNode(TreeNode node, RowBlock nodeRows) {
        return node.isLeaf()
                ? TreeNode.createLeaf(node.childIndex(), nodeRows, node.firstRow(), node.rowCount())
                : TreeNode.createInnerNode(
                        node.childIndex(),
                        node.splitter(),
                        node.children().stream()
                                .map(child -> recomputeNode(child, nodeRows))
                                .toList());
    }

    private IndexSubtree openSingleSubtree() throws IOException {
        return ShardIndex.open(new ArrayByteSource(single.files().getFirst()), TestIndex.INSTANCE_ID)
                .getSubtrees()
                .getFirst();
    }

    /** Copies the single index file, with {@code replacement} for each occurrence of {@code original} in a frame. */
    private TestIndex replaceBytes(ByteBuffer original, ByteBuffer replacement) throws IOException {
        HexFormat hex = HexFormat.ofDelimiter(" ");
        return writeFrames(
                single,
                readFrames(single).stream()
                        .map(frame -> hex.parseHex(hex.formatHex(frame)
                                .replace(hex.formatHex(original.array()), hex.formatHex(replacement.array()))))
                        .toList());
    }

    /** Returns the frames of the only subtree's tree part. */
    private static List<byte[]> readFrames(TestIndex index) throws IOException {
        IndexDirectory.Part part = findTreePart(index);
        SectionReader reader = part.openReader(new ArrayByteSource(index.files().getFirst()));
        List<byte[]> frames = new ArrayList<>();
        while (reader.getPayloadPosition() < part.position() + part.size()) {
            frames.add(reader.readFrame());
        }
        return frames;
    }

    /** Replaces the result of {@link #readFrames} with {@code frames} of the same total size. */
    private static TestIndex writeFrames(TestIndex single, List<byte[]> frames) throws IOException {
        IndexDirectory.Part part = findTreePart(single);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        SectionWriter writer = new SectionWriter(output, IndexFormat.RELOCATABLE.createHeader(TestIndex.INSTANCE_ID));
        output.reset();
        writer.startPart(part.key());
        for (byte[] frame : frames) {
            writer.writeFrame(frame);
        }
        assertThat((long) output.size()).isEqualTo(part.size());
        byte[] file = single.files().getFirst().clone();
        System.arraycopy(output.toByteArray(), 0, file, (int) part.position(), output.size());
        return new TestIndex(single.manifest(), List.of(file), single.subtrees());
    }

    private static IndexDirectory.Part findTreePart(TestIndex index) throws IOException {
        return IndexDirectory.readFrom(new ArrayByteSource(index.files().getFirst()), TestIndex.INSTANCE_ID)
                .entries()
                .getFirst()
                .tree();
    }
}
