package org.gngtree.formats;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;

/**
 * The rows of several files, concatenated in order. Opening checks the headers and sizes, and reading checks every
 * value. Each failure is an {@link InvalidVectorFileException}. No file stays open between calls.
 */
public final class VectorFiles implements RowSource {
    private final List<InputFile> files;
    private final int dimension;

    private record InputFile(Path path, long rowCount) {}

    private VectorFiles(List<InputFile> files, int dimension) {
        this.files = files;
        this.dimension = dimension;
    }

    /** Opens one or more {@code .fbin}, {@code .fvecs} or {@code .npy} files of the same dimension. */
    public static RowSource open(List<Path> paths) throws IOException {
        if (paths.isEmpty()) {
            throw new IllegalArgumentException("at least one input file is required");
        }
        List<InputFile> files = new ArrayList<>();
        int dimension = 0;
        for (Path path : paths) {
            try (RowReader reader = VectorFormat.openReader(path)) {
                if (files.isEmpty()) {
                    dimension = reader.getDimension();
                } else if (reader.getDimension() != dimension) {
                    throw new InvalidVectorFileException(
                            path,
                            0,
                            "has dimension " + reader.getDimension() + ", but " + paths.getFirst() + " has dimension "
                                    + dimension);
                }
                files.add(new InputFile(path, reader.countRows()));
            }
        }
        return new VectorFiles(List.copyOf(files), dimension);
    }

    @Override
    public int getDimension() {
        return dimension;
    }

    @Override
    public long getRowCount() {
        return files.stream().mapToLong(InputFile::rowCount).sum();
    }

    /** Every block but the last has {@code maxBlockRowCount} rows, wherever the files end. */
    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        long totalRowCount = getRowCount();
        long firstId = 0;
        float[] values = new float[0];
        int filledRowCount = 0;
        for (InputFile file : files) {
            try (RowReader reader = reopenReader(file)) {
                long rowNumber = 0;
                while (rowNumber < file.rowCount()) {
                    int blockRowCount = (int) Math.min(maxBlockRowCount, totalRowCount - firstId);
                    if (filledRowCount == 0) {
                        values = new float[Math.multiplyExact(blockRowCount, dimension)];
                    }
                    int rowCount = (int) Math.min(blockRowCount - filledRowCount, file.rowCount() - rowNumber);
                    reader.readRows(rowCount, values, filledRowCount * dimension);
                    checkValues(file.path(), rowNumber, rowCount, values, filledRowCount * dimension);
                    rowNumber += rowCount;
                    filledRowCount += rowCount;
                    if (filledRowCount == blockRowCount) {
                        consumer.acceptBlock(RowBlock.wrap(dimension, firstId, values));
                        firstId += blockRowCount;
                        filledRowCount = 0;
                    }
                }
            }
        }
    }

    private RowReader reopenReader(InputFile file) throws IOException {
        RowReader reader = VectorFormat.openReader(file.path());
        if (reader.getDimension() != dimension) {
            reader.close();
            throw new InvalidVectorFileException(file.path(), "was modified while it was being read");
        }
        return reader;
    }

    private void checkValues(Path file, long firstRow, int rowCount, float[] values, int offset)
            throws InvalidVectorFileException {
        for (int index = 0; index < rowCount * dimension; index++) {
            float value = values[offset + index];
            if (!Float.isFinite(value)) {
                throw new InvalidVectorFileException(
                        file,
                        firstRow + index / dimension,
                        "has " + value + " in column " + index % dimension
                                + " (both count from 0); every value must be a finite float32");
            }
        }
    }
}
