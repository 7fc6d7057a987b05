package org.gngtree.formats.hdf5;

import io.jhdf.Constants;
import io.jhdf.exceptions.HdfException;
import io.jhdf.exceptions.UnsupportedHdfException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.gngtree.formats.hdf5.Hdf5ChunkIndex.Chunk;
import org.gngtree.formats.reader.InvalidVectorFileException;

/** The chunks of an HDF5 dataset, which are decoded one row of chunks at a time. */
final class Hdf5Chunks {
    private static final int MAX_CHUNK_ROW_BYTES = 256 << 20;
    private static final int MAX_CHUNK_BYTES = 1 << 30;

    private static final int UNFILTERED_EDGE_FLAG = 1;
    private static final int FILTERED_SINGLE_CHUNK_FLAG = 2;
    private static final int SINGLE_CHUNK = 1;
    private static final int IMPLICIT = 2;
    private static final int FIXED_ARRAY = 3;
    private static final int EXTENSIBLE_ARRAY = 4;
    private static final int B_TREE = 5;

    private final Hdf5Dataset dataset;
    private final Hdf5Storage storage;
    private final Hdf5ChunkShape shape;
    private final Hdf5Filters filters;
    private final Hdf5ChunkIndex index;
    private final List<ByteBuffer> decodedChunks = new ArrayList<>();
    private long decodedRowIndex = -1;

    /** {@code layout} is the rest of a layout message of {@code version}, after its class. */
    Hdf5Chunks(Hdf5Dataset dataset, int version, ByteBuffer layout) throws InvalidVectorFileException {
        this.dataset = dataset;
        storage = dataset.getObject().getStorage();
        if (version == 3) {
            long address = storage.readAddress(Hdf5Storage.skipBytes(layout, 1));
            shape = parseShape(layout, Integer.BYTES);
            filters = new Hdf5Filters(dataset.getObject(), shape.getBytes());
            index = address == Constants.UNDEFINED_ADDRESS
                    ? (_, _) -> Optional.empty()
                    : Hdf5TreeIndexes.openVersion1(storage, address, shape);
        } else {
            int flags = layout.get();
            shape = parseShape(layout, Hdf5Storage.skipBytes(layout, 1).get());
            filters = new Hdf5Filters(dataset.getObject(), shape.getBytes());
            if ((flags & UNFILTERED_EDGE_FLAG) != 0 && !filters.isEmpty()) {
                throw new UnsupportedHdfException("the option not to filter partial chunks");
            }
            index = openIndex(layout, flags);
        }
    }

    Hdf5ChunkShape getShape() {
        return shape;
    }

    /** Returns the memory for one row of chunks and for decoding the last of them. */
    long estimateBytes() {
        return Math.ceilDiv(dataset.getColumnCount(), shape.columnCount()) * shape.getBytes()
                + filters.estimateBufferBytes();
    }

    /** Returns the chunks that hold {@code row}, from left to right. They stay valid until the next call. */
    List<ByteBuffer> readChunkRow(long row) throws InvalidVectorFileException {
        long rowIndex = row / shape.rowCount();
        if (rowIndex != decodedRowIndex) {
            decodedRowIndex = -1;
            decodedChunks.clear();
            for (long columnIndex = 0; columnIndex * shape.columnCount() < dataset.getColumnCount(); columnIndex++) {
                Chunk chunk = index.findChunk(rowIndex, columnIndex)
                        .orElseThrow(() -> dataset.createRowError(
                                row, "is in an unwritten chunk", "write every row, or resize the dataset"));
                if (chunk.storedBytes() > filters.getMaxStoredBytes()) {
                    throw new HdfException(
                            "a chunk of " + shape.getBytes() + " bytes is stored in " + chunk.storedBytes());
                }
                decodedChunks.add(ByteBuffer.wrap(filters.decodeChunk(
                        storage.readBytes(chunk.address(), chunk.storedBytes()), chunk.filterMask())));
            }
            decodedRowIndex = rowIndex;
        }
        return decodedChunks;
    }

