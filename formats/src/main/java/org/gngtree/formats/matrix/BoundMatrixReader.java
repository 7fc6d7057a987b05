package org.gngtree.formats.matrix;

import java.io.Closeable;
import java.io.IOException;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;

/** Reads a matrix together with the labels and attributes of its {@link ArrayBinding}. */
public sealed class BoundMatrixReader implements RowReader permits PlainMatrixReader {
    private final ArrayBinding binding;
    private final MatrixReader rows;
    private final Closeable resources;
    private long nextRow;

    BoundMatrixReader(ArrayBinding binding, MatrixReader rows) {
        this(binding, rows, rows);
    }

    /** {@code resources} must close the file of {@code rows} too. */
    public BoundMatrixReader(ArrayBinding binding, MatrixReader rows, Closeable resources) {
        this.binding = binding;
        this.rows = rows;
        this.resources = resources;
    }

    @Override
    public int getDimension() {
        return rows.getDimension();
    }

    @Override
    public FileColumns getColumns(ReadOptions options) {
        return binding.describeColumns();
    }

    @Override
    public boolean fitsFloat32() {
        return rows.fitsFloat32();
    }

    @Override
    public long countRows() throws IOException {
        return rows.countRows();
    }

    @Override
    public void skipRows(long rowCount) {
        rows.skipRows(rowCount);
        nextRow += rowCount;
    }

    @Override
    public void readRows(int rowCount, RowBatch batch) throws IOException {
        rows.readRows(rowCount, batch);
        binding.readValues(nextRow, rowCount, batch);
        nextRow += rowCount;
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}
