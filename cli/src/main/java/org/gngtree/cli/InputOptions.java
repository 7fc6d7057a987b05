package org.gngtree.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gngtree.cli.console.Console;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;
import org.gngtree.formats.storage.S3Access;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say where vector files are stored and which of their columns to read. */
final class InputOptions {
    static final String FILES_DESCRIPTION = "Vector files (.fbin, .fvecs, .bvecs, .u8bin, .i8bin, .npy, .npz, .hdf5,"
            + " .parquet, or .csv, .tsv and .jsonl with or without .gz), directories, globs or s3:// URLs. Ids continue in this order.";

    @Option(
            names = "--vector-column",
            split = ",",
            paramLabel = "NAME",
            description = "The columns, JSON fields or HDF5 dataset that form the vector. Default: the dataset's, or"
                    + " those that the first import proposes.")
    List<String> vectorColumns = new ArrayList<>();

    @Option(
            names = "--ignore-column",
            split = ",",
            paramLabel = "NAME",
            description =
                    "Columns to omit from the default vector, or a label or attributes of the dataset that the files lack.")
    List<String> ignoredColumns = new ArrayList<>();

    @Option(
            names = "--label-column",
            paramLabel = "NAME",
            description = "The column with each row's label, which a cluster stores and returns in answers.")
    @Nullable
    String labelColumn;

    @Option(
            names = "--attribute-column",
            split = ",",
            paramLabel = "NAME[:TYPE]",
            description =
                    "Columns that a cluster stores with each row. TYPE is string, integer or date. Default: that of the first values.")
    List<String> attributeColumns = new ArrayList<>();

    @Option(
            names = "--column-map",
            split = ",",
            paramLabel = "NAME=COLUMN",
            description = "Read the files' COLUMN as the dataset's column NAME.")
    Map<String, String> columnMap = new LinkedHashMap<>();

    @Option(
            names = "--separator",
            paramLabel = "SEPARATOR",
            description = "The field separator of CSV files: comma, semicolon, tab, bar or space. Default: detected.")
    @Nullable
    String separator;

    @Option(names = "--units-row", description = "Skip one line without numbers below the header of a CSV file.")
    boolean hasUnitsRow;

    @Option(
            names = "--header",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether CSV files have a header. Default: detected.")
    @Nullable
    Boolean hasHeader;

    @Option(
            names = "--decimal-comma",
            arity = "1",
            paramLabel = "true|false",
            description = "Whether CSV files write 1,5 for 1.5. Default: detected.")
    @Nullable
    Boolean hasDecimalComma;

    @Option(
            names = "--quotes",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Whether \" encloses fields in CSV files. Default: it does, but a field that encloses rows is refused.")
    @Nullable
    Boolean hasQuotes;

    @Option(
            names = "--parse-values",
            arity = "1",
            paramLabel = "true|false",
            description =
                    "Whether an unquoted NA, True or 123.0 in a label or a string attribute means no value, true and 123,"
                            + " or is that text. Default: it is refused.")
    @Nullable
    Boolean parsesValues;

    @Option(
            names = "--normalize",
            description =
                    "Scale each row to length 1, so that neighbours are ordered by angle. --normalize=false keeps the rows of an HDF5 file that is marked as angular.")
    @Nullable
    Boolean normalizes;

    @Option(
            names = "--allow-rounding",
            description = "Accept values that float32 changes by 1 or more, or makes equal, such as timestamps.")
    boolean allowsRounding;

    @Option(
            names = "--allow-integer-columns",
            description = "Include columns that hold only integers in the default vector.")
    boolean allowsIntegerColumns;

    @Mixin
    S3Options s3 = new S3Options();

    ReadOptions getReadOptions() {
        return ReadOptions.DEFAULT.toBuilder()
                .setVectorColumns(vectorColumns)
                .setIgnoredColumns(ignoredColumns)
                .setLabelColumn(labelColumn)
                .setAttributeColumns(attributeColumns)
                .setColumnMap(columnMap)
                .setSeparator(separator)
                .setHasHeader(hasHeader)
                .setHasDecimalComma(hasDecimalComma)
                .setHasQuotes(hasQuotes)
                .setHasUnitsRow(hasUnitsRow)
                .setParsesValues(parsesValues)
                .setNormalizes(normalizes)
                .setAllowsRounding(allowsRounding)
                .setAllowsIntegerColumns(allowsIntegerColumns)
                .build();
    }

    @Nullable
    S3Access getS3Access() {
        return s3.getS3Access();
    }

    List<InputFile> listFiles(List<String> locations, Console console) throws IOException {
        return new InputLocations(getS3Access(), VectorFormat::isVectorFile, console::printMessage)
                .expandLocations(locations);
    }

    VectorFiles openFiles(List<String> locations, Console console) throws IOException {
        VectorFiles files = VectorFiles.open(listFiles(locations, console), getReadOptions());
        files.listMessages().forEach(console::printMessage);
        return files;
    }
}
