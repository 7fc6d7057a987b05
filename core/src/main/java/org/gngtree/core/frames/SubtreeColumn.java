package org.gngtree.core.frames;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.PayloadSize;
import org.gngtree.core.data.Buffers;
import org.gngtree.core.shard.ColumnFrames;
import org.jspecify.annotations.Nullable;

/**
 * Reads the frames of one column of one subtree. Each segment's frame begins with {@link PackedNumbers}. Immutable.
 *
 * <ul>
 *   <li>Integers and dates: the header is empty, and the numbers are the values.
 *   <li>Plain text: the header is empty, and the numbers are the sizes. The int32 position in the frame of every 64th string, and the
 *       concatenated strings follow.
 *   <li>Dictionary: the header has the distinct strings as a frame of plain text, and their int32 count. The numbers are indexes.
 * </ul>
 */
final class SubtreeColumn {
    private final ColumnFrames frames;
    private final int[] segmentEnds;
    private final @Nullable AttributeColumn dictionary;

    SubtreeColumn(ColumnFrames frames, int[] segmentEnds) {
        this.frames = frames;
        this.segmentEnds = segmentEnds;
        byte[] header = frames.header();
        dictionary = header.length == 0
                ? null
                : decodePlainText(header, Buffers.wrap(header).getInt(header.length - Integer.BYTES));
    }

    /** Sets the bits of the rows that pass {@code condition} in {@code words}, in which the subtree begins at bit {@code firstBit}. */
    void selectRows(Condition condition, long[] words, int firstBit) {
        BitSet acceptedEntries = dictionary == null ? null : condition.selectValues(dictionary, dictionary.countRows());
        for (int segment = 0; segment < segmentEnds.length; segment++) {
            int rowCount = countRows(segment);
            byte[] frame = frames.segments().get(segment);
            PackedNumbers numbers = new PackedNumbers(frame);
            long[] accepted;
            if (acceptedEntries != null) {
                accepted = testByTable(numbers, rowCount, offset -> {
                    long entry = numbers.getMinimum() + offset;
                    return entry < Integer.MAX_VALUE && acceptedEntries.get((int) entry);
                });
            } else if (frames.type() == AttributeType.STRING) {
                accepted = testPlainText(condition, frame, numbers, rowCount);
            } else if (Long.compareUnsigned(numbers.getRange(), rowCount) < 0) {
                accepted = testByTable(
                        numbers, rowCount, offset -> condition.acceptsNumber(numbers.getMinimum() + offset));
            } else {
                accepted = testNumbers(condition, numbers, rowCount);
            }
            for (int index = 0; index < accepted.length; index++) {
                long nullWord = numbers.getNullWord(index);
                long word = condition.acceptsNull() ? accepted[index] | nullWord : accepted[index] & ~nullWord;
                int bit = firstBit + getFirstRow(segment) + index * Long.SIZE;
                words[bit / Long.SIZE] |= word << bit;
                if (bit % Long.SIZE != 0 && word >>> -bit != 0) {
                    words[bit / Long.SIZE + 1] |= word >>> -bit;
                }
            }
        }
    }

