package org.gngtree.cluster.build;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.storage.BlobStore;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.data.RowBlock;

/**
 * The rows of one partition, sorted by destination shard, in a scratch file.
 *
 * <p>Shard builders pull their segments when they have the memory for them, so the shuffle needs no receive buffers
 * and reads the disk in order, at any input size. Each segment has a checksum in memory.
 */
final class ShuffleFile implements AutoCloseable {
    private final BlobStore.TemporaryFile file;
    private final int[] offsets;
    private final int[] checksums;

    private ShuffleFile(BlobStore.TemporaryFile file, int shardCount) {
        this.file = file;
        this.offsets = new int[shardCount + 1];
        this.checksums = new int[shardCount];
    }

    static ShuffleFile create(Workspace workspace, PartitionState state, int[] labels, SharedValues.ShardMap shardMap) {
        Partition partition = state.getPartition();
        long expectedBytes = (long) partition.rowCount() * workspace.getDimension() * Float.BYTES;
        ShuffleFile shuffleFile =
                new ShuffleFile(workspace.getStore().createTemporaryFile(expectedBytes), shardMap.shardCount());
        try {
            RowBlock rows = state.readRows(reader -> reader.readBlock(partition.firstRow(), partition.rowCount()));
            shuffleFile.file.writeContents(Scheduler.WorkClass.BACKGROUND, output -> {
                shuffleFile.writeSegments(output, rows, labels, shardMap.shardByLabel());
                return true;
            });
            return shuffleFile;
        } catch (RuntimeException error) {
            shuffleFile.close();
            throw error;
        }
    }

    int getSegmentSize(int shardIndex) {
        return offsets[shardIndex + 1] - offsets[shardIndex];
    }

    /** Appends the verified segment of {@code shardIndex} to {@code destination}. Call it from a unit of work. */
    void readSegment(int shardIndex, ByteBuffer destination) throws IOException {
        int size = getSegmentSize(shardIndex);
        if (size > 0) {
            ByteBuffer segment = destination.slice(destination.position(), size);
            file.readFully(offsets[shardIndex], segment);
            if (computeChecksum(segment.flip()) != checksums[shardIndex]) {
                throw new CorruptDataException("the shuffle segment of shard " + shardIndex + " fails its checksum");
            }
            destination.position(destination.position() + size);
        }
    }

    @Override
    public void close() {
        file.close();
    }

    private void writeSegments(OutputStream output, RowBlock rows, int[] labels, int[] shardByLabel)
            throws IOException {
        int[] ends = new int[checksums.length + 1];
        for (int label : labels) {
            ends[shardByLabel[label] + 1]++;
        }
        for (int shard = 0; shard < checksums.length; shard++) {
            ends[shard + 1] += ends[shard];
        }
        int[] sortedRows = new int[labels.length];
        for (int row = 0; row < labels.length; row++) {
            sortedRows[ends[shardByLabel[labels[row]]]++] = row;
        }
        RowBlock segment = new RowBlock(rows.getDimension(), 0);
        ByteBuffer buffer = ByteBuffer.allocate(0);
        for (int shard = 0; shard < checksums.length; shard++) {
            int start = shard == 0 ? 0 : ends[shard - 1];
            segment.clear();
            for (int index = start; index < ends[shard]; index++) {
                segment.addRow(rows, sortedRows[index]);
            }
            int size = segment.getRowCount() == 0 ? 0 : RowSegments.getSize(segment);
            if (size > 0) {
                buffer = size <= buffer.capacity()
                        ? buffer.clear()
                        : ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
                RowSegments.writeSegment(buffer, segment, index -> labels[sortedRows[start + index]]);
                checksums[shard] = computeChecksum(buffer.flip());
                output.write(buffer.array(), buffer.arrayOffset(), size);
            }
            offsets[shard + 1] = offsets[shard] + size;
        }
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
