package org.gngtree.formats.matrix;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.gngtree.formats.matrix.MatrixLayout.Arrangement;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;

/** Reads the rows of a binary file whose rows all have the same size, through one buffer of 1 MiB. */
public final class MatrixReader implements RowReader {
    private static final int BUFFER_BYTES = 1 << 20;

    private final BinaryFile file;
    private final MatrixLayout layout;
    private final int dimension;
    private final int rowBytes;
    private final ByteBuffer buffer;
    private long nextRow;

    /** Derives the layout of a file from its header. */
    @FunctionalInterface
    public interface LayoutParser {
        MatrixLayout parseLayout(BinaryFile file) throws IOException;
    }

    public MatrixReader(BinaryFile file, MatrixLayout layout) throws IOException {
        this.file = file;
        this.layout = layout;
        dimension = RowReader.checkDimension(file.getLocation(), layout.dimension());
        rowBytes = (int) layout.getRowBytes();
        buffer = ByteBuffer.allocate(Math.clamp(file.getSize(), rowBytes, BUFFER_BYTES))
                .order(layout.byteOrder());
    }

    public static MatrixReader open(InputFile input, LayoutParser parser) throws IOException {
        BinaryFile file = new BinaryFile(input.getLocation(), input.openChannel());
        try {
            return new MatrixReader(file, parser.parseLayout(file));
        } catch (IOException | RuntimeException exception) {
            file.close();
            throw exception;
        }
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    /** Also checks that the size of the file agrees with its header. */
    @Override
    public long countRows() throws IOException {
        long dataBytes = Math.max(0, file.getSize() - layout.dataOffset());
        if (dataBytes / rowBytes < layout.rowCount()) {
            throw new InvalidVectorFileException(
                    file.getLocation(),
                    findFirstIncompleteRow(dataBytes),
                    "is truncated: " + file.getSize() + " bytes are too few for " + layout.rowCount()
                            + " rows of dimension " + dimension);
        }
        long extraBytes = dataBytes - layout.rowCount() * rowBytes;
        if (extraBytes > 0 && layout.endsFile()) {
            throw new InvalidVectorFileException(
                    file.getLocation(),
                    layout.rowCount(),
                    "is not declared in the header: " + extraBytes + " bytes follow the " + layout.rowCount()
                            + " rows of dimension " + dimension);
        }
        return layout.rowCount();
    }

    @Override
    public boolean fitsFloat32() {
        return layout.elementType().fitsFloat32();
    }

    @Override
    public void readRows(int rowCount, RowBatch batch) throws IOException {
        boolean columnMajor = layout.arrangement() == Arrangement.COLUMN_MAJOR;
        int maxBatchRowCount = buffer.capacity() / rowBytes;
        for (int firstIndex = 0; firstIndex < rowCount; firstIndex += maxBatchRowCount) {
            int batchRowCount = Math.min(maxBatchRowCount, rowCount - firstIndex);
            if (columnMajor) {
                readColumnMajorBatch(batchRowCount, batch, firstIndex * dimension);
            } else {
                readRowMajorBatch(batchRowCount, batch, firstIndex * dimension);
            }
            nextRow += batchRowCount;
        }
    }

    @Override
    public void skipRows(long rowCount) {
        nextRow += rowCount;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void readRowMajorBatch(int rowCount, RowBatch batch, int offset) throws IOException {
        file.readBytes(layout.dataOffset() + nextRow * rowBytes, buffer, rowCount * rowBytes, nextRow);
        if (layout.arrangement() == Arrangement.ROW_MAJOR) {
            layout.elementType().decodeElements(buffer, rowCount * dimension, batch, offset, 1);
            return;
        }
        for (int index = 0; index < rowCount; index++) {
            checkPrefix(nextRow + index);
            layout.elementType().decodeElements(buffer, dimension, batch, offset + index * dimension, 1);
        }
    }

    private void readColumnMajorBatch(int rowCount, RowBatch batch, int offset) throws IOException {
        int elementBytes = layout.elementType().getByteCount();
        for (int axis = 0; axis < dimension; axis++) {
            long position = layout.dataOffset() + (axis * layout.rowCount() + nextRow) * elementBytes;
            file.readBytes(position, buffer, rowCount * elementBytes, nextRow);
            layout.elementType().decodeElements(buffer, rowCount, batch, offset + axis, dimension);
        }
    }

    private void checkPrefix(long rowNumber) throws InvalidVectorFileException {
        int rowDimension = buffer.getInt();
        if (rowDimension != dimension) {
            throw new InvalidVectorFileException(
                    file.getLocation(),
                    rowNumber,
                    "has dimension " + rowDimension + ", but row 0 has dimension " + dimension);
        }
    }

    private long findFirstIncompleteRow(long dataBytes) throws IOException {
        return switch (layout.arrangement()) {
            case ROW_MAJOR -> dataBytes / rowBytes;
            case COLUMN_MAJOR -> {
                long elementCount = dataBytes / layout.elementType().getByteCount();
                boolean reachesLastColumn = elementCount / layout.rowCount() == dimension - 1;
                yield reachesLastColumn ? elementCount % layout.rowCount() : 0;
            }
            case PREFIXED_ROWS -> {
                // A row of another dimension also leaves a remainder, and is then the cause to report.
                for (long rowNumber = 0; rowNumber * rowBytes + Integer.BYTES <= dataBytes; rowNumber++) {
                    file.readBytes(layout.dataOffset() + rowNumber * rowBytes, buffer, Integer.BYTES, rowNumber);
                    checkPrefix(rowNumber);
                }
                yield dataBytes / rowBytes;
            }
        };
    }
}
