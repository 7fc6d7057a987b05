package org.gngtree.core.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.io.ArrayByteSource;
import org.gngtree.core.io.FileByteSource;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.IndependentScan;
import org.gngtree.core.search.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages every byte and truncates at every length, before and after opening: the result is right or an explicit error. */
class ShardCorruptionTest {
    private static final int ROW_COUNT = 150;

    private final RowBlock rows = TestIndex.generateRows(InputKind.CLUSTERS, ROW_COUNT, 5);
    private final TestIndex index = TestIndex.build(rows, 16, ROW_COUNT);
    private final byte[] file = index.files().getFirst();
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
    void flippedByteNeverChangesAnAnswer(boolean residentCodes) throws IOException {
        Shard openedBefore = Shard.open(new ArrayByteSource(file), TestIndex.INSTANCE_ID, residentCodes);
        for (int position = 0; position < file.length; position++) {
            byte original = file[position];
            file[position] ^= (byte) (residentCodes ? 1 << (position % Byte.SIZE) : 0xff);
            assertRightOrCorrupt(() -> openedBefore);
            assertRightOrCorrupt(() -> Shard.open(new ArrayByteSource(file), TestIndex.INSTANCE_ID, residentCodes));
            assertThat(index.verifyShards())
                    .as("problems after a flip at %d", position)
                    .isNotEmpty();
            file[position] = original;
        }
        assertThat(index.verifyShards()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void truncationNeverChangesAnAnswer(boolean residentCodes, @TempDir Path directory) throws IOException {
        Path path = Files.write(directory.resolve("shard"), file);
        try (Shard openedBefore = Shard.open(FileByteSource.open(path), TestIndex.INSTANCE_ID, residentCodes);
                FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            for (int length = file.length - 1; length >= 0; length--) {
                channel.truncate(length);
                assertRightOrCorrupt(() -> openedBefore);
                ByteSource truncated = new ArrayByteSource(Arrays.copyOf(file, length));
                assertThatThrownBy(() -> Shard.open(truncated, TestIndex.INSTANCE_ID, residentCodes))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    /** Both shards have the same instance id, size and layout, as two local indexes of similar inputs can. */
    @Test
    void overwritingWithAnotherValidShardNeverChangesAnAnswer() throws IOException {
        Shard openedBefore = Shard.open(new ArrayByteSource(file), TestIndex.INSTANCE_ID, true);
        float[] doubled = rows.getValues().clone();
        IntStream.range(0, doubled.length).forEach(position -> doubled[position] *= 2);
        byte[] other = TestIndex.build(RowBlock.wrap(5, 0, doubled), 16, ROW_COUNT)
                .files()
                .getFirst();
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

    private void assertRightOrCorrupt(ShardSupplier supplier) throws IOException {
        for (int query = 0; query < queries.size(); query++) {
            try {
                assertThat(TestIndex.searchShards(List.of(supplier.getShard()), queries.get(query)))
                        .isEqualTo(expectedHits.get(query));
            } catch (CorruptDataException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            }
        }
    }

    private interface ShardSupplier {
        Shard getShard() throws IOException;
    }
}
