package org.gngtree.core.attributes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ArrayByteSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnFileTest {
    private static final String INSTANCE_ID = "1-labels-0-a";
    private static final List<String> LABELS = List.of("p7", "", "é".repeat(40));

    /** The file that release 0.4.0 writes for {@link #LABELS}. */
    private static final String RELEASED_FILE =
            "R05HVAEAAAAGDGxhYmVsczEtbGFiZWxzLTAtYZ1HD8QIAAAA9////wMAAABSAAAAYKjCuAAAAAACAAAAAgAAAFIAAA"
                    + "CL0fGycDfDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nDqcOpw6nD"
                    + "qcOpw6nDqcOpw6nDqcOpw6nDqQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACHP+Yv";

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 64, 65, 20_000})
    void keepsValuesNamesTypesAndIds(int rowCount) throws IOException {
        ColumnSet columns = generateColumns(rowCount);
        ChunkIds ids = ChunkIds.fromIds(
                LongStream.range(0, rowCount).map(row -> row + row / 7).toArray());

        ColumnFile file = openFile(writeFile(columns, ids));

        assertThat(file.readColumns(0, rowCount)).usingRecursiveComparison().isEqualTo(columns);
        assertThat(file.getIds().toBytes()).isEqualTo(ids.toBytes());
    }

    @Test
    void absentColumnReadsAsNull() throws IOException {
        ColumnBuilder builder = new ColumnBuilder(AttributeType.DATE);
        openFile(Base64.getDecoder().decode(RELEASED_FILE)).readValue("enrolled", 2, builder);
        assertThat(builder.buildColumn().viewValues()).singleElement().isNull();
    }

    @Test
    void labelsAloneKeepTheReleasedBytesAndChecksum() throws IOException {
        ColumnSet labels = ColumnSet.fromColumns(
                Map.of(ColumnSet.LABEL_NAME, AttributeColumn.copyValues(AttributeType.STRING, LABELS)));
        byte[] released = Base64.getDecoder().decode(RELEASED_FILE);

        assertThat(openFile(released).readColumns(0, LABELS.size()))
                .usingRecursiveComparison()
                .isEqualTo(labels);
        assertThat(writeFile(labels, ChunkIds.createConsecutive(LABELS.size()))).isEqualTo(released);
        assertThat(labels.computeHash()).isEqualTo(-2449129469183739679L);
    }

    @Test
    void damageOrTruncationAtAnyByteIsDetected() throws IOException {
        byte[] file = writeFile(generateColumns(150), ChunkIds.createConsecutive(150));
        for (int position = 0; position < file.length; position++) {
            byte[] flipped = file.clone();
            flipped[position] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(file, position))) {
                assertThatThrownBy(() -> openFile(damaged).readColumns(0, 150))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    private ColumnSet generateColumns(int rowCount) {
        return ColumnSet.fromColumns(Map.of(
                "größe", generateColumn(AttributeType.INTEGER, rowCount, random::nextLong),
                "person", generateColumn(AttributeType.STRING, rowCount, () -> "é".repeat(random.nextInt(20))),
                "enrolled",
                        generateColumn(
                                AttributeType.DATE,
                                rowCount,
                                () -> LocalDate.ofEpochDay(random.nextInt(-50_000, 50_000)))));
    }

    private AttributeColumn generateColumn(AttributeType type, int rowCount, Supplier<Object> valueSupplier) {
        ColumnBuilder builder = new ColumnBuilder(type);
        for (int row = 0; row < rowCount; row++) {
            builder.addValue(random.nextInt(40) == 0 ? null : valueSupplier.get());
        }
        return builder.buildColumn();
    }

    private static byte[] writeFile(ColumnSet columns, ChunkIds ids) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        long size = ColumnFile.writeColumns(output, INSTANCE_ID, columns, ids);
        assertThat(size).isEqualTo(output.size());
        return output.toByteArray();
    }

    private static ColumnFile openFile(byte[] file) throws IOException {
        return new ColumnFile(new ArrayByteSource(file), INSTANCE_ID);
    }
}
