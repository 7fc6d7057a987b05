package org.gngtree.formats;

import io.jhdf.HdfFile;
import io.jhdf.api.Dataset;
import io.jhdf.api.dataset.ChunkedDataset;
import io.jhdf.api.dataset.ContiguousDataset;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import java.io.IOException;
import java.lang.reflect.Array;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads a two-dimensional HDF5 dataset: by default {@code train}, as in the files of ann-benchmarks, or the only one.
 * A contiguous dataset is read by {@link MatrixReader}. A chunked one is decompressed one row of chunks at a time.
 */
final class Hdf5Reader implements RowReader {
    private static final String DEFAULT_DATASET = "train";
    private static final int MAX_CHUNK_ROW_BYTES = 256 << 20;

    private final String location;
    private final HdfFile file;
    private final Dataset matrix;
    private final @Nullable Dataset labelDataset;
    private final ElementType elementType;
    private final ByteOrder byteOrder;
    private final int dimension;
    private final long rowCount;
    private final @Nullable MatrixReader contiguousRows;
    private float[] decompressedRows = new float[0];
    private long firstDecompressedRow = -1;
    private long nextRow;

    private Hdf5Reader(InputFile input, HdfFile file, ReadOptions options) throws IOException {
        location = input.getLocation();
        this.file = file;
        matrix = selectMatrix(location, file, options);
        elementType = getElementType(location, matrix);
        byteOrder = ((OrderedDataType) matrix.getDataType()).getByteOrder();
        rowCount = matrix.getDimensionsAsLong()[0];
        dimension = RowReader.checkDimension(location, matrix.getDimensionsAsLong()[1]);
        String labelName = options.labelColumn();
        labelDataset = labelName == null ? null : findDataset(location, file, labelName);
        if (labelDataset != null && !Arrays.equals(labelDataset.getDimensionsAsLong(), new long[] {rowCount})) {
            throw new InvalidVectorFileException(
                    location, "the label dataset '" + labelName + "' must have the shape (" + rowCount + ",)");
        }
        if (matrix instanceof ContiguousDataset contiguous && !matrix.isEmpty()) {
            MatrixLayout layout = new MatrixLayout(
                    file.getUserBlockSize() + contiguous.getDataAddress(),
                    rowCount,
                    dimension,
                    elementType,
                    byteOrder,
                    MatrixLayout.Arrangement.ROW_MAJOR,
                    /* endsFile= */ false);
            contiguousRows = MatrixReader.open(input, _ -> layout);
        } else if (matrix instanceof ChunkedDataset || rowCount == 0) {
            contiguousRows = null;
        } else {
            throw new InvalidVectorFileException(
                    location, "dataset '" + matrix.getName() + "' must have contiguous or chunked data");
        }
    }

