package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.cli.console.Console;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.text.TextReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a vector file is read as queries. */
final class ProbeFileOptions {
    private static final int BLOCK_ROW_COUNT = 1024;

    @Option(
            names = "--query-column",
            split = ",",
            paramLabel = "NAME",
            description = "The columns that form the vector. Default for HDF5: test.")
    List<String> vectorColumns = new ArrayList<>();

    @Option(
            names = "--query-separator",
            paramLabel = "SEPARATOR",
            description = "The field separator of a CSV file. Default: detected.")
    @Nullable
    String separator;

    @Option(names = "--query-units-row", description = "Skip one line without numbers below the header.")
    boolean hasUnitsRow;

    @Option(
            names = "--query-header",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether a CSV file has a header. Default: detected.")
    @Nullable
    Boolean hasHeader;

    @Option(
            names = "--query-decimal-comma",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether a CSV file writes 1,5 for 1.5. Default: detected.")
    @Nullable
    Boolean hasDecimalComma;

    @Option(
            names = "--query-quotes",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether \" encloses fields in a CSV file.")
    @Nullable
    Boolean hasQuotes;

    @Option(
            names = "--query-normalize",
            description = "Scale each query to length 1. Its squared distance to a normalized row is then 2 - 2 cos.")
    boolean normalizes;

    float[][] readVectors(Path file, SchemaSource schemaSource, Console console) throws IOException {
        boolean isHdf5 = VectorFormat.findFormat(file.toString()).equals(Optional.of(VectorFormat.HDF5));
        List<String> columns = vectorColumns.isEmpty() && isHdf5 ? List.of("test") : vectorColumns;
        try {
            VectorFiles rows = openVectorFile(file, columns, schemaSource);
            rows.listMessages().forEach(console::printMessage);
            int dimension = rows.getDimension();
            List<float[]> vectors = new ArrayList<>();
            rows.readBlocks(BLOCK_ROW_COUNT, block -> {
                for (int index = 0; index < block.getRowCount(); index++) {
                    vectors.add(Arrays.copyOfRange(block.getValues(), index * dimension, (index + 1) * dimension));
                }
            });
            return vectors.toArray(float[][]::new);
        } catch (InvalidVectorFileException exception) {
            throw new IOException(translateOptionNames(String.valueOf(exception.getMessage())), exception);
        }
    }

    /** A cluster needs a leader to return its schema, so a file is read without it if it has no names, or an option lists them. */
    private VectorFiles openVectorFile(Path file, List<String> columns, SchemaSource schemaSource) throws IOException {
        List<InputFile> inputs = List.of(LocalFile.describeFile(file));
        ReadOptions options = ReadOptions.QUERY.toBuilder()
                .setVectorColumns(columns)
                .setSeparator(separator)
                .setHasHeader(hasHeader)
                .setHasDecimalComma(hasDecimalComma)
                .setHasQuotes(hasQuotes)
                .setHasUnitsRow(hasUnitsRow)
                .setNormalizes(normalizes)
                .build();
        if ((columns.isEmpty() && needsSchema(inputs, options))
                || canHaveNumericHeader(inputs.getFirst(), options, schemaSource)) {
            options = options.withVectorsOf(fetchSchema(file, schemaSource));
        }
        return VectorFiles.open(inputs, options);
    }

    private DatasetSchema fetchSchema(Path file, SchemaSource schemaSource) {
        try {
            return schemaSource.schemaSupplier().get();
        } catch (ApiException error) {
            if (error.getCode() != ErrorCode.UNAVAILABLE || !canHaveHeader(file.toString())) {
                throw error;
            }
            throw new ApiException(
                    error.getCode(),
                    error.getMessage() + "; if " + file
                            + " has no header, --query-header=false reads it without a leader",
                    error);
        }
    }

    private boolean canHaveHeader(String location) {
        return hasHeader == null && VectorFormat.findFormat(location).equals(Optional.of(VectorFormat.CSV));
    }

    private boolean canHaveNumericHeader(InputFile input, ReadOptions options, SchemaSource schemaSource)
            throws IOException {
        if (!canHaveHeader(input.getLocation())) {
            return false;
        }
        List<String> numbers = TextReader.listLeadingNumbers(input, options);
        return !numbers.isEmpty() && !schemaSource.isRow().test(numbers);
    }

    private static boolean needsSchema(List<InputFile> inputs, ReadOptions options) throws IOException {
        try {
            return VectorFiles.proposeSchema(inputs, options, DecoderLimit.HEAP)
                    .filter(schema -> !schema.vectorColumns().isEmpty())
                    .isPresent();
        } catch (InvalidVectorFileException _) {
            // The schema can resolve the ambiguity. Any other refusal recurs.
            return true;
        }
    }

    /** The readers' advice names the options of an import. */
    private static String translateOptionNames(String message) {
        return message.replace(" --vector-column", " --query-column")
                .replaceAll("pass --column-map .*", "list the columns in the dataset's order with --query-column")
                .replace(", --label-column or --ignore-column", "")
                .replaceAll(" --(header|separator|decimal-comma|quotes|units-row|normalize)\\b", " --query-$1");
    }
}
