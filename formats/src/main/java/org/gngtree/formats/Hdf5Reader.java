package org.gngtree.formats;

import io.jhdf.HdfFile;
import io.jhdf.api.Dataset;
import io.jhdf.api.dataset.ChunkedDataset;
import io.jhdf.api.dataset.ContiguousDataset;
import io.jhdf.dataset.chunked.ChunkedDatasetV4;
import io.jhdf.filter.FilterManager;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads a two-dimensional HDF5 dataset: by default {@code train}, as in the files of ann-benchmarks, or the only one.
 * A contiguous dataset is read by {@link MatrixReader}. A chunked one is decompressed one row of chunks at a time.
 */
final class Hdf5Reader implements RowReader {
    private static final String DEFAULT_DATASET = "train";
    private static final int MAX_CHUNK_ROW_BYTES = 256 << 20;

    static {
        FilterManager.addFilter(new Hdf5ChecksumFilter());
    }

    private final String location;
    private final HdfFile file;
    private final Dataset matrix;
    private final @Nullable Hdf5Labels labelDataset;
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
        labelDataset =
                labelName == null ? null : new Hdf5Labels(location, findDataset(location, file, labelName), rowCount);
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
            checkChunkIndex();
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
                labelDataset.readLabels(nextRow, count, labels);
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

    /** HDF5 numbers the chunks of an array index by the maximum shape, but jHDF assumes the current shape. */
    private void checkChunkIndex() throws InvalidVectorFileException {
        if (matrix instanceof ChunkedDatasetV4 chunked
                && matrix.getMaxSize()[1] != dimension
                && chunked.getHeader()
                                .getMessageOfType(ChunkedDataLayoutMessageV4.class)
                                .getIndexingType()
                        != ChunkedDataLayoutMessageV4.B_TREE_V2_INDEX) {
            throw new InvalidVectorFileException(
                    location,
                    "dataset '" + matrix.getName()
                            + "' has a resizable dimension and an array index, which is not supported; write it with maxshape=(None, "
                            + dimension + ")");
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
                location,
                row,
                "cannot be read: the file is truncated, damaged or not HDF5, or has unwritten chunks, a virtual or external dataset or an unsupported filter: "
                        + exception.getMessage());
    }
}
