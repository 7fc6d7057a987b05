package org.gngtree.core.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.core.filter.Region;
import org.gngtree.core.gng.TreeParameters;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.Query;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.Manifest;
import org.gngtree.core.shard.RowChecksum;
import org.gngtree.core.shard.ShardVerifier;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.gngtree.core.tree.TreeFixtures;
import org.gngtree.core.tree.TreeHash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class LocalBuilderTest {
    private static final TreeParameters PARAMETERS = new TreeParameters(1, 100);
    private static final long AMPLE_MEMORY_BYTES = 1 << 28;
    private static final long SPILLING_MEMORY_BYTES = 1 << 18;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"1, 268435456", "5, 268435456", "3, 8000000", "1, 1000000", "4, 1000000"})
    void digestIgnoresThreadCountAndMemory(int threadCount, long memoryBytes) throws IOException {
        checkBuild(TestIndex.generateRows(InputKind.CLUSTERS, 30_000, 20), threadCount, memoryBytes);
    }

    @ParameterizedTest
    @EnumSource
    void degenerateInputLargerThanMemoryBuildsAndVerifies(InputKind kind) throws IOException {
        checkBuild(TestIndex.generateRows(kind, 4000, 7), 2, SPILLING_MEMORY_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"3, 268435456", "2, 1000000"})
    void rowsWithIdGapsBuildAndVerify(int threadCount, long memoryBytes) throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.MOSTLY_IDENTICAL, 30_000, 20);
        Random random = new Random(1);
        long id = 1L << 40;
        for (int row = 0; row < rows.getRowCount(); row++) {
            id += random.nextInt(10) == 0 ? random.nextInt(2, 5000) : 1;
            rows.getIds()[row] = id;
        }
        checkBuild(rows, threadCount, memoryBytes);
    }

    @Test
    void oneRowBuildsAndVerifies() throws IOException {
        checkBuild(RowBlock.wrap(3, 0, new float[] {1, 2, 3}), 2, AMPLE_MEMORY_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"40000", "400000"})
    void leavesLargerThanASegmentBuildAndVerify(int rowCount) throws IOException {
        checkBuild(
                TestIndex.generateRows(InputKind.CLUSTERS, rowCount, 3),
                new TreeParameters(1, 65_536),
                2,
                AMPLE_MEMORY_BYTES);
    }

    private void checkBuild(RowBlock rows, int threadCount, long memoryBytes) throws IOException {
        checkBuild(rows, PARAMETERS, threadCount, memoryBytes);
    }

    private void checkBuild(RowBlock rows, TreeParameters parameters, int threadCount, long memoryBytes)
            throws IOException {
        Path output = directory.resolve("index");
        LocalBuildResult result =
                LocalBuilder.build(new ArraySource(rows), parameters, output, threadCount, memoryBytes);
        Subtree expected = TreeFixtures.buildWholeTree(parameters, rows, new Random(1));
        assertThat(result.treeDigest())
                .isEqualTo(HexFormat.of().formatHex(expected.root().hash()));
        assertThat(result.rowCount()).isEqualTo(rows.getRowCount());
        assertThat(result.leafCount()).isEqualTo(expected.root().getLeaves().size());
        assertThat(result.meanSquaredDistance() * rows.getRowCount())
                .isCloseTo(
                        expected.root().getLeaves().stream()
                                .mapToDouble(leaf -> Region.computeSquaredError(
                                        expected.copyRows(leaf, new RowBlock(rows.getDimension(), 0)), leaf.box()))
                                .sum(),
                        withinPercentage(1e-6));
        assertThat(result.constructionSeconds()).isPositive();
        try (LocalIndex index = LocalIndex.open(output)) {
            Manifest manifest = index.getManifest();
            assertThat(manifest.getRowChecksum()).isEqualTo(RowChecksum.sumRows(rows));
            assertThat(output.toFile().list()).hasSize(3 * manifest.getPlan().getShardCount() + 1);
            for (int shard = 0; shard < manifest.getPlan().getShardCount(); shard++) {
                ByteSource file = new ArrayByteSource(Files.readAllBytes(LocalIndex.getIndexPath(output, shard)));
                try (RowFile rowFile = new LocalShard(output, shard).openRowFile(manifest.getSummary(shard))) {
                    assertThat(ShardVerifier.verify(manifest, shard, file, LocalIndex.INSTANCE_ID, rowFile))
                            .isEmpty();
                }
            }
        }
        assertThat(directory.toFile().list()).containsExactly("index");
    }

    @Test
    void meanSquaredDistanceIsMeasuredToTheLeafMean() throws IOException {
        RowBlock rows = RowBlock.wrap(2, 0, new float[] {1e7f, 1, 1e7f + 3, 3});
        assertThat(buildIndex(new ArraySource(rows), directory).meanSquaredDistance())
                .isEqualTo(3.25);
    }

    @Test
    void inputWithoutRowsGivesAnEmptyIndex() throws IOException {
        LocalBuildResult result = buildIndex(new ArraySource(new RowBlock(2, 0)), directory.resolve("parent/index"));
        assertThat(result.treeDigest()).isEqualTo(HexFormat.of().formatHex(TreeHash.hashEmptyTree()));
        assertThat(result.leafCount()).isZero();
        assertThat(result.meanSquaredDistance()).isZero();
        try (LocalIndex index = LocalIndex.open(directory.resolve("parent/index"))) {
            assertThat(index.search(new Query.Knn(new float[2], 3), 1).ids()).isEmpty();
        }
    }

    @Test
    void existingIndexIsNotOverwritten() throws IOException {
        buildIndex(new ArraySource(RowBlock.wrap(1, 0, new float[] {1})), directory);
        byte[] manifest = Files.readAllBytes(LocalIndex.getManifestPath(directory));
        assertThatIOException()
                .isThrownBy(() -> buildIndex(new ArraySource(RowBlock.wrap(1, 0, new float[] {2})), directory))
                .withMessageContaining("not an empty directory");
        assertThat(LocalIndex.getManifestPath(directory)).hasBinaryContent(manifest);
    }

    /** A temporary directory is private to its owner, so other users could not query an index that kept its permissions. */
    @Test
    void indexHasThePermissionsOfANewDirectory() throws IOException {
        buildIndex(new ArraySource(RowBlock.wrap(1, 0, new float[] {1})), directory.resolve("index"));
        assertThat(Files.getPosixFilePermissions(directory.resolve("index")))
                .isEqualTo(Files.getPosixFilePermissions(Files.createDirectory(directory.resolve("other"))));
    }

    /** The last block of the last pass fails, when temporary files already exist. */
    @Test
    void readFailureLeavesNoFiles(@TempDir Path otherDirectory) throws IOException {
        RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, 10_000, 7);
        ArraySource source = new ArraySource(rows);
        buildIndex(source, otherDirectory);
        source.failingReadNumber = 2 * source.readCount;
        assertThatIOException()
                .isThrownBy(() -> buildIndex(source, directory.resolve("index")))
                .withMessage("injected");
        assertThat(directory).isEmptyDirectory();
    }

    private static LocalBuildResult buildIndex(RowSource source, Path output) throws IOException {
        return LocalBuilder.build(source, PARAMETERS, output, 2, SPILLING_MEMORY_BYTES);
    }

    private static final class ArraySource implements RowSource {
        private final RowBlock rows;
        private int readCount;
        private int failingReadNumber;

        ArraySource(RowBlock rows) {
            this.rows = rows;
        }

        @Override
        public int getDimension() {
            return rows.getDimension();
        }

        @Override
        public long getRowCount() {
            return rows.getRowCount();
        }

        @Override
        public long getFirstId() {
            return rows.getRowCount() == 0 ? 0 : rows.getId(0);
        }

        @Override
        public long getLastId() {
            return rows.getRowCount() == 0 ? -1 : rows.getId(rows.getRowCount() - 1);
        }

        @Override
        public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
            int dimension = rows.getDimension();
            for (int start = 0; start < rows.getRowCount(); start += maxBlockRowCount) {
                if (++readCount == failingReadNumber) {
                    throw new IOException("injected");
                }
                int end = Math.min(rows.getRowCount(), start + maxBlockRowCount);
                RowBlock block = new RowBlock(dimension, end - start);
                block.copyRows(rows, start, block.reserveRows(end - start), end - start);
                consumer.acceptBlock(block);
            }
        }
    }
}
