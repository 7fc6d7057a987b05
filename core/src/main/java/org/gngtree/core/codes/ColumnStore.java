package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.Checksums;
import org.jspecify.annotations.Nullable;

/** The columns of a {@link CodeSegment} by stage, on the heap or in a file. Immutable. */
sealed interface ColumnStore {
    /**
     * Sets {@code stages[stage]} to the padded columns of a stage that is not packed. It may overwrite the array that an earlier call
     * has put there.
     */
    void loadStage(int tile, int stage, byte[][] stages);

    /** Returns the number of blocks that precede those of {@code tile} in the arrays of {@link #loadStage}. */
    int getFirstBlock(int tile);

    /** Returns null if stage 0 is stored like the others. Otherwise {@link #loadStage} does not provide it. */
    @Nullable
    NibblePlanes planes();

    /** A packed stage has an empty array, and so has stage 0 if there are planes. */
    record OnHeap(byte[][] columns, @Nullable NibblePlanes planes) implements ColumnStore {
        static OnHeap createForScans(byte[][] columns, int dimension) {
            if (dimension < CodeSegment.STAGE_AXIS_COUNT) {
                return new OnHeap(columns, null);
            }
            byte[][] laterStages = columns.clone();
            laterStages[0] = new byte[0];
            return new OnHeap(laterStages, NibblePlanes.splitColumns(columns[0]));
        }

        /** Returns the columns of all stages. Those of stage 0 are a copy if there are planes. */
        byte[][] joinColumns() {
            if (planes == null) {
                return columns;
            }
            byte[][] joined = columns.clone();
            joined[0] = planes.joinColumns();
            return joined;
        }

        long getByteCount() {
            return Arrays.stream(columns).mapToLong(stage -> stage.length).sum()
                    + (planes == null ? 0 : 2L * planes.coarse().length);
        }

        @Override
        public int getFirstBlock(int tile) {
            return tile * CodeSegment.TILE_BLOCK_COUNT;
        }

        @Override
        public void loadStage(int tile, int stage, byte[][] stages) {
            stages[stage] = columns[stage];
        }
    }

    /**
     * A page is one stage of one tile, at most 16 KiB. The file has checksums only for whole segments, so those of the pages stay in memory.
     *
     * @param offsets for each page and for the end of the last, the distance from {@code position}
     */
    record InFile(CodeFile file, long position, int[] offsets, int[] checksums) implements ColumnStore {
        @Override
        public @Nullable NibblePlanes planes() {
            return null;
        }

        @Override
        public int getFirstBlock(int tile) {
            return 0;
        }

        @Override
        public void loadStage(int tile, int stage, byte[][] stages) {
            if (stages[stage].length == 0) {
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
