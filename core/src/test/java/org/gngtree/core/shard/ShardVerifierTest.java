package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.filter.LeafCodes;
import org.gngtree.core.filter.Region;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.Checksums;
import org.gngtree.core.io.FileHeader;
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
    private final TestIndex sharded = buildIndex(SUBTREE_ROW_LIMIT);
    private final TestIndex single = buildIndex(ROW_COUNT);
    private final Subtree subtree = single.subtrees().getFirst().getFirst();

    ShardVerifierTest() throws IOException {}

    /** Stores the rows in leaf order, so that a test can address those of a leaf directly. */
    private TestIndex buildIndex(int subtreeRowLimit) throws IOException {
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
                new TestIndex(single.manifest(), changed.files(), List.of()), "the row checksum is", "summary differs");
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
        assertProblems(rewriteShards(single, ROW_COUNT), "do not ascend");
    }

    @Test
    void reportsOversizedLeaf() throws IOException {
        single.subtrees().getFirst().set(0, new Subtree(TreeNode.createLeaf(0, rows, 0, ROW_COUNT), rows));
        assertProblems(rewriteShards(single, ROW_COUNT), "has 600 rows, above the leaf size 16");
    }

    @Test
    void reportsAnotherShardsFile() throws IOException {
        assertProblems(new TestIndex(sharded.manifest(), sharded.files().reversed(), List.of()), "summary differs");
    }

    @Test
    void reportsWrongLeafMetadata() throws IOException {
        assertProblems(
                replaceFirstLeaf((leaf, _) -> copyNode(
                        leaf,
                        leaf.maxId(),
                        new Region(
                                leaf.region().box(),
                                leaf.region().centre(),
                                leaf.region().radius() * 0.999),
                        leaf.codeChecksum(),
                        leaf.repeatedRow(),
                        List.of())),
                "outside the ball of node root/");
        assertProblems(
                replaceFirstLeaf((leaf, _) -> copyNode(
                        leaf, leaf.maxId() - 1, leaf.region(), leaf.codeChecksum(), leaf.repeatedRow(), List.of())),
                "outside the id range");
        assertProblems(
                replaceFirstLeaf((leaf, _) -> copyNode(
                        leaf,
                        leaf.maxId(),
                        leaf.region(),
                        leaf.codeChecksum(),
                        new RepeatedRow(new float[DIMENSION], new long[] {2}),
                        List.of())),
                "the repeated row");
    }

    @Test
    void reportsWrongProjectedCodes() throws IOException {
        // Every float32 value is about 3, so the directions are longer than 1 and the bounds are wrong.
        byte[] projectedCodes = new byte[ROW_COUNT * 200];
        Arrays.fill(projectedCodes, (byte) 0x40);
        assertProblems(
                replaceSections((leaf, _) -> leaf, projectedCodes),
                "the projected codes of leaf",
                "can lengthen a vector");
    }

    @Test
    void reportsWrongCodesOfARawLeaf() throws IOException {
        // A value outside its cell makes the leaf raw.
        subtree.rows().getValues()[1] = 50;
        assertThat(replaceFirstLeaf((leaf, _) -> leaf).verifyShards())
                .noneMatch(problem -> problem.contains("the codes of leaf"));
        assertProblems(replaceFirstLeaf(ShardVerifierTest::changeFirstCode), "the codes of leaf");
    }

    /** The codes of a packed leaf are part of its values. */
    @Test
    void reportsWrongCodesOfAPackedLeaf() throws IOException {
        assertThat(replaceFirstLeaf((leaf, _) -> leaf).verifyShards()).isEmpty();
        assertProblems(replaceFirstLeaf(ShardVerifierTest::changeFirstCode), "the hash differs");
    }

    private static ShardNode changeFirstCode(ShardNode leaf, byte[] codes) {
        codes[0] ^= 1;
        int checksum = Checksums.computeCrc(codes, 0, leaf.rowCount() * LeafCodes.getBytesPerRow(DIMENSION));
        return copyNode(leaf, leaf.maxId(), leaf.region(), checksum, leaf.repeatedRow(), List.of());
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

    /** Copies the single shard section by section, with its first leaf and its codes changed by {@code fault}. */
    private TestIndex replaceFirstLeaf(BiFunction<ShardNode, byte[], ShardNode> fault) throws IOException {
        return replaceSections(fault, new byte[0]);
    }

    private TestIndex replaceSections(BiFunction<ShardNode, byte[], ShardNode> fault, byte[] projectedCodes)
            throws IOException {
        FileHeader header = ShardWriter.createHeader(TestIndex.INSTANCE_ID);
        SectionReader reader =
                new SectionReader(new ArrayByteSource(single.files().getFirst()), header);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        SectionWriter writer = new SectionWriter(file, header);
        writer.writeFrame(reader.readFrame());
        byte[] footer = reader.readFooter(Long.BYTES);
        byte[] contentKey = reader.readFrame();
        writer.writeFrame(contentKey);
        reader.extendSalt(Buffers.wrap(contentKey).getLong());
        writer.extendSalt(Buffers.wrap(contentKey).getLong());
        reader.skipBytes(Buffers.wrap(footer).getLong());
        long rowPosition = writer.getPosition();
        SubtreeEncoder encoder = new SubtreeEncoder(subtree, new RowEncoder(writer, DIMENSION));
        Buffers.wrap(footer).putLong(writer.getPosition() - rowPosition);
        ShardNode root = ShardNode.fromBytes(reader.readFrame(), DIMENSION);
        writer.writeFrame(mapFirstLeaf(root, leaf -> fault.apply(leaf, encoder.getCodes()))
                .toBytes());
        reader.skipFrame();
        writer.writeFrame(encoder.getRecordSizes());
        reader.skipBytes(encoder.getCodes().length);
        writer.writeBytes(encoder.getCodes());
        reader.skipFrame();
        writer.writeFrame(projectedCodes);
        writer.writeFrame(reader.readFrame());
        writer.writeFrame(reader.readFrame());
        writer.writeFooter(footer);
        return new TestIndex(single.manifest(), List.of(file.toByteArray()), List.of());
    }

    private static ShardNode mapFirstLeaf(ShardNode node, UnaryOperator<ShardNode> mapper) {
        if (node.isLeaf()) {
            return mapper.apply(node);
        }
        List<ShardNode> children = new ArrayList<>(node.children());
        children.set(0, mapFirstLeaf(children.getFirst(), mapper));
        return copyNode(node, node.maxId(), node.region(), 0, node.repeatedRow(), children);
    }

    private static ShardNode copyNode(
            ShardNode node,
            long maxId,
            Region region,
            int codeChecksum,
            RepeatedRow repeatedRow,
            List<ShardNode> children) {
        return new ShardNode(
                node.childIndex(),
                node.firstRow(),
                node.rowCount(),
                node.minId(),
                maxId,
                region,
                codeChecksum,
                repeatedRow,
                children);
    }
}
