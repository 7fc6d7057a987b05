package org.gngtree.core.attributes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ArrayByteSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Writes column files with labels alone and reads them back, intact and damaged. */
class LabelColumnTest {
    private static final List<String> SPECIAL_LABELS =
            List.of("", "<script>\"'&</script>", "../a\\b", "\0\t\r\n\033[2J", "指纹 \uD83D\uDD0D", "é".repeat(512), "");

    @Test
    void readsEveryLabelInAnyOrder() throws IOException {
        Random random = new Random(1);
        List<String> labels = new ArrayList<>(SPECIAL_LABELS);
        IntStream.range(0, 3000).forEach(row -> labels.add(Integer.toString(row).repeat(random.nextInt(40))));
        List<Integer> rows =
                new ArrayList<>(IntStream.range(0, labels.size()).boxed().toList());
        ColumnFile file = new ColumnFile(new ArrayByteSource(writeFile(labels)), "id");

        for (int pass = 0; pass < 2; pass++) {
            for (int row : rows) {
                assertThat(readLabel(file, row)).isEqualTo(labels.get(row));
            }
            Collections.shuffle(rows, random);
        }
    }

    @Test
    void readsAFileOfEmptyLabels() throws IOException {
        assertThat(readLabel(new ColumnFile(new ArrayByteSource(writeFile(List.of("", ""))), "id"), 1))
                .isEqualTo("");
    }

    @Test
    void readsAFewBlocksOfALargeFile() throws IOException {
        ByteSource contents = new ArrayByteSource(writeFile(
                IntStream.range(0, 100_000).mapToObj(row -> "print-" + row).toList()));
        AtomicLong readSize = new AtomicLong();
        ByteSource countingSource = new ByteSource() {
            @Override
            public long getSize() throws IOException {
                return contents.getSize();
            }

            @Override
            public void readFully(long position, ByteBuffer destination) throws IOException {
                readSize.addAndGet(destination.remaining());
                contents.readFully(position, destination);
            }

            @Override
            public void close() {}
        };

        assertThat(readLabel(new ColumnFile(countingSource, "id"), 77_777)).isEqualTo("print-77777");
        assertThat(readSize.get()).isLessThan(4500);
    }

    @Test
    void detectsEveryFlippedByteAndEveryTruncation() throws IOException {
        byte[] intact = writeFile(SPECIAL_LABELS);
        for (int position = 0; position < intact.length; position++) {
            byte[] flipped = intact.clone();
            flipped[position] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, position))) {
                assertThatThrownBy(() -> {
                            ColumnFile file = new ColumnFile(new ArrayByteSource(damaged), "id");
                            for (int row = 0; row < SPECIAL_LABELS.size(); row++) {
                                readLabel(file, row);
                            }
                        })
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void hashDependsOnLabelBoundaries() {
        assertThat(encodeLabels(List.of("ab", "c")).computeHash())
                .isNotEqualTo(encodeLabels(List.of("a", "bc")).computeHash());
    }

    private static ColumnSet encodeLabels(List<String> labels) {
        return ColumnSet.fromColumns(
                Map.of(ColumnSet.LABEL_NAME, AttributeColumn.copyValues(AttributeType.STRING, labels)));
    }

    private static @Nullable Object readLabel(ColumnFile file, int row) throws IOException {
        ColumnBuilder builder = new ColumnBuilder(AttributeType.STRING);
        file.readValue(ColumnSet.LABEL_NAME, row, builder);
        return builder.buildColumn().getValue(0);
    }

    private static byte[] writeFile(List<String> labels) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ColumnFile.writeColumns(output, "id", encodeLabels(labels), ChunkIds.createConsecutive(labels.size()));
        return output.toByteArray();
    }
}
