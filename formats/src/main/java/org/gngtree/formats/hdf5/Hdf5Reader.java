package org.gngtree.formats.hdf5;

import io.jhdf.exceptions.UnsupportedHdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.gngtree.formats.matrix.ArrayBinding;
import org.gngtree.formats.matrix.ElementType;
import org.gngtree.formats.matrix.MatrixLayout;
import org.gngtree.formats.matrix.MatrixReader;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Reads a two-dimensional HDF5 dataset: by default {@code train}, as in the files of ann-benchmarks, or the only one.
 * A contiguous dataset is read by {@link MatrixReader}. A chunked one is decompressed one row of chunks at a time.
 */
public final class Hdf5Reader implements RowReader {
    /** Omits the Hamming distance, which for rows of zeros and ones is the squared Euclidean distance. */
    private static final Pattern NON_EUCLIDEAN_DISTANCE =
            Pattern.compile("(?i)angular|cosine|dot|ip|inner.?product|jaccard|manhattan|l1");

    private final String location;
    private final MonitoredChannel channel;
    private final ArrayBinding binding;
    private final ElementType elementType;
    private final ByteOrder byteOrder;
    private final int dimension;
    private final long rowCount;
    private final Hdf5Dataset.Layout layout;
    private final long decoderBytes;
    private final @Nullable MatrixReader contiguousRows;
    private long nextRow;

    private Hdf5Reader(InputFile input, MonitoredChannel channel, ReadOptions options, DecoderLimit limit)
            throws IOException {
        location = input.getLocation();
        this.channel = channel;
        Hdf5Storage storage = Hdf5Storage.open(location, channel);
        Hdf5Hierarchy hierarchy = new Hdf5Hierarchy(location, storage);
        binding = new ArrayBinding(input, options, hierarchy::hasLink);
        String path = hierarchy.selectMatrixPath(binding.listMatrixNames(), options);
        List<Hdf5Object> objects = hierarchy.resolvePath(path);
        Hdf5Dataset matrix = new Hdf5Dataset(location, path, objects.getLast());
        if (matrix.getRank() != 2) {
            throw matrix.createError("must have the shape (row count, dimension)");
        }
        if (options.normalizes() == null) {
            for (Hdf5Object object : objects) {
                checkDistance(location, object);
            }
        }
        elementType = getElementType(matrix);
        byteOrder = ((OrderedDataType) matrix.getType()).getByteOrder();
        rowCount = matrix.getRowCount();
        dimension = RowReader.checkDimension(location, matrix.getColumnCount());
        layout = matrix.readLayout();
        List<Hdf5Values> valueDatasets = new ArrayList<>();
        binding.openValueArrays(hierarchy.listSiblingPaths(path), (name, isLabel) -> {
            valueDatasets.add(new Hdf5Values(
                    new Hdf5Dataset(location, name, hierarchy.resolvePath(name).getLast()), rowCount, isLabel));
            return valueDatasets.getLast();
        });
        decoderBytes = layout.estimateBytes()
                + valueDatasets.stream().mapToLong(Hdf5Values::estimateBytes).sum();
        limit.checkBytes(location, decoderBytes);
        MatrixLayout rows = new MatrixLayout(
                storage.getUserBlockSize() + layout.address(),
                rowCount,
                dimension,
                elementType,
                byteOrder,
                MatrixLayout.Arrangement.ROW_MAJOR,
                /* endsFile= */ false);
        contiguousRows = layout.chunks().isEmpty() ? MatrixReader.open(input, _ -> rows) : null;
    }

    public static Hdf5Reader open(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        MonitoredChannel channel = new MonitoredChannel(input.openChannel());
        try {
            return new Hdf5Reader(input, channel, options, limit);
        } catch (IOException exception) {
            channel.close();
            throw exception;
        } catch (RuntimeException exception) {
            channel.close();
            throw describeFailure(channel, input.getLocation(), 0, exception);
        }
    }

