package org.gngtree.formats;

import io.jhdf.api.Dataset;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.dataset.DatasetReader;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.gngtree.core.data.Buffers;

/** A one-dimensional HDF5 dataset of strings or integers. */
final class Hdf5Labels {
    private final String location;
    private final DatasetBase dataset;
    private final DataType type;

    Hdf5Labels(String location, Dataset dataset, long rowCount) throws InvalidVectorFileException {
        this.location = location;
        this.dataset = (DatasetBase) dataset;
        if (!Arrays.equals(dataset.getDimensionsAsLong(), new long[] {rowCount})) {
            throw new InvalidVectorFileException(
                    location, "the label dataset '" + dataset.getName() + "' must have the shape (" + rowCount + ",)");
        }
        Hdf5Numbers.checkBitLayout(location, dataset);
        // h5py declares all byte strings as ASCII, also those that hold UTF-8. jHDF would replace their other bytes.
        type = switch (dataset.getDataType()) {
            case FixedPoint integer -> integer;
            case StringData text -> createUtf8Type(text);
            case VariableLength text when text.isVariableLengthString() -> createUtf8Type(text);
            default ->
                throw new InvalidVectorFileException(
                        location, "the label dataset '" + dataset.getName() + "' must hold strings or integers");
        };
    }

    /** Adds the labels of {@code count} rows to {@code labels}. */
    void readLabels(long firstRow, int count, List<String> labels) throws InvalidVectorFileException {
        ByteBuffer bytes = dataset.getSliceDataBuffer(new long[] {firstRow}, new int[] {count});
        Object values = DatasetReader.readDataset(
                type, bytes, count, dataset.getHdfFile().getHdfBackingStorage());
        for (int index = 0; index < count; index++) {
            String label = String.valueOf(Array.get(values, index));
            if (label.indexOf('\ufffd') >= 0) {
                throw new InvalidVectorFileException(
                        location,
                        firstRow + index,
                        "has the label " + DecimalNumbers.quoteText(label) + ", which is not valid UTF-8");
            }
            labels.add(label);
        }
    }

    /** Parses a datatype message: version 1 and class 3, the padding and the character set, then the size. */
    private static DataType createUtf8Type(StringData text) {
        int classBits = switch (text.getPaddingType()) {
            case NULL_TERMINATED -> 0x10;
            case NULL_PADDED -> 0x11;
            case SPACE_PADDED -> 0x12;
        };
        return DataType.readDataType(Buffers.allocate(8)
                .putInt(0x13 | classBits << 8)
                .putInt(text.getSize())
                .flip());
    }

    /** Parses a datatype message: version 1 and class 9, a UTF-8 string, the size, then a one-byte string as base. */
    private static DataType createUtf8Type(VariableLength text) {
        return DataType.readDataType(Buffers.allocate(16)
                .putInt(0x19 | 0x101 << 8)
                .putInt(text.getSize())
                .putInt(0x13)
                .putInt(1)
                .flip());
    }
}
