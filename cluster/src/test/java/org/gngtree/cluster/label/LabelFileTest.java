package org.gngtree.cluster.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ArrayByteSource;
import org.junit.jupiter.api.Test;

/** Writes label files and reads them back, intact and damaged. */
class LabelFileTest {
    private static final List<String> SPECIAL_LABELS =
            List.of("", "<script>\"'&</script>", "../a\\b", "\0\t\r\n\033[2J", "指纹 \uD83D\uDD0D", "é".repeat(512), "");

    @Test
    void readsEveryLabelInAnyOrder() throws IOException {
        Random random = new Random(1);
        List<String> labels = new ArrayList<>(SPECIAL_LABELS);
        IntStream.range(0, 3000).forEach(row -> labels.add(Integer.toString(row).repeat(random.nextInt(40))));
        List<Integer> rows =
                new ArrayList<>(IntStream.range(0, labels.size()).boxed().toList());
        LabelFile file = new LabelFile(new ArrayByteSource(writeFile(labels)), "id");

        for (int pass = 0; pass < 2; pass++) {
            for (int row : rows) {
                assertThat(file.readLabel(row)).isEqualTo(labels.get(row));
            }
            Collections.shuffle(rows, random);
        }
    }

    @Test
    void readsAFileOfEmptyLabels() throws IOException {
        assertThat(new LabelFile(new ArrayByteSource(writeFile(List.of("", ""))), "id").readLabel(1))
                .isEmpty();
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

        assertThat(new LabelFile(countingSource, "id").readLabel(77_777)).isEqualTo("print-77777");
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
                            LabelFile file = new LabelFile(new ArrayByteSource(damaged), "id");
                            for (int row = 0; row < SPECIAL_LABELS.size(); row++) {
                                file.readLabel(row);
                            }
                        })
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void namesALabelThatCannotBeStored() {
        assertThatThrownBy(() -> LabelList.encodeLabels(4, List.of("a", "é".repeat(513))))
                .hasMessage("label 1 of chunk 4 has 1026 bytes; the limit is 1024");
        assertThatThrownBy(() -> LabelList.encodeLabels(4, List.of("\uD83D")))
                .hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> LabelList.encodeLabels(4, Collections.singletonList(null)))
                .hasMessageContaining("is null");
    }

    @Test
    void hashesLabelBoundaries() {
        assertThat(LabelList.encodeLabels(0, List.of("ab", "c")).computeHash())
                .isNotEqualTo(LabelList.encodeLabels(0, List.of("a", "bc")).computeHash());
    }

    private static byte[] writeFile(List<String> labels) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        LabelFile.writeLabels(output, "id", LabelList.encodeLabels(0, labels));
        return output.toByteArray();
    }
}
