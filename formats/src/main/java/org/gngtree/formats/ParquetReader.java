package org.gngtree.formats;

import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Reads a Parquet file whose vector is a list column or a set of numeric columns. */
final class ParquetReader extends RecordReader {
    private static final int DECODER_THREAD_COUNT = 2;
    private static final int BATCH_RECORD_COUNT = 512;
    private static final int RANGE_BYTES = 4 << 20;
    private static final JsonPointer INDEX_COLUMNS = JsonPointer.compile("/index_columns");

    /** Hardwood announces its SIMD support at level INFO. The field keeps the weakly held logger alive. */
    private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

    static {
        LIBRARY_LOGGER.setLevel(Level.WARNING);
        // By default Hardwood fetches and prefetches ranges of 128 MiB, and only these properties change that.
        System.setProperty("hardwood.internal.sequentialChunkSize", String.valueOf(RANGE_BYTES));
        System.setProperty("hardwood.internal.maxCoalescedBytes", String.valueOf(RANGE_BYTES));
    }

    private final HardwoodContext context = HardwoodContext.create(DECODER_THREAD_COUNT);
    private final ParquetInput input;
    private final ReadOptions options;
    private final List<ParquetColumn> vectorColumns = new ArrayList<>();
    private @Nullable ParquetColumn labelColumn;
    private @Nullable ParquetFileReader file;

    private ParquetReader(ParquetInput input, ReadOptions options) {
        super(input.name());
        this.input = input;
        this.options = options;
    }

    static RowReader open(InputFile input, ReadOptions options) throws IOException {
        return new ParquetReader(new ParquetInput(input), options).readFirstRow();
    }

    @Override
    boolean canBeEmpty() {
        return true;
    }

    @Override
    public boolean fitsFloat32() {
        return vectorColumns.stream().allMatch(ParquetColumn::fitsFloat32);
    }

    /** Some writers leave the total in the metadata at 0, so the row groups are added up. */
    @Override
    public long countRows() throws IOException {
        return getFile().getFileMetaData().rowGroups().stream()
                .mapToLong(RowGroup::numRows)
                .sum();
    }

    @Override
    boolean decodeRecord() throws IOException {
        if (!skipRecord()) {
            return false;
        }
        for (ParquetColumn column : vectorColumns) {
            if (!column.readNumbers(this::addValue)) {
                throw createRowError(
                        "has null or NaN in column '" + column.getName() + "'; every value must be a finite number");
            }
        }
        if (labelColumn != null) {
            String label;
            try {
                label = labelColumn.readLabel();
            } catch (CharacterCodingException exception) {
                throw createRowError("has a label that is not valid UTF-8");
            }
            if (label == null) {
                throw createRowError("has null in the label column '" + labelColumn.getName() + "'");
            }
            setLabel(label);
        }
        return true;
    }

    @Override
    boolean skipRecord() throws IOException {
        try {
            if (file == null && countRows() > 0) {
                openColumns(getFile());
            }
            boolean hasRecord = !vectorColumns.isEmpty() && (labelColumn == null || labelColumn.advanceRecord());
            for (ParquetColumn column : vectorColumns) {
                hasRecord &= column.advanceRecord();
            }
            return hasRecord;
        } catch (RuntimeException exception) {
            InvalidVectorFileException.rethrowSourceFailure(exception);

            throw createRowError(
                    "cannot be read: its row group is damaged, or its codec is not Snappy, Zstandard, gzip, LZ4 or Brotli: "
                            + exception.getMessage());
        }
    }

    @Override
    long getLineNumber() {
        return 0;
    }

    @Override
    public void close() throws IOException {
        try (context;
                input) {
            vectorColumns.forEach(ParquetColumn::close);
            if (labelColumn != null) {
                labelColumn.close();
            }
            if (file != null) {
                file.close();
            }
        }
    }

    private ParquetFileReader getFile() throws IOException {
        if (file == null) {
            try {
                file = ParquetFileReader.open(input, context);
            } catch (IOException | RuntimeException exception) {
                InvalidVectorFileException.rethrowSourceFailure(exception);

                throw createRowError(
                        "cannot be read: the file is truncated or is not Parquet: " + exception.getMessage());
            }
        }
        return file;
    }

    private void openColumns(ParquetFileReader parquet) throws InvalidVectorFileException {
        // Hardwood 1.0.1 fails on the page header of an empty row group, and reads the groups that this list holds.
        parquet.getFileMetaData().rowGroups().removeIf(group -> group.numRows() == 0);
        List<ColumnSchema> schemas = parquet.getFileSchema().getColumns();
        List<String> names = schemas.stream()
                .map(schema -> schema.fieldPath().toString().replaceFirst("\\.(list\\.\\w+|bag\\.\\w+|array)$", ""))
                .toList();
        ColumnSelection selection = ColumnSelection.selectColumns(
                location,
                names,
                index -> schemas.get(index).maxRepetitionLevel() == 1 && ParquetColumn.isNumeric(schemas.get(index)),
                options);
        setColumns(selection);
        checkPandasIndex(parquet, selection);
        for (int index : selection.vectorIndexes()) {
            if (schemas.get(index).maxRepetitionLevel() > 1 || !ParquetColumn.isNumeric(schemas.get(index))) {
                throw new InvalidVectorFileException(
                        location,
                        "column '" + names.get(index) + "' must hold floats, integers or lists of them; "
                                + ColumnSelection.ADVICE);
            }
            vectorColumns.add(openColumn(parquet, index));
        }
        if (vectorColumns.isEmpty()) {
            RowReader.checkDimension(location, 0);
        }
        int labelIndex = selection.labelIndex();
        if (labelIndex >= 0) {
            if (!ParquetColumn.isLabel(schemas.get(labelIndex))) {
                throw new InvalidVectorFileException(
                        location,
                        "the label column '" + names.get(labelIndex) + "' must hold strings, integers or UUIDs");
            }
            labelColumn = openColumn(parquet, labelIndex);
        }
    }

    /** pandas stores a named index as an ordinary column, and lists it in the file's metadata. */
    private void checkPandasIndex(ParquetFileReader parquet, ColumnSelection selection)
            throws InvalidVectorFileException {
        String metadata = parquet.getFileMetaData().keyValueMetadata().get("pandas");
        if (metadata == null || !selection.isAllScalars()) {
            return;
        }
        try (JsonParser parser = new JsonFactory().createParser(ObjectReadContext.empty(), metadata)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.VALUE_STRING
                        && INDEX_COLUMNS.equals(
                                parser.streamReadContext().pathAsPointer().head())
                        && selection.vectorNames().contains(parser.getString())) {
                    throw new InvalidVectorFileException(
                            location,
                            "column '" + parser.getString() + "' is the index of a pandas DataFrame; "
                                    + ColumnSelection.ADVICE);
                }
            }
        }
    }

    private static ParquetColumn openColumn(ParquetFileReader parquet, int index) {
        return new ParquetColumn(
                parquet.buildColumnReader(index).batchSize(BATCH_RECORD_COUNT).build());
    }
}
