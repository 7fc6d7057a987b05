package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.rows.RowFile;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.IndependentScan;
import org.gngtree.core.search.Query;
import org.gngtree.core.search.RowRequest;
import org.gngtree.core.search.RowStore;
import org.gngtree.core.search.ScopedQuery;
import org.gngtree.core.search.SharedScan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages every byte of a shard's files and truncates at every length, before and after opening: the result is right or an explicit error. */
class ShardCorruptionTest {
    private static final int ROW_COUNT = 150;

    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, 5);
    private final TestIndex index = TestIndex.build(rows, 16, ROW_COUNT);
    private final byte[] file = TestIndex.writeRowFile(index.subtrees().getFirst());
    private final ShardIndex shard =
            ShardIndex.open(new ArrayByteSource(index.files().getFirst()), TestIndex.INSTANCE_ID);
    private final float[] probe = Arrays.copyOf(rows.getValues(), 5);
    private final List<Query> queries = List.of(
            new Query.Knn(probe, 3),
            Query.Radius.fromRadius(probe, 100, -1, ROW_COUNT),
            new Query.Box(new float[] {-9, -9, -9, -9, -9}, new float[] {9, 9, 9, 9, probe[4]}, -1, ROW_COUNT));
    private final List<Hits> expectedHits =
            queries.stream().map(query -> IndependentScan.scanRows(rows, query)).toList();

    ShardCorruptionTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void flippedRowFileByteNeverChangesAnAnswer(boolean flipsOneBit) throws IOException {
        RowFile openedBefore = openRowFile(new ArrayByteSource(file));
        for (int position = 0; position < file.length; position++) {
            byte original = file[position];
            file[position] ^= (byte) (flipsOneBit ? 1 << (position % Byte.SIZE) : 0xff);
            assertRightOrCorrupt(() -> openedBefore);
            assertRightOrCorrupt(() -> openRowFile(new ArrayByteSource(file)));
            assertThat(verifyShard())
                    .as("problems after a flip at %d", position)
                    .isNotEmpty();
            file[position] = original;
        }
        assertThat(verifyShard()).isEmpty();
    }

    @Test
    void verifierReportsEveryFlippedIndexByte() throws IOException {
        byte[] indexFile = index.files().getFirst();
        for (int position = 0; position < indexFile.length; position++) {
            byte original = indexFile[position];
            indexFile[position] ^= (byte) (1 << (position % Byte.SIZE));
            assertThat(verifyShard())
                    .as("problems after a flip at %d", position)
                    .isNotEmpty();
            indexFile[position] = original;
        }
    }

    @Test
    void truncationNeverChangesAnAnswer(@TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("rows"), file);
        try (RowFile openedBefore = openRowFile(FileByteSource.open(path));
                FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (int length = file.length - 1; length >= 0; length--) {
                channel.truncate(length);
                assertRightOrCorrupt(() -> openedBefore);
                ByteSource truncated = new ArrayByteSource(Arrays.copyOf(file, length));
                assertThatThrownBy(() -> openRowFile(truncated)).isInstanceOf(CorruptDataException.class);
            }
        }
    }

    /** Both row files have the same instance id, size and layout, as two local indexes of similar inputs can. */
    @Test
    void overwritingWithAnotherValidRowFileNeverChangesAnAnswer() throws IOException {
        RowFile openedBefore = openRowFile(new ArrayByteSource(file));
        float[] doubled = rows.getValues().clone();
        IntStream.range(0, doubled.length).forEach(position -> doubled[position] *= 2);
        byte[] other = TestIndex.writeRowFile(TestIndex.build(RowBlock.wrap(5, 0, doubled), 16, ROW_COUNT)
                .subtrees()
                .getFirst());
        assertThat(other).hasSameSizeAs(file);
        System.arraycopy(other, 0, file, 0, file.length);
        assertRightOrCorrupt(() -> openedBefore);
    }

    @Test
    void manifestDetectsEveryFlippedByteAndTruncation() throws IOException {
        byte[] manifest = TestIndex.build(rows, 16, 40).manifest().toBytes();
        for (int position = 0; position < manifest.length; position++) {
            byte[] flipped = manifest.clone();
            flipped[position] ^= (byte) (1 << (position % Byte.SIZE));
            byte[] truncated = Arrays.copyOf(manifest, position);
            assertThatThrownBy(() -> Manifest.fromBytes(flipped)).isInstanceOf(CorruptDataException.class);
            assertThatThrownBy(() -> Manifest.fromBytes(truncated)).isInstanceOf(CorruptDataException.class);
        }
    }

    private RowFile openRowFile(ByteSource source) throws IOException {
        return RowFile.open(source, TestIndex.INSTANCE_ID, shard.getSummary());
    }

    private List<String> verifyShard() throws IOException {
        return ShardVerifier.verify(
                index.manifest(),
                0,
                new ArrayByteSource(index.files().getFirst()),
                TestIndex.INSTANCE_ID,
                (firstRow, ids) -> openRowFile(new ArrayByteSource(file)).readRows(firstRow, ids));
    }

    private void assertRightOrCorrupt(RowFileSupplier supplier) throws IOException {
        RowStore store = requests -> {
            List<double[]> measurements = new ArrayList<>();
            for (RowRequest request : requests) {
                measurements.add(supplier.getRowFile().measureRows(request));
            }
            return measurements;
        };
        for (int query = 0; query < queries.size(); query++) {
            ScopedQuery task = ScopedQuery.create(List.of(shard), queries.get(query), Double.POSITIVE_INFINITY);
            try {
                assertThat(SharedScan.run(List.of(task), store).getFirst().hits())
                        .isEqualTo(expectedHits.get(query));
            } catch (CorruptDataException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            }
        }
    }

    private interface RowFileSupplier {
        RowFile getRowFile() throws IOException;
    }
}