    /** Tests each possible offset once, and reads no row if none passes. */
    private static long[] testByTable(PackedNumbers numbers, int rowCount, IntPredicate acceptsOffset) {
        byte[] table = new byte[(int) numbers.getRange() + 1];
        int acceptedCount = 0;
        for (int offset = 0; offset < table.length; offset++) {
            table[offset] = (byte) (acceptsOffset.test(offset) ? 1 : 0);
            acceptedCount += table[offset];
        }
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int index = 0; index < words.length && acceptedCount > 0; index++) {
            long word = 0;
            for (int row = index * Long.SIZE, end = Math.min(rowCount, row + Long.SIZE); row < end; row++) {
                word |= (long) table[(int) numbers.getOffset(row)] << row;
            }
            words[index] = word;
        }
        return words;
    }

    private static long[] testNumbers(Condition condition, PackedNumbers numbers, int rowCount) {
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int row = 0; row < rowCount; row++) {
            words[row / Long.SIZE] |=
                    (condition.acceptsNumber(numbers.getMinimum() + numbers.getOffset(row)) ? 1L : 0L) << row;
        }
        return words;
    }

    private static long[] testPlainText(Condition condition, byte[] frame, PackedNumbers sizes, int rowCount) {
        long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        int start = locateText(frame, sizes, rowCount, 0);
        for (int row = 0; row < rowCount; row++) {
            int end = start + (int) sizes.getNumber(row);
            words[row / Long.SIZE] |= (condition.acceptsText(frame, start, end) ? 1L : 0L) << row;
            start = end;
        }
        return words;
    }

    /** Adds the value of the subtree's row {@code subtreeRow} to {@code destination}. */
    void readValue(int subtreeRow, ColumnBuilder destination) {
        int position = Arrays.binarySearch(segmentEnds, subtreeRow);
        int segment = position >= 0 ? position + 1 : -position - 1;
        int row = subtreeRow - getFirstRow(segment);
        byte[] frame = frames.segments().get(segment);
        PackedNumbers numbers = new PackedNumbers(frame);
        long number = numbers.getNumber(row);
        if (numbers.isNull(row)) {
            destination.addNull();
        } else if (dictionary != null) {
            destination.addRow(dictionary, (int) number);
        } else if (frames.type() == AttributeType.STRING) {
            destination.appendText(frame, locateText(frame, numbers, countRows(segment), row), (int) number);
        } else {
            destination.appendNumber(number);
        }
    }

    /** Returns the values of the ascending {@code rows}, which count from the start of {@code segment}. */
    AttributeColumn decodeRows(int segment, int[] rows) {
        byte[] frame = frames.segments().get(segment);
        PackedNumbers packed = new PackedNumbers(frame);
        long[] nullWords = packed.selectNullWords(rows);
        if (frames.type() != AttributeType.STRING) {
            long[] numbers = new long[rows.length];
            for (int index = 0; index < rows.length; index++) {
                numbers[index] = packed.getNumber(rows[index]);
            }
            return new AttributeColumn(frames.type(), nullWords, numbers, new int[0], new byte[0]);
        }
        int[] starts = new int[rows.length];
        int[] offsets = new int[rows.length + 1];
        if (dictionary != null) {
            int[] entryOffsets = dictionary.offsets();
            for (int index = 0; index < rows.length; index++) {
                int entry = (int) packed.getNumber(rows[index]);
                starts[index] = entryOffsets[entry];
                offsets[index + 1] =
                        offsets[index] + (packed.isNull(rows[index]) ? 0 : entryOffsets[entry + 1] - starts[index]);
            }
        } else {
            int position = locateText(frame, packed, countRows(segment), rows[0]);
            for (int index = 0, row = rows[0]; index < rows.length; row++) {
                int size = (int) packed.getNumber(row);
                if (row == rows[index]) {
                    starts[index] = position;
                    offsets[index + 1] = offsets[index] + size;
                    index++;
                }
                position += size;
            }
        }
        return new AttributeColumn(
                AttributeType.STRING,
                nullWords,
                new long[0],
                offsets,
                gatherText(dictionary == null ? frame : dictionary.text(), starts, offsets));
    }

    /** Returns the decoded size of the segments that overlap the subtree's rows from {@code firstRow} below {@code endRow}. */
    PayloadSize measureRows(int firstRow, int endRow) {
        PayloadSize size = PayloadSize.EMPTY;
        for (int segment = 0; segment < segmentEnds.length; segment++) {
            if (getFirstRow(segment) < endRow && segmentEnds[segment] > firstRow) {
                long byteCount = countDecodedBytes(segment);
                size = size.addRows(new PayloadSize(byteCount, Math.ceilDiv(byteCount, countRows(segment))));
            }
        }
        return size;
    }

    private long countDecodedBytes(int segment) {
        int rowCount = countRows(segment);
        if (frames.type() != AttributeType.STRING) {
            return (long) rowCount * Long.BYTES;
        }
        byte[] frame = frames.segments().get(segment);
        long byteCount = (long) rowCount * Integer.BYTES;
        if (dictionary == null) {
            return byteCount + frame.length;
        }
        PackedNumbers entries = new PackedNumbers(frame);
        for (int row = 0; row < rowCount; row++) {
            int entry = (int) entries.getNumber(row);
            byteCount += entries.isNull(row)
                    ? 0
                    : dictionary.offsets()[entry + 1] - dictionary.offsets()[entry];
        }
        return byteCount;
    }

    /** Concatenates the strings at {@code starts}, with one copy for each run of adjacent ones. */
    private static byte[] gatherText(byte[] source, int[] starts, int[] offsets) {
        byte[] text = new byte[offsets[starts.length]];
        for (int first = 0, end = 1; first < starts.length; first = end++) {
            while (end < starts.length && starts[end] - starts[first] == offsets[end] - offsets[first]) {
                end++;
            }
            Buffers.copyAhead(source, starts[first], text, offsets[first], offsets[end] - offsets[first]);
        }
        return text;
    }

    /** Decodes strings without nulls. */
    private static AttributeColumn decodePlainText(byte[] frame, int rowCount) {
        PackedNumbers sizes = new PackedNumbers(frame);
        int[] offsets = new int[rowCount + 1];
        for (int row = 0; row < rowCount; row++) {
            offsets[row + 1] = offsets[row] + (int) sizes.getNumber(row);
        }
        int start = locateText(frame, sizes, rowCount, 0);
        return new AttributeColumn(
                AttributeType.STRING,
                new long[0],
                new long[0],
                offsets,
                Arrays.copyOfRange(frame, start, start + offsets[rowCount]));
    }

    /** Returns the position of the string of {@code row} in a {@code frame} of plain text. */
    private static int locateText(byte[] frame, PackedNumbers sizes, int rowCount, int row) {
        int position = Buffers.wrap(frame).getInt(sizes.getEndOffset(rowCount) + row / Long.SIZE * Integer.BYTES);
        for (int previous = row - row % Long.SIZE; previous < row; previous++) {
            position += (int) sizes.getNumber(previous);
        }
        return position;
    }

    private int getFirstRow(int segment) {
        return segment == 0 ? 0 : segmentEnds[segment - 1];
    }

    private int countRows(int segment) {
        return segmentEnds[segment] - getFirstRow(segment);
    }
}
