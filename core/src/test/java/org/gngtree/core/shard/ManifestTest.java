package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.tree.TreeNode;
import org.gngtree.core.tree.UpperTree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestTest {
    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 5000, 9);

    @ParameterizedTest
    @ValueSource(ints = {1, 100, 700, 5000})
    void totalsDoNotDependOnSharding(int subtreeRowLimit) throws IOException {
        TreeNode root =
                TestIndex.build(rows, 32, 5000).subtrees().getFirst().getFirst().root();
        Manifest manifest = TestIndex.build(rows, 32, subtreeRowLimit).manifest();
        assertThat(manifest.getTreeDigest()).isEqualTo(HexFormat.of().formatHex(root.hash()));
        assertThat(manifest.getRowCount()).isEqualTo(5000);
        assertThat(manifest.getRowChecksum()).isEqualTo(RowChecksum.sumRows(rows));
        assertThat(manifest.getLeafCount()).isEqualTo(root.getLeaves().size());
        assertThat(manifest.getMaxLeafSize())
                .isEqualTo(root.getLeaves().stream()
                        .mapToInt(TreeNode::rowCount)
                        .max()
                        .orElseThrow());
    }

    @Test
    void planPacksEverySubtreeOnceIntoShardsOfSimilarSize() throws IOException {
        UpperTree tree = TestIndex.build(rows, 32, 100).manifest().getUpperTree();
        ShardPlan plan = ShardPlan.pack(tree, 500);
        assertThat(plan.getShardCount()).isEqualTo(10);
        assertThat(IntStream.range(0, 10)
                        .flatMap(shard -> Arrays.stream(plan.getTreeNodeIds(shard)))
                        .toArray())
                .isEqualTo(tree.getSubtreeNodeIds());
        for (int shard = 0; shard < 10; shard++) {
            assertThat(plan.getRowCount(shard)).isBetween(400L, 600L);
            assertThat(Arrays.stream(plan.getTreeNodeIds(shard)).map(plan::getShard))
                    .containsOnly(shard);
        }
        assertThat(plan.getShard(UpperTree.ROOT_NODE_ID)).isEqualTo(ShardPlan.NO_SHARD);
    }

    @Test
    void partsGiveTheFileWhateverTheOrderOfTheShards() throws IOException {
        Manifest manifest = TestIndex.build(rows, 32, 700).manifest();
        int shardCount = manifest.getPlan().getShardCount();
        List<byte[]> parts = new ArrayList<>();
        parts.add(ManifestParts.encodeTree(manifest.getUpperTree(), manifest.getPlan()));
        // The shard is built again afterwards.
        parts.add(ManifestParts.encodeSummaries(Map.of(0, new byte[3])));
        for (int shard = shardCount - 1; shard >= 0; shard--) {
            parts.add(ManifestParts.encodeSummaries(
                    Map.of(shard, manifest.getSummary(shard).toBytes())));
        }

        assertThat(shardCount).isGreaterThan(2);
        assertThat(ManifestParts.assembleFile(parts)).isEqualTo(manifest.toBytes());
    }

    @Test
    void recordedPlanSurvivesTheFile() throws IOException {
        Manifest packed = TestIndex.build(rows, 32, 700).manifest();
        List<Integer> shards = IntStream.range(0, packed.getPlan().getShardCount())
                .boxed()
                .toList()
                .reversed();
        ShardPlan plan = ShardPlan.fromShards(
                packed.getUpperTree(),
                shards.stream().map(packed.getPlan()::getTreeNodeIds).toList());
        byte[] bytes = Manifest.create(
                        packed.getUpperTree(),
                        plan,
                        shards.stream().map(packed::getSummary).toList())
                .toBytes();

        Manifest manifest = Manifest.fromBytes(bytes);

        assertThat(manifest.getTreeDigest()).isEqualTo(packed.getTreeDigest());
        assertThat(manifest.getPlan().getTreeNodeIds(0)).isEqualTo(plan.getTreeNodeIds(0));
        assertThat(manifest.toBytes()).isEqualTo(bytes);
    }

    @Test
    void planOfInterleavedSubtreesIsDecodedOnlyForItsTree() throws IOException {
        UpperTree tree = TestIndex.build(rows, 32, 100).manifest().getUpperTree();
        List<int[]> shards = IntStream.range(0, 3)
                .mapToObj(shard -> Arrays.stream(tree.getSubtreeNodeIds())
                        .filter(treeNodeId -> treeNodeId % 3 == shard)
                        .toArray())
                .toList();
        byte[] bytes = ShardPlan.fromShards(tree, shards).toBytes();

        assertThat(IntStream.range(0, 3).mapToObj(ShardPlan.fromBytes(tree, bytes)::getTreeNodeIds))
                .containsExactlyElementsOf(shards);
        assertThatThrownBy(() -> ShardPlan.fromBytes(
                        TestIndex.build(rows, 32, 700).manifest().getUpperTree(), bytes))
                .hasMessageContaining("subtrees, expected");
    }

    @Test
    void refusesMissingOrMismatchedSummaries() throws IOException {
        Manifest manifest = TestIndex.build(rows, 32, 700).manifest();
        List<ShardSummary> summaries = IntStream.range(0, manifest.getPlan().getShardCount())
                .mapToObj(manifest::getSummary)
                .toList();
        assertThatThrownBy(() -> Manifest.create(manifest.getUpperTree(), 700, summaries.subList(1, summaries.size())))
                .hasMessageContaining("shard summaries");
        assertThatThrownBy(() -> Manifest.create(manifest.getUpperTree(), 700, summaries.reversed()))
                .hasMessageContaining("shard 0 has subtrees of");
    }
}
