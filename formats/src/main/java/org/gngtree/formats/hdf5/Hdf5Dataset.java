package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.exceptions.UnsupportedHdfException;
import io.jhdf.object.datatype.DataType;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.gngtree.formats.hdf5.Hdf5Object.MessageType;
import org.gngtree.formats.matrix.ElementType;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** The shape, the type and the storage of an HDF5 dataset. */
final class Hdf5Dataset {
    private static final int MIN_LAYOUT_VERSION = 3;
    private static final int OLD_LAYOUT_RESERVED_BYTES = 5;
    private static final int MAX_LAYOUT_VERSION = 5;
    private static final int COMPACT = 0;
    private static final int CONTIGUOUS = 1;
    private static final int CHUNKED = 2;

    private final String location;
    private final String path;
    private final Hdf5Object object;
    private final long[] shape;
    private final long[] maxShape;

    /** Where the elements are: in {@code chunks}, or else contiguously from {@code address}. */
    record Layout(Optional<Hdf5Chunks> chunks, long address) {
        long estimateBytes() {
            return chunks.map(Hdf5Chunks::estimateBytes).orElse(0L);
        }
    }

    Hdf5Dataset(String location, String path, Hdf5Object object) throws InvalidVectorFileException {
        if (!object.isDataset()) {
            throw new InvalidVectorFileException(location, "'" + path + "' is not a dataset");
        }
        this.location = location;
        this.path = path;
        this.object = object;
        shape = object.readDataSpace().getDimensionsAsLong();
        maxShape = object.readDataSpace().getMaxSizes();
    }

    Hdf5Object getObject() {
        return object;
    }

    int getRank() {
        return shape.length;
    }

    long getRowCount() {
        return shape[0];
    }

    long getColumnCount() {
        return shape.length == 1 ? 1 : shape[1];
    }

    long getMaxLength(int axis) {
        return maxShape[axis];
    }

    /** Returns whether the elements are numbers or strings, which {@link #getType} requires. */
    boolean hasScalarType() {
        ByteBuffer message = object.requireMessage(MessageType.DATATYPE);
        return Hdf5Types.isNumber(message) || Hdf5Types.isString(message);
    }

    DataType getType() throws InvalidVectorFileException {
        DataType type = DataType.readDataType(object.requireMessage(MessageType.DATATYPE));
        if (!Hdf5Types.hasStandardBitLayout(type)) {
            throw createError(
                    "has numbers with a custom precision or bit layout; rewrite it as " + ElementType.DESCRIPTION);
        }
        return type;
    }

    /** Requires a rank of 1 or 2. */
    Layout readLayout() throws InvalidVectorFileException {
        if (object.hasMessage(MessageType.EXTERNAL_FILES)) {
            throw createError("is an external dataset, whose elements are in other files; copy them into this file");
        }
        ByteBuffer message = upgradeLayout(object.requireMessage(MessageType.LAYOUT));
        int version = message.get();
        if (version < MIN_LAYOUT_VERSION || version > MAX_LAYOUT_VERSION) {
            throw new UnsupportedHdfException("version " + version + " of the layout message");
        }
        return switch (message.get()) {
            case CHUNKED -> new Layout(Optional.of(new Hdf5Chunks(this, version, message)), 0);
            case CONTIGUOUS -> {
                long address = object.getStorage().readAddress(message);
                if (address == Constants.UNDEFINED_ADDRESS && getRowCount() > 0) {
                    throw createError("was created but never written");
                }
                yield new Layout(Optional.empty(), address);
            }
            case COMPACT -> throw createError("is compact, but must have contiguous or chunked data");
            default -> throw createError("is a virtual dataset; import its source datasets, or copy it into this file");
        };
    }

    /** Converts versions 1 and 2 of a layout message to version 3, in which the class precedes the rank and only chunks have a rank. */
    private static ByteBuffer upgradeLayout(ByteBuffer message) {
        int version = message.get(message.position());
        if (version != 1 && version != 2) {
            return message;
        }
        ByteBuffer upgraded = ByteBuffer.allocate(message.remaining()).order(message.order());
        byte rank = Hdf5Storage.skipBytes(message, 1).get();
        byte layoutClass = message.get();
        upgraded.put((byte) MIN_LAYOUT_VERSION).put(layoutClass);
        if (layoutClass == CHUNKED) {
            upgraded.put(rank);
        }
        return upgraded.put(Hdf5Storage.skipBytes(message, OLD_LAYOUT_RESERVED_BYTES))
                .flip();
    }

    InvalidVectorFileException createError(String problem) {
        return new InvalidVectorFileException(location, "dataset '" + path + "' " + problem);
    }

    InvalidVectorFileException createRowError(long row, String problem, String advice) {
        return new InvalidVectorFileException(location, row, "of dataset '" + path + "' " + problem + "; " + advice);
    }
}
