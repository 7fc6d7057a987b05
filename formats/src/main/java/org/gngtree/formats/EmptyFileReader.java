package org.gngtree.formats;

import java.util.List;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;

/** Delimited text without rows. It has dimension 0, and the names in its header, if any. */
record EmptyFileReader(List<String> headerNames) implements RowReader {
    @Override
    public int getDimension() {
        return 0;
    }

    @Override
    public List<String> getColumnNames() {
        return headerNames;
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
