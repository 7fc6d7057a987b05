package org.gngtree.formats;

import io.jhdf.HdfFile;
import io.jhdf.Utils;
import io.jhdf.api.Dataset;
import io.jhdf.api.Node;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads a two-dimensional HDF5 dataset: by default {@code train}, as in the files of ann-benchmarks, or the only one.
 * A contiguous dataset is read by {@link MatrixReader}. A chunked one is decompressed one row of chunks at a time.
 */
final class Hdf5Reader implements RowReader {
    private static final String DEFAULT_DATASET = "train";
    private static final int MAX_CHUNK_ROW_BYTES = 256 << 20;

    /** Omits the Hamming distance, which for rows of zeros and ones is the squared Euclidean distance. */
    private static final Pattern NON_EUCLIDEAN_DISTANCE =
            Pattern.compile("(?i)angular|cosine|dot|ip|inner.?product|jaccard|manhattan|l1");

    static {
        FilterManager.addFilter(new Hdf5ChecksumFilter());
    }

    private final String location;
    private final MonitoredChannel channel;
    private final HdfFile file;
    private final Dataset matrix;
    private final @Nullable Hdf5Labels labelDataset;
    private final ElementType elementType;
    private final ByteOrder byteOrder;
    private final int dimension;
    private final long rowCount;
    private final @Nullable MatrixReader contiguousRows;
    private final List<ByteBuffer> decompressedChunks = new ArrayList<>();
    private long firstDecompressedRow = -1;
    private long nextRow;

    private Hdf5Reader(InputFile input, MonitoredChannel channel, ReadOptions options) throws IOException {
        location = input.getLocation();
        this.channel = channel;
        file = new HdfFile(channel, URI.create("file:/input"));
        matrix = selectMatrix(location, file, options);
        if (options.normalizes() == null) {
            for (Node node = matrix; node != null; node = node.getParent()) {
                checkDistance(location, node);
            }
        }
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
        MonitoredChannel channel = new MonitoredChannel(input.openChannel());
        try {
            return new Hdf5Reader(input, channel, options);
        } catch (IOException exception) {
            channel.close();
            throw exception;
        } catch (RuntimeException exception) {
            channel.close();
            throw describeFailure(channel, input.getLocation(), 0, exception);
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
    public boolean fitsFloat32() {
        return elementType.fitsFloat32();
    }

    @Override
    public void readRows(int count, RowBatch batch) throws IOException {
        if (labelDataset != null) {
            try {
                labelDataset.readLabels(nextRow, count, batch.labels());
            } catch (RuntimeException exception) {
                throw describeFailure(channel, location, nextRow, exception);
            }
        }
        if (contiguousRows != null) {
            contiguousRows.readRows(count, batch);
        } else {
            for (int index = 0; index < count; ) {
                index += copyChunkedRows(nextRow + index, count - index, batch, index * dimension);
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

    /** Copies up to {@code maxCount} rows from the chunks that hold {@code row}, and returns their number. */
    private int copyChunkedRows(long row, int maxCount, RowBatch batch, int offset) throws IOException {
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
            decompressedChunks.clear();
            try {
                for (int column = 0; column < dimension; column += shape[1]) {
                    byte[] chunk = chunked.getDecompressedChunk(new int[] {Math.toIntExact(firstRow), column});
                    decompressedChunks.add(ByteBuffer.wrap(chunk, 0, shape[0] * shape[1] * elementType.getByteCount())
                            .order(byteOrder));
                }
            } catch (RuntimeException exception) {
                throw describeFailure(channel, location, row, exception);
            }
            firstDecompressedRow = firstRow;
        }
        int firstIndex = (int) (row - firstRow);
        int count = Math.min(maxCount, shape[0] - firstIndex);
        for (int column = 0; column < dimension; column += shape[1]) {
            ByteBuffer chunk = decompressedChunks.get(column / shape[1]);
            int columnCount = Math.min(shape[1], dimension - column);
            for (int index = 0; index < count; index++) {
                chunk.position((firstIndex + index) * shape[1] * elementType.getByteCount());
                elementType.decodeElements(chunk, columnCount, batch, offset + index * dimension + column, 1);
            }
        }
        return count;
    }

    /** The files of ann-benchmarks name their metric in the attribute {@code distance}. */
    private static void checkDistance(String location, Node node) throws InvalidVectorFileException {
        Optional<String> distance = node.getAttributes().values().stream()
                .filter(attribute -> attribute.getName().equalsIgnoreCase("distance") && !attribute.isEmpty())
                .flatMap(attribute -> Arrays.stream(Utils.flatten(attribute.getData())))
                .map(value -> value.toString().strip())
                .filter(NON_EUCLIDEAN_DISTANCE.asMatchPredicate())
                .findFirst();
        if (distance.isPresent()) {
            throw new InvalidVectorFileException(
                    location,
                    "is marked distance=" + distance.get()
                            + ", but searches use the Euclidean distance; pass --normalize to scale"
                            + " each row to length 1, which orders neighbours by angle, or --normalize=false to keep the rows");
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
        Hdf5Numbers.checkBitLayout(location, matrix);
        Optional<ElementType> elementType = switch (matrix.getDataType()) {
            case FloatingPoint type -> ElementType.findType('f', type.getSize());
            case FixedPoint type -> ElementType.findType(type.isSigned() ? 'i' : 'u', type.getSize());
            default -> Optional.empty();
        };
        return elementType.orElseThrow(() -> new InvalidVectorFileException(
                location, "dataset '" + matrix.getName() + "' must hold " + ElementType.DESCRIPTION));
    }

    private static InvalidVectorFileException describeFailure(
            MonitoredChannel channel, String location, long row, RuntimeException exception) throws IOException {
        channel.rethrowSourceFailure();

        return new InvalidVectorFileException(
                location,
                row,
                "cannot be read: the file is truncated, damaged or not HDF5, or has unwritten chunks, a virtual or external dataset or an unsupported filter: "
                        + exception.getMessage());
    }
}
