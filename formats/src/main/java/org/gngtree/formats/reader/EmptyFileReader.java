package org.gngtree.formats.reader;

import org.gngtree.formats.storage.InputFile;

/** Text without rows, which has dimension 0. */
public final class EmptyFileReader implements RowReader {
    /** Spark and Hadoop write a file for an empty partition too. Any other empty file suggests a failed export, and is refused. */
    public static RowReader open(InputFile input) throws InvalidVectorFileException {
        String location = input.getLocation();
        if (!location.startsWith("part-", location.lastIndexOf('/') + 1)) {
            throw new InvalidVectorFileException(location, "has no rows");
        }
        return new EmptyFileReader();
    }

    @Override
    public int getDimension() {
        return 0;
    }

    @Override
    public boolean fitsFloat32() {
        return true;
    }

    @Override
    public long countRows() {
        return 0;
    }

    @Override
    public void skipRows(long rowCount) {}

    @Override
    public void readRows(int rowCount, RowBatch batch) {}

    @Override
    public void close() {}
}