    static RowReader open(InputFile input, ReadOptions options) throws IOException {
        SeekableByteChannel channel = input.openChannel();
        try {
            return new Hdf5Reader(input, new HdfFile(channel, URI.create("file:/input")), options);
        } catch (IOException exception) {
            channel.close();
            throw exception;
        } catch (RuntimeException exception) {
            channel.close();
            throw describeFailure(input.getLocation(), 0, exception);
        }
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public long countRows() throws IOException {
        return contiguousRows == null ? rowCount : contiguousRows.countRows();
    }

    @Override
    public void skipRows(long skippedCount) {
        nextRow += skippedCount;
        if (contiguousRows != null) {
            contiguousRows.skipRows(skippedCount);
        }
    }

    @Override
    public void readRows(int count, float[] destination, int offset, List<String> labels) throws IOException {
        if (labelDataset != null) {
            try {
                Object slice = labelDataset.getData(new long[] {nextRow}, new int[] {count});
                IntStream.range(0, count).forEach(index -> labels.add(String.valueOf(Array.get(slice, index))));
            } catch (RuntimeException exception) {
                throw describeFailure(location, nextRow, exception);
            }
        }
        if (contiguousRows != null) {
            contiguousRows.readRows(count, destination, offset, labels);
        } else {
            for (int index = 0; index < count; index++) {
                copyChunkedRow(nextRow + index, destination, offset + index * dimension);
            }
        }
        nextRow += count;
    }

    @Override
    public void close() throws IOException {
        try (file) {
            if (contiguousRows != null) {
                contiguousRows.close();
            }
        }
    }

    private void copyChunkedRow(long row, float[] destination, int offset) throws InvalidVectorFileException {
        ChunkedDataset chunked = (ChunkedDataset) matrix;
        int[] shape = chunked.getChunkDimensions();
        long firstRow = row - row % shape[0];
        if (firstRow != firstDecompressedRow) {
            if ((long) shape[0] * dimension * Float.BYTES > MAX_CHUNK_ROW_BYTES) {
                throw new InvalidVectorFileException(
                        location,
                        "chunks of " + shape[0] + " rows need more than " + MAX_CHUNK_ROW_BYTES
                                + " bytes; rewrite the dataset with fewer rows per chunk");
            }
            decompressedRows = new float[shape[0] * dimension];
            try {
                for (int column = 0; column < dimension; column += shape[1]) {
                    decompressChunk(chunked, Math.toIntExact(firstRow), column, shape);
                }
            } catch (RuntimeException exception) {
                throw describeFailure(location, row, exception);
            }
            firstDecompressedRow = firstRow;
        }
        System.arraycopy(decompressedRows, (int) (row - firstRow) * dimension, destination, offset, dimension);
    }

    private void decompressChunk(ChunkedDataset chunked, int firstRow, int firstColumn, int[] shape) {
        ByteBuffer chunk = ByteBuffer.wrap(chunked.getDecompressedChunk(new int[] {firstRow, firstColumn}))
                .order(byteOrder);
        int columnCount = Math.min(shape[1], dimension - firstColumn);
        for (int row = 0; row < shape[0]; row++) {
            chunk.position(row * shape[1] * elementType.getByteCount());
            elementType.decodeElements(chunk, columnCount, decompressedRows, row * dimension + firstColumn, 1);
        }
    }

    private static Dataset selectMatrix(String location, HdfFile file, ReadOptions options)
            throws InvalidVectorFileException {
        if (options.vectorColumns().size() > 1) {
            throw new InvalidVectorFileException(location, "--vector-column must name one HDF5 dataset");
        }
        List<String> matrixNames = file.getChildren().values().stream()
                .filter(node -> node instanceof Dataset dataset && dataset.getDimensionsAsLong().length == 2)
                .map(node -> node.getName())
                .toList();
        String defaultName = matrixNames.size() == 1 ? matrixNames.getFirst() : DEFAULT_DATASET;
        Dataset matrix = findDataset(
                location, file, options.vectorColumns().stream().findFirst().orElse(defaultName));
        if (matrix.getDimensionsAsLong().length != 2) {
            throw new InvalidVectorFileException(
                    location, "dataset '" + matrix.getName() + "' must have the shape (row count, dimension)");
        }
        return matrix;
    }

    private static Dataset findDataset(String location, HdfFile file, String name) throws InvalidVectorFileException {
        if (name.contains("/")) {
            return file.getDatasetByPath(name);
        }
        List<String> names = List.copyOf(file.getChildren().keySet());
        return file.getDatasetByPath(names.get(ColumnSelection.findColumn(location, names, name)));
    }

    private static ElementType getElementType(String location, Dataset matrix) throws InvalidVectorFileException {
        return switch (matrix.getDataType()) {
            case FloatingPoint type when type.getSize() == 2 && type.getExponentSize() == 5 -> ElementType.FLOAT16;
            case FloatingPoint type when type.getSize() == Float.BYTES -> ElementType.FLOAT32;
            case FloatingPoint type when type.getSize() == Double.BYTES -> ElementType.FLOAT64;
            case FixedPoint type when type.getSize() == 1 -> type.isSigned() ? ElementType.INT8 : ElementType.UINT8;
            default ->
                throw new InvalidVectorFileException(
                        location,
                        "dataset '" + matrix.getName() + "' must hold float16, float32, float64, int8 or uint8");
        };
    }

    private static InvalidVectorFileException describeFailure(String location, long row, RuntimeException exception) {
        return new InvalidVectorFileException(
                location, row, "cannot be read: the file is truncated, damaged or not HDF5: " + exception.getMessage());
    }
}
