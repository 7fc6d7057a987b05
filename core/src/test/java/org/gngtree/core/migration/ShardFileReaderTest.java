package org.gngtree.core.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.local.LocalIndex;
import org.gngtree.core.shard.InputKind;
import org.gngtree.core.shard.TestIndex;
import org.gngtree.core.tree.Subtree;
import org.junit.jupiter.api.Test;

/** Damages a file of release 0.1.0 at every byte: the result is the right subtrees or an explicit error. */
class ShardFileReaderTest {
    private final TestIndex index = ReleasedIndexes.buildIndex(InputKind.CLUSTERS);
    private final Map<String, byte[]> files = ReleasedIndexes.readFiles(InputKind.CLUSTERS);
    private final byte[] file = files.get("shard-00000");

    ShardFileReaderTest() throws IOException {}

    @Test
    void flippedByteNeverChangesARow() throws IOException {
        byte[] expected = TestIndex.writeRowFile(index.subtrees().getFirst());
        assertThat(TestIndex.writeRowFile(readSubtrees(file))).isEqualTo(expected);
        for (int position = 0; position < file.length; position++) {
            byte[] flipped = file.clone();
            flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
            try {
                assertThat(TestIndex.writeRowFile(readSubtrees(flipped))).isEqualTo(expected);
            } catch (CorruptDataException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            }
        }
    }

    @Test
    void rejectsEveryTruncation() {
        for (int length = 0; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);
            assertThatThrownBy(() -> readSubtrees(truncated)).isInstanceOf(CorruptDataException.class);
        }
    }

    @Test
    void rejectsTheFileOfAnotherShard() {
        assertThatThrownBy(() -> readSubtrees(files.get("shard-00001")))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("differ from the manifest's");
    }

    private List<Subtree> readSubtrees(byte[] bytes) throws IOException {
        return ShardFileReader.readSubtrees(
                new ArrayByteSource(bytes),
                LocalIndex.INSTANCE_ID,
                index.manifest().getSummary(0));
    }
}
