package org.gngtree.formats;

import java.util.List;
import java.util.Optional;
import org.gngtree.api.DatasetSchema;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.ValueColumns;
import org.gngtree.formats.storage.PartitionPaths;

/**
 * An import has the label and the attributes of its first file, which as a matrix may lack some of the dataset's. Every other
 * file is then bound to the dataset's schema too, and refused if it supplies more.
 *
 * @param options bind a file to the dataset's schema, with the columns that the import adds
 * @param imported the schema of the import
 */
public record OmittedColumnCheck(ReadOptions options, DatasetSchema imported) {
    /** Returns nothing if {@code imported} has each column of the schema in {@code datasetOptions} that they do not ignore. */
    public static Optional<OmittedColumnCheck> createCheck(ReadOptions datasetOptions, DatasetSchema imported) {
        DatasetSchema stored = datasetOptions.schema();
        if (stored == null
                || ValueColumns.selectColumns(datasetOptions, _ -> true)
                                .listNames()
                                .size()
                        == listValueNames(imported).size()) {
            return Optional.empty();
        }
        return Optional.of(new OmittedColumnCheck(datasetOptions.withSchema(stored.mergeWith(imported, "")), imported));
    }

    /** Returns false for a file that need not be opened. */
    public static boolean canSupplyColumns(String absoluteLocation) {
        return VectorFormat.findFormat(absoluteLocation)
                        .filter(VectorFormat::isPlainMatrix)
                        .isEmpty()
                || !PartitionPaths.parseValues(absoluteLocation).isEmpty();
    }

    /** {@code supplied} is the schema that the file at {@code location} alone proposes with {@link #options}. */
    public void checkSchema(String location, DatasetSchema supplied) throws InvalidVectorFileException {
        List<String> names = listValueNames(supplied);
        if (!listValueNames(imported).containsAll(names)) {
            throw new InvalidVectorFileException(
                    location,
                    "supplies the dataset's label and attribute columns " + names
                            + ", but another file of the import only " + listValueNames(imported)
                            + "; import them separately");
        }
    }

    private static List<String> listValueNames(DatasetSchema schema) {
        return new ValueColumns(schema.labelColumn(), schema.attributeColumns()).listNames();
    }
}
