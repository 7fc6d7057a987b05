package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.core.attributes.AttributeChecksum;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.PayloadDecoder;
import org.gngtree.core.attributes.PayloadEncoder;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.frames.FrameEncoder;
import org.gngtree.core.frames.ShardAttributes;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.tree.Subtree;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardAttributesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<ColumnSelector, List<@Nullable Object>> valuesByColumn = new LinkedHashMap<>();

    @ParameterizedTest
    @CsvSource({"1, 1", "700, 90", "70000, 70000"})
    void framesHoldTheValuesOfThePayloads(int rowCount, int subtreeRowLimit) throws IOException {
        float[] vectors = new float[rowCount];
        IntStream.range(0, rowCount).forEach(row -> vectors[row] = (float) random.nextDouble());
        addColumns(vectors);
        List<ColumnSelector> columns = List.copyOf(valuesByColumn.keySet());
        Map<String, AttributeColumn> imported = new HashMap<>();
        valuesByColumn.forEach(
                (column, values) -> imported.put(column.key(), AttributeColumn.copyValues(column.type(), values)));
        RowBlock rows = RowBlock.wrap(1, 0, vectors);
        new PayloadEncoder(columns, imported, rowCount).attachPayloads(rows, 0);
        long expectedChecksum = AttributeChecksum.sumColumns(imported, rows.getIds());
        List<Subtree> subtrees = TestIndex.build(rows, 32, subtreeRowLimit).subtrees().stream()
                .flatMap(List::stream)
                .toList();

        byte[] file = writeIndex(subtrees, columns);

        ArrayByteSource source = new ArrayByteSource(file);
        ShardIndex shard = ShardIndex.open(source, TestIndex.INSTANCE_ID);
        ShardAttributes attributes = new ShardAttributes(shard, name -> shard.readColumn(name, source));
        long[] ids = shard.getIds(0, rowCount);
        int[] allRows = IntStream.range(0, rowCount).toArray();
        RowBlock restored = RowBlock.wrap(1, 0, vectors);
        System.arraycopy(ids, 0, restored.getIds(), 0, rowCount);
        assertThat(attributes.attachPayloads(allRows, columns, restored)).isEqualTo(expectedChecksum);
        long checksum = 0;
        for (int index = 0; index < subtrees.size(); index++) {

            checksum += attributes.computeChecksum(index);
        }
        assertThat(checksum)
                .isEqualTo(expectedChecksum)
                .isEqualTo(shard.getSummary().getAttributeChecksum());
        Map<String, AttributeColumn> restoredValues = PayloadDecoder.decodeColumns(columns, restored, allRows);
        for (ColumnSelector column : columns) {
            List<@Nullable Object> expected = new ArrayList<>();
            Arrays.stream(ids)
                    .forEach(id -> expected.add(valuesByColumn.get(column).get((int) id)));
            assertThat(attributes.readValues(column, allRows).viewValues()).isEqualTo(expected);
            if (expected.stream().anyMatch(Objects::nonNull)) {
                assertThat(restoredValues.get(column.key()).viewValues()).isEqualTo(expected);
            }
            checkConditions(attributes, column, expected);
        }
        checkSubset(attributes, columns, ids);
        List<ColumnSelector> laterColumns = new ArrayList<>(columns);
        laterColumns.add(new ColumnSelector("added", AttributeType.DATE));
        assertThat(writeIndex(subtrees, laterColumns)).isEqualTo(file);
    }

    private void checkSubset(ShardAttributes attributes, List<ColumnSelector> columns, long[] ids) throws IOException {
        int[] rows = IntStream.range(0, ids.length)
                .filter(row -> row == ids.length - 1 || random.nextInt(3) == 0)
                .toArray();
        RowBlock subset = RowBlock.wrap(1, 0, new float[rows.length]);
        attributes.attachPayloads(rows, columns, subset);
        Map<String, AttributeColumn> decoded = PayloadDecoder.decodeColumns(
                columns, subset, IntStream.range(0, rows.length).toArray());
        for (ColumnSelector column : columns) {
            AttributeColumn values = decoded.get(column.key());
            List<@Nullable Object> actual =
                    values == null ? Collections.nCopies(rows.length, null) : values.viewValues();
            assertThat(actual)
                    .isEqualTo(Arrays.stream(rows)
                            .mapToObj(row -> valuesByColumn.get(column).get((int) ids[row]))
                            .toList());
        }
    }

    private void addColumns(float[] vectors) {
        int count = vectors.length;
        addColumn("label", AttributeType.STRING, count, row -> "person-" + random.nextInt(1_000_000));
        addColumn("site", AttributeType.STRING, count, row -> row % 7 == 0 ? null : "é".repeat(random.nextInt(12)));
        addColumn("note", AttributeType.STRING, count, row -> row % 3 > 0 ? null : row + "x".repeat(row % 300));
        addColumn("finger", AttributeType.INTEGER, count, row -> row % 11 == 0 ? null : random.nextLong(-3, 8));
        addColumn("key", AttributeType.INTEGER, count, row -> random.nextLong());
        addColumn("wide", AttributeType.INTEGER, count, row -> (1L << 60) + random.nextLong(1L << 55));
        addColumn("constant", AttributeType.INTEGER, count, row -> Long.MAX_VALUE);
        addColumn("absent", AttributeType.STRING, count, row -> null);
        addColumn("region", AttributeType.STRING, count, row -> vectors[row] < 0.1 ? "r" + row % 3 : null);
        addColumn("day", AttributeType.DATE, count, row -> vectors[row] < 0.9 ? null : LocalDate.ofEpochDay(row - 50));
    }

    private void addColumn(String key, AttributeType type, int rowCount, IntFunction<@Nullable Object> generator) {
        List<@Nullable Object> values = new ArrayList<>();
        IntStream.range(0, rowCount).forEach(row -> values.add(generator.apply(row)));
        valuesByColumn.put(new ColumnSelector(key, type), values);
    }

    private static void checkConditions(
            ShardAttributes attributes, ColumnSelector column, List<@Nullable Object> values) throws IOException {
        List<@Nullable Object> present =
                values.stream().filter(Objects::nonNull).limit(5).toList();
        AttributeColumn decoded = AttributeColumn.copyValues(column.type(), values);
        for (Condition.Operator operator : Condition.Operator.values()) {
            int operandCount = switch (operator) {
                case IN, NOT_IN -> present.size();
                case IS_NULL, IS_NOT_NULL -> 0;
                default -> 1;
            };
            if (operandCount <= present.size()) {
                Condition condition = new Condition(
                        column, operator, AttributeColumn.copyValues(column.type(), present.subList(0, operandCount)));
                BitSet expected = condition.selectValues(decoded, values.size());
                assertThat(attributes.selectRows(condition)).as("%s", condition).isEqualTo(expected);
            }
        }
    }

    private static byte[] writeIndex(List<Subtree> subtrees, List<ColumnSelector> columns) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        IndexWriter.write(
                file,
                TestIndex.INSTANCE_ID,
                ShardContent.create(IndexFormat.RELOCATABLE, subtrees, new FrameEncoder(columns)),
                _ -> {});
        return file.toByteArray();
    }
}
