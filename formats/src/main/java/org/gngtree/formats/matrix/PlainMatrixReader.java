package org.gngtree.formats.matrix;

import java.io.IOException;
import java.util.List;
import org.gngtree.formats.reader.FileColumns;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;

/** Reads a file that holds one matrix and no names. Only its partition directories can supply a label or attributes. */
public final class PlainMatrixReader extends BoundMatrixReader {
    public PlainMatrixReader(InputFile input, ReadOptions options, MatrixReader.LayoutParser parser)
            throws IOException {
        super(bindPartitions(input, options), MatrixReader.open(input, parser));
    }

    /** {@code --vector-column} refers to the tables of the command. */
    @Override
    public FileColumns getColumns(ReadOptions options) {
        FileColumns columns = super.getColumns(options);
        return new FileColumns(options.listStoredNames(), columns.values(), columns.omittedNames());
    }

    private static ArrayBinding bindPartitions(InputFile input, ReadOptions options) throws IOException {
        ArrayBinding binding = new ArrayBinding(input, options, _ -> false);
        binding.openValueArrays(List.of(), (name, _) -> {
            throw new InvalidVectorFileException(
                    input.getLocation(),
                    "has no labels or attributes; --label-column and --attribute-column need CSV, JSON Lines, Parquet, HDF5,"
                            + " .npz or a partition directory '" + name + "=VALUE'");
        });
        return binding;
    }
}
