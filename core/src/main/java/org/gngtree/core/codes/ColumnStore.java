package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.Checksums;

/** The columns of a {@link CodeSegment} by tile and stage, on the heap or in a file. Immutable. */
sealed interface ColumnStore {
    /**
     * Sets {@code stages[stage]} to the padded columns of a stage that is not packed. It may overwrite the array that an earlier call
     * has put there.
     */
    void loadStage(int tile, int stage, byte[][] stages);

    /** A packed stage has an empty array. */
    record OnHeap(byte[][][] columns) implements ColumnStore {
        @Override
        public void loadStage(int tile, int stage, byte[][] stages) {
            stages[stage] = columns[tile][stage];
        }
    }

    /**
     * A page is one stage of one tile, at most 16 KiB. The file has checksums only for whole segments, so those of the pages stay in memory.
     *
     * @param offsets for each page and for the end of the last, the distance from {@code position}
     */
    record InFile(CodeFile file, long position, int[] offsets, int[] checksums) implements ColumnStore {
        @Override
        public void loadStage(int tile, int stage, byte[][] stages) {
            if (stages[stage] == null) {
                stages[stage] = new byte[CodeSegment.TILE_BLOCK_COUNT * CodeSegment.FULL_BLOCK_SIZE];
            }
            int page = tile * stages.length + stage;
            int size = offsets[page + 1] - offsets[page];
            long pagePosition = position + offsets[page];
            Arrays.fill(stages[stage], size, stages[stage].length, (byte) 0);
            file.readFile(source -> {
                source.readFully(pagePosition, ByteBuffer.wrap(stages[stage], 0, size));
                if (Checksums.computeCrc(stages[stage], 0, size) != checksums[page]) {
                    throw new CorruptDataException("the codes at position " + pagePosition + " fail their checksum");
                }
            });
        }
    }
}
