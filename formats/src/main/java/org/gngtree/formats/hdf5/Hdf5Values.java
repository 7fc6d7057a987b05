package org.gngtree.formats.hdf5;

import io.jhdf.GlobalHeap;
import io.jhdf.exceptions.UnsupportedHdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.formats.matrix.ArrayBinding;
import org.gngtree.formats.matrix.FixedWidthValues;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.jspecify.annotations.Nullable;

/** A one-dimensional HDF5 dataset of labels or attributes. h5py declares byte strings as ASCII even if they hold UTF-8. */
final class Hdf5Values implements ArrayBinding.ValueArray {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_CACHED_HEAP_COUNT = 32;

    private final Hdf5Dataset dataset;
    private final Hdf5Storage storage;
    private final DataType type;
    private final Hdf5Dataset.Layout layout;

    /** The collections that hold variable-length strings, by address. Consecutive rows alternate between a few. */
    private final Map<Long, GlobalHeap> heaps = new HashMap<>();

    Hdf5Values(Hdf5Dataset dataset, long rowCount, boolean isLabel) throws InvalidVectorFileException {
        this.dataset = dataset;
        storage = dataset.getObject().getStorage();
        if (dataset.getRank() != 1 || dataset.getRowCount() != rowCount) {
            throw dataset.createError("must have the shape (" + rowCount + ",) to hold labels or attributes");
        }
        if (!dataset.hasScalarType()
                || (dataset.getType() instanceof FloatingPoint number
                        && (isLabel || (number.getSize() != Float.BYTES && number.getSize() != Double.BYTES)))) {
            throw dataset.createError("must hold strings or integers to be labels or attributes");
        }
        type = dataset.getType();
        if (type instanceof VariableLength
                && (storage.getSizeOfOffsets() != Long.BYTES || storage.getSizeOfLengths() != Long.BYTES)) {
            throw new UnsupportedHdfException(
                    "variable-length strings with addresses or lengths of fewer than 8 bytes");
        }
        layout = dataset.readLayout();
    }

    long estimateBytes() {
        return layout.estimateBytes();
    }

    @Override
    public List<@Nullable Object> readValues(long firstRow, int count) throws InvalidVectorFileException {
        List<@Nullable Object> values = new ArrayList<>();
        for (long row = firstRow; row < firstRow + count; ) {
            ByteBuffer elements = readElements(row, firstRow + count - row);
            for (; elements.hasRemaining(); row++) {
                try {
                    values.add(decodeElement(Hdf5Storage.readSlice(elements, type.getSize())));
                } catch (CharacterCodingException exception) {
                    throw dataset.createRowError(
                            row, "is a string that is not valid UTF-8", "encode the strings as UTF-8");
                }
            }
        }
        return values;
    }

    /** Returns 1 to {@code maxCount} elements from {@code row}. */
    private ByteBuffer readElements(long row, long maxCount) throws InvalidVectorFileException {
        int elementBytes = type.getSize();
        if (layout.chunks().isEmpty()) {
            long count = Math.clamp(BUFFER_BYTES / elementBytes, 1, maxCount);
            return storage.map(layout.address() + row * elementBytes, count * elementBytes);
        }
        Hdf5Chunks chunks = layout.chunks().get();
        int index = (int) (row % chunks.getShape().rowCount());
        int count = (int) Math.min(maxCount, chunks.getShape().rowCount() - index);
        return chunks.readChunkRow(row).getFirst().slice(index * elementBytes, count * elementBytes);
    }

    private @Nullable Object decodeElement(ByteBuffer element) throws CharacterCodingException {
        return switch (type) {
            case FixedPoint integer ->
                FixedWidthValues.decodeInteger(element, integer.getByteOrder(), integer.isSigned());
            case FloatingPoint number -> FixedWidthValues.decodeFloat(element, number.getByteOrder());
            case StringData text ->
                FixedWidthValues.decodeString(removePadding(element, text.getPaddingType()), StandardCharsets.UTF_8);
            default ->
                FixedWidthValues.decodeString(
                        removePadding(readHeapObject(element), StringData.PaddingType.NULL_TERMINATED),
                        StandardCharsets.UTF_8);
        };
    }

    /** A variable-length element is a length, the address of a collection and an index within it. */
    private ByteBuffer readHeapObject(ByteBuffer element) {
        int byteCount = element.order(ByteOrder.LITTLE_ENDIAN).getInt();
        if (byteCount == 0) {
            return element.limit(0);
        }
        if (heaps.size() > MAX_CACHED_HEAP_COUNT) {
            heaps.clear();
        }
        return heaps.computeIfAbsent(storage.readAddress(element), address -> new GlobalHeap(storage, address))
                .getObjectData(element.getInt())
                .limit(byteCount);
    }

    private static ByteBuffer removePadding(ByteBuffer text, StringData.PaddingType padding) {
        int length = text.limit();
        if (padding == StringData.PaddingType.NULL_TERMINATED) {
            length = 0;
            while (length < text.limit() && text.get(length) != 0) {
                length++;
            }
        } else if (padding == StringData.PaddingType.SPACE_PADDED) {
            while (length > 0 && text.get(length - 1) == ' ') {
                length--;
            }
        }
        return text.limit(length);
    }
}