    /** Returns the memory that decoding the chunks takes. Opening the file decodes none. */
    public static long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit)
            throws IOException {
        try (Hdf5Reader reader = open(input, options, limit)) {
            return reader.decoderBytes;
        }
    }

    public static boolean hasPath(InputFile input, String path) throws IOException {
        String location = input.getLocation();
        try (MonitoredChannel channel = new MonitoredChannel(input.openChannel())) {
            try {
                return new Hdf5Hierarchy(location, Hdf5Storage.open(location, channel)).hasLink(path);
            } catch (RuntimeException exception) {
                throw describeFailure(channel, location, 0, exception);
            }
        }
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public FileColumns getColumns(ReadOptions options) {
        return binding.describeColumns();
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
        int index = 0;
        try {
            binding.readValues(nextRow, count, batch);
            if (contiguousRows != null) {
                contiguousRows.readRows(count, batch);
            } else {
                while (index < count) {
                    index += copyChunkedRows(nextRow + index, count - index, batch, index * dimension);
                }
            }
        } catch (RuntimeException exception) {
            throw describeFailure(channel, location, nextRow + index, exception);
        }
        nextRow += count;
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            if (contiguousRows != null) {
                contiguousRows.close();
            }
        }
    }

    /** Copies up to {@code maxCount} rows from the chunks that hold {@code row}, and returns their number. */
    private int copyChunkedRows(long row, int maxCount, RowBatch batch, int offset) throws IOException {
        Hdf5Chunks chunks = layout.chunks().orElseThrow();
        Hdf5ChunkShape shape = chunks.getShape();
        List<ByteBuffer> chunkRow = chunks.readChunkRow(row);
        int firstIndex = (int) (row % shape.rowCount());
        int count = Math.min(maxCount, shape.rowCount() - firstIndex);
        for (int column = 0; column < dimension; column += shape.columnCount()) {
            ByteBuffer chunk = chunkRow.get(column / shape.columnCount()).order(byteOrder);
            int columnCount = Math.min(shape.columnCount(), dimension - column);
            for (int index = 0; index < count; index++) {
                chunk.position((firstIndex + index) * shape.columnCount() * elementType.getByteCount());
                elementType.decodeElements(chunk, columnCount, batch, offset + index * dimension + column, 1);
            }
        }
        return count;
    }

    /** The files of ann-benchmarks name their metric in the attribute {@code distance}. */
    private static void checkDistance(String location, Hdf5Object object) throws InvalidVectorFileException {
        Optional<String> distance = Hdf5Attributes.listStrings(object, "distance").stream()
                .map(String::strip)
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

    private static ElementType getElementType(Hdf5Dataset matrix) throws InvalidVectorFileException {
        DataType dataType = matrix.hasScalarType() ? matrix.getType() : null;
        Optional<ElementType> elementType = switch (dataType) {
            case FloatingPoint type -> ElementType.findType('f', type.getSize());
            case FixedPoint type -> ElementType.findType(type.isSigned() ? 'i' : 'u', type.getSize());
            case null, default -> Optional.empty();
        };
        return elementType.orElseThrow(() -> matrix.createError("must hold " + ElementType.DESCRIPTION));
    }

    private static InvalidVectorFileException describeFailure(
            MonitoredChannel channel, String location, long row, RuntimeException exception) throws IOException {
        channel.rethrowSourceFailure();

        if (exception instanceof UnsupportedHdfException) {
            return new InvalidVectorFileException(
                    location,
                    "uses an HDF5 feature that is not supported: " + exception.getMessage()
                            + "; rewrite the dataset with h5py, uncompressed or with gzip");
        }
        return new InvalidVectorFileException(
                location,
                row,
                "cannot be read: the file is truncated or damaged: "
                        + Objects.requireNonNullElse(exception.getMessage(), exception.toString()));
    }
}
