package org.gngtree.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.VectorFileApi;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.MemoryFile;

/**
 * Access to the schema of the searched rows, for reading a query file.
 *
 * @param schemaSupplier needs a leader on a cluster, so it is called only if the file needs the schema
 * @param isRow tells, without a leader, whether a first line with these numbers is certain to be a row, and not the header
 */
record SchemaSource(Supplier<DatasetSchema> schemaSupplier, Predicate<List<String>> isRow) {
    private static final String FILE_NAME = "first-line.csv";

    static SchemaSource fromSchema(DatasetSchema schema) {
        boolean hasNumericName = schema.vectorColumns().stream().anyMatch(DecimalNumbers::isNumber);
        return new SchemaSource(() -> schema, numbers -> !hasNumericName || isReadAsRow(schema, numbers));
    }

    static SchemaSource fromDataset(ClusterApi client, String dataset) {
        return new SchemaSource(
                () -> client.getDataset(dataset).getSchema(), numbers -> isDecodedAsRow(client, dataset, numbers));
    }

    /** Has a node read {@code numbers} as the first line of a file. See journal/K1130-numeric-query-header.md. */
    static boolean isDecodedAsRow(VectorFileApi client, String dataset, List<String> numbers) {
        String text = formatRows(numbers);
        try {
            byte[] contents = text.getBytes(StandardCharsets.UTF_8);
            return client.decodeVectors(dataset, FILE_NAME, contents).vectors().length
                    == text.lines().count();
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.INVALID_REQUEST) {
                throw error;
            }
            return false;
        }
    }

    private static boolean isReadAsRow(DatasetSchema schema, List<String> numbers) {
        String text = formatRows(numbers);
        try {
            VectorFiles file = VectorFiles.open(
                    List.of(new MemoryFile(FILE_NAME, text.getBytes(StandardCharsets.UTF_8))),
                    ReadOptions.QUERY.withVectorsOf(schema));
            file.readBlocks(1, _ -> {});
            return file.getRowCount() == text.lines().count();
        } catch (IOException _) {
            return false;
        }
    }

    private static String formatRows(List<String> numbers) {
        String line = String.join(";", numbers) + ";\n";
        // A second row with one more decimal shows that the comma of 1,234 is no thousands separator.
        return line.contains(",") ? line + line.replaceAll(",\\d+", "$0\\0") : line;
    }
}
