package org.gngtree.formats.matrix;

import java.io.IOException;
import java.util.List;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowBatch;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;

/** Reads a file that holds one matrix and no names. Only its partition directories can supply a label or attributes. */
public final class PlainMatrixReader implements RowReader {
    private final ArrayBinding binding;
    private final MatrixReader rows;
    private long nextRow;

    public PlainMatrixReader(InputFile input, ReadOptions options, MatrixReader.LayoutParser parser)
            throws IOException {
        binding = new ArrayBinding(input, options, _ -> false);
        binding.openValueArrays(List.of(), (name, _) -> {
            throw new InvalidVectorFileException(
                    input.getLocation(),
                    "has no labels or attributes; --label-column and --attribute-column need CSV, JSON Lines, Parquet, HDF5,"
                            + " .npz or a partition directory '" + name + "=VALUE'");
        });
        rows = MatrixReader.open(input, parser);
    }

    @Override
    public int getDimension() {
        return rows.getDimension();
    }

    /** {@code --vector-column} refers to the tables of the command. */
    @Override
    public FileColumns getColumns(ReadOptions options) {
        FileColumns columns = binding.describeColumns();
        return new FileColumns(options.listStoredNames(), columns.values(), columns.omittedNames());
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
        rows.close();
    }
}
