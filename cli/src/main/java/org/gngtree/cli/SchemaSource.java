package org.gngtree.cli;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.VectorFileApi;
import org.gngtree.cluster.query.VectorFileDecoder;
import org.gngtree.formats.reader.DecimalNumbers;

/**
 * Access to the schema of the searched rows, for reading a query file.
 *
 * @param schemaSupplier needs a leader on a cluster, so it is called only if the file needs the schema
 * @param isRow tells, without a leader, whether a first line with these numbers is certain to be a row, and not the header
 */
record SchemaSource(Supplier<DatasetSchema> schemaSupplier, Predicate<List<String>> isRow) {
    static SchemaSource fromSchema(DatasetSchema schema) {
        VectorFileApi decoder = (_, fileName, contents) -> VectorFileDecoder.decodeFile(schema, fileName, contents);
        boolean hasNumericName = schema.vectorColumns().stream().anyMatch(DecimalNumbers::isNumber);
        return new SchemaSource(() -> schema, numbers -> !hasNumericName || isDecodedAsRow(decoder, "", numbers));
    }

    static SchemaSource fromDataset(ClusterApi client, String dataset) {
        return new SchemaSource(
                () -> client.getDataset(dataset).getSchema(), numbers -> isDecodedAsRow(client, dataset, numbers));
    }

    /** Has a node read {@code numbers} as the first line of a file. See journal/K1130-numeric-query-header.md. */
    static boolean isDecodedAsRow(VectorFileApi client, String dataset, List<String> numbers) {
        String text = String.join(";", numbers) + ";\n";
        if (text.contains(",")) {
            // A second row with one more decimal shows that the comma of 1,234 is no thousands separator.
            text += text.replaceAll(",\\d+", "$0\\0");
        }
        try {
            byte[] contents = text.getBytes(StandardCharsets.UTF_8);
            return client.decodeVectors(dataset, "first-line.csv", contents).vectors().length
                    == text.lines().count();
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.INVALID_REQUEST) {
                throw error;
            }
            return false;
        }
    }
}
