package org.gngtree.core.patch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.shard.ColumnEncoder;
import org.gngtree.core.shard.IndexDirectory;
import org.gngtree.core.shard.IndexFormat;
import org.gngtree.core.shard.IndexLayout;
import org.gngtree.core.shard.IndexWriter;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.KeptCodebooks;
import org.gngtree.core.shard.ShardContent;
import org.gngtree.core.shard.ShardSummary;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PatchTest {
    private static final String INSTANCE_ID = "test";
    private static final int LEAF_SIZE = 512;

    private final TablePool pool = new TablePool();

    /** K752. The test's reference keeps the collector from clearing that of the pool. */
    @Test
    void patchesShareOneTableWhateverItHolds() throws IOException {
        RowBlock rows = generateRows(6000, 64);
        byte[] base = writeFile(buildContent(selectRows(rows, row -> row % 20 != 0)));
        byte[] file = writeSuccessor(selectRows(rows, row -> row % 20 != 1), base);
        byte[] patch = encodePatch(file, base).orElseThrow();
        long[] table = pool.acquireTable(1 << 20);
        Arrays.fill(table, -1);
        pool.releaseTable(table);

        assertThat(applyPatch(patch, base)).isEqualTo(file);
        assertThat(applyPatch(patch, base)).isEqualTo(file);

        assertThat(Arrays.stream(table).filter(word -> word != -1).count()).isGreaterThan(rows.getRowCount());
        assertThat(pool.acquireTable(1)).isSameAs(table);
    }

    /** The dimensions have partial words, partial stages, and one or two packed stages. */
    @ParameterizedTest
    @CsvSource({"64, 80000, 0.35", "19, 6000, 0.6", "52, 6000, 0.6", "140, 6000, 0.7"})
    void patchRestoresTheFileAndOmitsTheKeptRows(int dimension, int rowCount, double maxFraction) throws IOException {
        RowBlock rows = generateRows(rowCount, dimension);
        byte[] base = writeFile(buildContent(selectRows(rows, row -> row % 20 != 0)));
        byte[] file = writeSuccessor(selectRows(rows, row -> row % 20 != 1), base);

        byte[] patch = encodePatch(file, base).orElseThrow();

        assertThat(applyPatch(patch, base)).isEqualTo(file);
        assertThat(patch.length).isLessThan((int) (maxFraction * file.length));
    }

    /** Most rows are ordinary, so that exact leaves and grids of single segments lie among shared codes. */
    @ParameterizedTest
    @EnumSource(names = {"LATTICE", "IDENTICAL", "MOSTLY_IDENTICAL", "OUTLIERS", "LOW_RANK"})
    void patchRestoresAFileWithUnusualRows(InputKind kind) throws IOException {
        RowBlock rows = generateRows(16_000, 64);
        RowBlock unusualRows = TestIndex.generateRows(kind, 2000, 64);
        for (int row = 0; row < unusualRows.getRowCount(); row++) {
            rows.addRow((1L << 40) + row, unusualRows.getValues(), row * 64);
        }
        ShardContent baseContent = buildContent(selectRows(rows, row -> row % 20 != 0));
        byte[] base = writeFile(baseContent);
        List<Subtree> subtrees = buildContent(rows).subtrees();
        byte[] file = writeFile(new ShardContent(
                IndexFormat.RELOCATABLE,
                subtrees,
                Collections.nCopies(subtrees.size(), baseContent.codebooks().getFirst()),
                ColumnEncoder.NONE));

        assertThat(applyPatch(encodePatch(file, base).orElseThrow(), base)).isEqualTo(file);
    }

    /** The first build after an upgrade has a base without axis errors. */
    @Test
    void patchRestoresTheAxisErrorsAndOmitsThoseOfTheBase() throws IOException {
        RowBlock rows = generateRows(6000, 64);
        List<Integer> patchSizes = new ArrayList<>();
        for (IndexFormat baseFormat : List.of(IndexFormat.RELOCATABLE, IndexFormat.AXIS_ERRORS)) {
            byte[] base = writeFile(ShardContent.create(
                    baseFormat,
                    buildContent(selectRows(rows, row -> row % 20 != 0)).subtrees(),
                    ColumnEncoder.NONE));
            byte[] file = writeFile(readCodebooks(base)
                    .replaceFitting(ShardContent.create(
                            IndexFormat.AXIS_ERRORS, buildContent(rows).subtrees(), ColumnEncoder.NONE)));

            byte[] patch = encodePatch(file, base).orElseThrow();

            assertThat(applyPatch(patch, base)).isEqualTo(file);
            patchSizes.add(patch.length);
        }
        assertThat(patchSizes.getFirst() - patchSizes.getLast()).isGreaterThan(5000);
    }

    @Test
    void scalarAndSelectedKernelsTransposeEachTile() {
        byte[] source = new byte[600];
        new SplittableRandom(1).nextBytes(source);
        int[] offsets = {-1, 67, 3, 131, 195, 259, 323, 387, 451};
        for (TileTransposer transposer : List.of(new ScalarTileTransposer(), TileTransposer.SELECTED)) {
            byte[] target = new byte[source.length];

            transposer.transposeLines(source, offsets, target, offsets, 1);

            for (int line = 0; line < 8; line++) {
                for (int index = 0; index < 64; index++) {
                    assertThat(target[offsets[1 + index % 8] + index / 8 * 8 + line])
                            .isEqualTo(source[offsets[1 + line] + index]);
                }
            }
        }
    }

    @Test
    void fileWithNewCodebooksHasNoPatch() throws IOException {
        RowBlock rows = generateRows(6000, 64);
        byte[] base = writeFile(buildContent(selectRows(rows, row -> row % 20 != 0)));

        assertThat(encodePatch(writeFile(buildContent(rows)), base)).isEmpty();
    }

    /** Reversing the axes keeps the errors small, but moves the variance out of the leading axes. */
    @ParameterizedTest
    @ValueSource(strings = {"shifted", "shrunk", "reversed"})
    void codebookOfOtherRowsIsNotKept(String change) throws IOException {
        float[] values = generateRows(6000, 64).getValues();
        byte[] base = writeFile(buildContent(RowBlock.wrap(64, 0, values)));
        float[] changed = new float[values.length];
        for (int index = 0; index < values.length; index++) {
            changed[index] = switch (change) {
                case "shifted" -> values[index] + 5;
                case "shrunk" -> values[index] / 2;
                default -> values[index ^ 63];
            };
        }
        ShardContent trained = buildContent(RowBlock.wrap(64, 0, changed));

        assertThat(readCodebooks(base).replaceFitting(trained)).isEqualTo(trained);
    }

    @Test
    void summaryRepeatsTheChoiceOfCodebooks() throws IOException {
        RowBlock rows = generateRows(6000, 64);
        byte[] base = writeFile(buildContent(selectRows(rows, row -> row % 20 != 0)));
        byte[] file = writeSuccessor(rows, base);
        ShardSummary summary =
                IndexDirectory.readFrom(new ArrayByteSource(file), INSTANCE_ID).summary();

        assertThat(writeFile(buildContent(rows))).isNotEqualTo(file);
        for (byte[] source : List.of(base, file)) {
            assertThat(writeFile(readCodebooks(source).replaceAsIn(buildContent(rows), summary)))
                    .isEqualTo(file);
        }
    }

    /** Returns one normal distribution whose variance falls from axis to axis. */
    private static RowBlock generateRows(int rowCount, int dimension) {
        SplittableRandom random = new SplittableRandom(1);
        float[] values = new float[rowCount * dimension];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian(0, 1 / (1 + index % dimension / 8.0));
        }
        return RowBlock.wrap(dimension, 0, values);
    }

    private static RowBlock selectRows(RowBlock rows, IntPredicate filter) {
        RowBlock selected = new RowBlock(rows.getDimension(), rows.getRowCount());
        IntStream.range(0, rows.getRowCount()).filter(filter).forEach(row -> selected.addRow(rows, row));
        return selected;
    }

    private static ShardContent buildContent(RowBlock rows) throws IOException {
        List<Subtree> subtrees = TestIndex.build(rows, LEAF_SIZE, rows.getRowCount() - 1).subtrees().stream()
                .flatMap(List::stream)
                .toList();
        return ShardContent.create(IndexFormat.RELOCATABLE, subtrees, ColumnEncoder.NONE);
    }

    private static byte[] writeSuccessor(RowBlock rows, byte[] base) throws IOException {
        return writeFile(readCodebooks(base).replaceFitting(buildContent(rows)));
    }

    private static KeptCodebooks readCodebooks(byte[] file) throws IOException {
        return KeptCodebooks.fromBytes(
                KeptCodebooks.readFrom(new ArrayByteSource(file), INSTANCE_ID).toBytes());
    }

    private static byte[] writeFile(ShardContent content) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        IndexWriter.write(output, INSTANCE_ID, content, _ -> {});
        return output.toByteArray();
    }

    private static Optional<byte[]> encodePatch(byte[] file, byte[] base) throws IOException {
        return PatchEncoder.encodePatch(
                new ArrayByteSource(file), INSTANCE_ID, IndexLayout.readFrom(new ArrayByteSource(base), INSTANCE_ID));
    }

    private byte[] applyPatch(byte[] patch, byte[] base) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new PatchDecoder(new ArrayByteSource(base), INSTANCE_ID, pool).applyPatch(patch, output);
        return output.toByteArray();
    }
}
