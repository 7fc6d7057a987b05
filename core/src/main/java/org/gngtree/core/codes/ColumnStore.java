package org.gngtree.core.codes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.Checksums;
import org.jspecify.annotations.Nullable;

/** The columns of a {@link CodeSegment} by stage, on the heap or in a file. Immutable. */
sealed interface ColumnStore {
    /** Returns null if stage 0 is stored like the others. */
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
    }

    /**
     * A page is one stage of one run, at most 16 KiB. The file has checksums only for whole segments, so those of the pages stay in memory.
     *
     * @param offsets for each page and for the end of the last, the distance from {@code position}
     */
    record InFile(CodeFile file, long position, int[] offsets, int[] checksums) implements ColumnStore {
        @Override
        public @Nullable NibblePlanes planes() {
            return null;
        }

        /** Reads and verifies a page, counted by run and then by stage, to the start of {@code bytes}. */
        void readPage(int page, byte[] bytes) {
            int size = offsets[page + 1] - offsets[page];
            long pagePosition = position + offsets[page];
            file.readFile(source -> {
                source.readFully(pagePosition, ByteBuffer.wrap(bytes, 0, size));
                if (Checksums.computeCrc(bytes, 0, size) != checksums[page]) {
                    throw new CorruptDataException("the codes at position " + pagePosition + " fail their checksum");
                }
            });
        }
    }
}
