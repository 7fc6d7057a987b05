package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.gngtree.cli.query.QueryFile;
import org.gngtree.formats.AxisNames;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names a file of queries. */
@SuppressWarnings("NullAway.Init") // Picocli sets required options.
final class QueryFileOption {
    @Option(
            names = "--file",
            required = true,
            paramLabel = "QUERIES",
            description = "One JSON query per line (- reads standard input) or, with --k, a vector file.")
    Path file;

    @Option(
            names = "--k",
            paramLabel = "K",
            description = "Read --file as a vector file, and find each row's K nearest neighbours.")
    @Nullable
    Integer k;

    @Option(
            names = "--query-column",
            split = ",",
            paramLabel = "NAME",
            description = "With --k: the columns that form the vector. Default for HDF5: test.")
    List<String> vectorColumns = new ArrayList<>();

    @Option(
            names = "--query-header",
            arity = "1",
            paramLabel = "true|false",
            description = "With --k: whether a CSV file has a header. Default: detected.")
    @Nullable
    Boolean hasHeader;

    @Option(
            names = "--query-decimal-comma",
            arity = "1",
            paramLabel = "true|false",
            description = "With --k: whether a CSV file writes 1,5 for 1.5. Default: detected.")
    @Nullable
    Boolean hasDecimalComma;

    @Option(
            names = "--query-quotes",
            arity = "1",
            paramLabel = "true|false",
            description = "With --k: whether \" encloses fields in a CSV file.")
    @Nullable
    Boolean hasQuotes;

    @Option(
            names = "--query-normalize",
            description =
                    "With --k: scale each query to length 1. Its squared distance to a normalized row is then 2 - 2 cos.")
    boolean normalizes;

    /** {@code axisNamesSupplier} returns the names of the searched axes, and is called only for named columns that no option lists. */
    List<QueryFile.Line> readQueries(Supplier<AxisNames> axisNamesSupplier) throws IOException {
        Optional<VectorFormat> format = VectorFormat.findFormat(file.toString());
        if (k != null) {
            List<String> columns = vectorColumns.isEmpty() && format.equals(Optional.of(VectorFormat.HDF5))
                    ? List.of("test")
                    : vectorColumns;
            // The coordinates of every query are rounded, and an identifier column shows as a wrong dimension.
            ReadOptions options = new ReadOptions(
                    columns,
                    List.of(),
                    null,
                    hasHeader,
                    hasDecimalComma,
                    hasQuotes,
                    normalizes,
                    /* allowsRounding= */ true,
                    /* allowsIntegerColumns= */ true,
                    List.of());
            try {
                List<InputFile> inputs = List.of(LocalFile.describeFile(file));
                if (columns.isEmpty() && needsAxisNames(inputs, options)) {
                    AxisNames axisNames = axisNamesSupplier.get();
                    options = options.withColumnOrder(axisNames.columnNames());
                    List<VectorFile> files = VectorFiles.inspectFiles(inputs, options);
                    VectorFiles.checkPositions(files);
                    axisNames.checkAliases(files);
                }
                return QueryFile.readKnnQueries(file, options, k);
            } catch (InvalidVectorFileException exception) {
                throw new IOException(translateOptionNames(String.valueOf(exception.getMessage())), exception);
            }
        }
        if (normalizes) {
            throw new IllegalArgumentException("--query-normalize requires --k and a vector file");
        }
        if (VectorFormat.isVectorFile(file.toString()) && !format.equals(Optional.of(VectorFormat.JSON_LINES))) {
            throw new IllegalArgumentException(file + " is a vector file, so --k must give the number of neighbours");
        }
        return QueryFile.readQueries(file);
    }

    private boolean needsAxisNames(List<InputFile> inputs, ReadOptions options) throws IOException {
        try {
            VectorFiles files = VectorFiles.open(inputs, options);
            return !files.getColumnNames().isEmpty()
                    || !files.getFiles().getFirst().titles().isEmpty();
        } catch (InvalidVectorFileException exception) {
            // The names can decide which line of delimited text is the header.
            if (VectorFormat.findFormat(file.toString()).equals(Optional.of(VectorFormat.CSV))) {
                return true;
            }
            throw exception;
        }
    }

    /** The readers' advice names the options of an import. */
    private static String translateOptionNames(String message) {
        return message.replace(" --vector-column", " --query-column")
                .replaceAll(" --(header|decimal-comma|quotes|normalize)\\b", " --query-$1");
    }
}