    /** The lengths of a chunk's axes are followed by the size of an element. */
    private Hdf5ChunkShape parseShape(ByteBuffer layout, int lengthBytes) throws InvalidVectorFileException {
        long rowCount = Hdf5Storage.readInteger(layout, lengthBytes);
        long columnCount = dataset.getRank() == 1 ? 1 : Hdf5Storage.readInteger(layout, lengthBytes);
        int elementBytes = dataset.getType().getSize();
        if (Hdf5Storage.readInteger(layout, lengthBytes) != elementBytes || rowCount < 1 || columnCount < 1) {
            throw new HdfException("the shape of the chunks does not match the dataset");
        }
        if ((double) rowCount * dataset.getColumnCount() * Float.BYTES > MAX_CHUNK_ROW_BYTES
                || (double) rowCount * columnCount * elementBytes > MAX_CHUNK_BYTES) {
            throw dataset.createError("has chunks of " + rowCount + " rows, which need more than " + MAX_CHUNK_ROW_BYTES
                    + " bytes; rewrite the dataset with fewer rows per chunk");
        }
        return new Hdf5ChunkShape(dataset.getRank(), (int) rowCount, (int) columnCount, elementBytes);
    }

    /** The type of the index is followed by its parameters, which its header repeats, and its address. */
    private Hdf5ChunkIndex openIndex(ByteBuffer layout, int flags) {
        int type = layout.get();
        int parameterBytes = switch (type) {
            case SINGLE_CHUNK ->
                (flags & FILTERED_SINGLE_CHUNK_FLAG) == 0 ? 0 : storage.getSizeOfLengths() + Integer.BYTES;
            case IMPLICIT -> 0;
            case FIXED_ARRAY -> 1;
            case EXTENSIBLE_ARRAY -> 5;
            case B_TREE -> 6;
            default -> throw new UnsupportedHdfException("the chunk index type " + type);
        };
        ByteBuffer parameters = Hdf5Storage.readSlice(layout, parameterBytes);
        long address = storage.readAddress(layout);
        if (address == Constants.UNDEFINED_ADDRESS) {
            return (_, _) -> Optional.empty();
        }
        return switch (type) {
            case SINGLE_CHUNK -> {
                Chunk chunk = parameters.hasRemaining()
                        ? new Chunk(address, storage.readLength(parameters), parameters.getInt())
                        : new Chunk(address, shape.getBytes(), 0);
                yield (rowIndex, columnIndex) -> Optional.of(chunk).filter(_ -> rowIndex == 0 && columnIndex == 0);
            }
            case IMPLICIT ->
                (rowIndex, columnIndex) -> Optional.of(new Chunk(
                        address + getChunkNumber(rowIndex, columnIndex) * shape.getBytes(), shape.getBytes(), 0));
            case FIXED_ARRAY -> adaptArray(Hdf5ArrayIndexes.openFixedArray(storage, address));
            case EXTENSIBLE_ARRAY -> adaptArray(Hdf5ArrayIndexes.openExtensibleArray(storage, address));
            default -> Hdf5TreeIndexes.openVersion2(storage, address, shape);
        };
    }

    private Hdf5ChunkIndex adaptArray(LongFunction<Optional<ByteBuffer>> array) {
        return (rowIndex, columnIndex) -> array.apply(getChunkNumber(rowIndex, columnIndex))
                .flatMap(entry -> Chunk.parseEntry(storage, entry, shape.getBytes()));
    }

    /** HDF5 numbers chunks by the maximum shape, in which an unlimited axis varies slowest. */
    private long getChunkNumber(long rowIndex, long columnIndex) {
        if (shape.rank() == 1) {
            return rowIndex;
        }
        return Hdf5Storage.hasAllBitsSet(dataset.getMaxLength(1), storage.getSizeOfLengths())
                ? columnIndex * Math.ceilDiv(dataset.getMaxLength(0), shape.rowCount()) + rowIndex
                : rowIndex * Math.ceilDiv(dataset.getMaxLength(1), shape.columnCount()) + columnIndex;
    }
}
