package org.gngtree.formats;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOBiConsumer;
import org.apache.commons.io.function.IOSupplier;
import org.gngtree.api.DatasetSchema;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnBuilder;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;

/**
 * The rows of several files, concatenated in order. Opening checks the headers and sizes, and reading checks every
 * value. Each failure is an {@link InvalidVectorFileException}. No file stays open between calls.
 */
public final class VectorFiles implements RowSource {
    private static final int MAX_INSPECTION_THREAD_COUNT = 8;

    /** The decoders of the files that are inspected at the same time share a quarter of the heap. */
    private static final int MAX_INSPECTION_MEBIBYTES =
            Math.clamp((DecoderLimit.HEAP.maxBytes() / 4) >> 20, 1, 1 << 20);

    private final List<VectorFile> files;

    private VectorFiles(List<VectorFile> files) {
        this.files = files;
    }

    /** Opens one or more local files of the same dimension, with the default options. */
    public static RowSource open(List<Path> paths) throws IOException {
        List<InputFile> inputs = new ArrayList<>();
        for (Path path : paths) {
            inputs.add(LocalFile.describeFile(path));
        }
        return open(inputs, ReadOptions.DEFAULT);
    }

    /** Opens one or more files, as {@link #inspectFiles} does. */
    public static VectorFiles open(List<InputFile> inputs, ReadOptions options) throws IOException {
        if (inputs.isEmpty()) {
            throw new IllegalArgumentException("at least one input file is required");
        }
        List<VectorFile> files = inspectFiles(inputs, options);
        if (files.isEmpty()) {
            throw new InvalidVectorFileException(inputs.getFirst().getLocation(), "has no rows");
        }
        return concatenateFiles(files);
    }

    /** Concatenates one or more inspected files, which must have the same schema. */
    public static VectorFiles concatenateFiles(List<VectorFile> files) throws InvalidVectorFileException {
        VectorFile first = files.getFirst();
        for (VectorFile file : files) {
            if (!file.getSchema().equals(first.getSchema())) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        "has " + file.getSchema().formatDescription() + ", but "
                                + first.input().getLocation() + " has "
                                + first.getSchema().formatDescription() + "; import them separately");
            }
        }
        return new VectorFiles(files);
    }

    public List<VectorFile> getFiles() {
        return files;
    }

    public DatasetSchema getSchema() {
        return files.getFirst().getSchema();
    }

    /** Returns each distinct one of the files' {@link VectorFile#messages}, with the location of the first file that has it. */
    public List<String> listMessages() {
        Map<String, List<String>> locationsByMessage = new LinkedHashMap<>();
        for (VectorFile file : files) {
            file.messages()
                    .forEach(message -> locationsByMessage
                            .computeIfAbsent(message, _ -> new ArrayList<>())
                            .add(file.input().getLocation()));
        }
        List<String> messages = new ArrayList<>();
        locationsByMessage.forEach((message, locations) -> messages.add(locations.getFirst()
                + (locations.size() > 1 ? " and " + (locations.size() - 1) + " more" : "") + ": " + message));
        return messages;
    }

    @Override
    public int getDimension() {
        return files.getFirst().dimension();
    }

    @Override
    public long getRowCount() {
        return files.stream().mapToLong(VectorFile::rowCount).sum();
    }

    /** Every block but the last has {@code maxBlockRowCount} rows, wherever the files end. */
    @Override
    public void readBlocks(int maxBlockRowCount, BlockConsumer consumer) throws IOException {
        readBlocks(maxBlockRowCount, /* keepsColumns= */ false, (block, _) -> consumer.acceptBlock(block));
    }

    /** Like {@link #readBlocks}, with each block's label and attribute columns under the names of a {@link ColumnSet}. */
    public void readBlocksWithColumns(
            int maxBlockRowCount, IOBiConsumer<RowBlock, Map<String, AttributeColumn>> consumer) throws IOException {
        readBlocks(maxBlockRowCount, /* keepsColumns= */ true, consumer);
    }

    private void readBlocks(
            int maxBlockRowCount, boolean keepsColumns, IOBiConsumer<RowBlock, Map<String, AttributeColumn>> consumer)
            throws IOException {
        DatasetSchema schema = keepsColumns ? getSchema() : DatasetSchema.createUnnamed(getDimension());
        List<ColumnBuilder> attributes = FileChunks.createBuilders(schema);
        ColumnBuilder labels = new ColumnBuilder(AttributeType.STRING);
        int dimension = getDimension();
        long totalRowCount = getRowCount();
        long firstId = 0;
        float[] values = new float[0];
        int filledRowCount = 0;

        for (VectorFile file : files) {
            try (VectorFile.RowCursor cursor = file.openCursor()) {
                long rowNumber = 0;
                while (rowNumber < file.rowCount()) {
                    int blockRowCount = (int) Math.min(maxBlockRowCount, totalRowCount - firstId);
                    if (filledRowCount == 0) {
                        values = new float[Math.multiplyExact(blockRowCount, dimension)];
                    }
                    int rowCount = (int) Math.min(blockRowCount - filledRowCount, file.rowCount() - rowNumber);
                    List<String> newLabels =
                            cursor.readRows(rowNumber, rowCount, values, filledRowCount * dimension, attributes);
                    if (keepsColumns) {
                        FileChunks.checkLabels(file, rowNumber, newLabels, AttributeColumn.MAX_STRING_BYTES);
                        newLabels.forEach(labels::addText);
                    }
                    rowNumber += rowCount;
                    filledRowCount += rowCount;
                    if (filledRowCount == blockRowCount) {
                        Map<String, AttributeColumn> columns = FileChunks.buildColumns(schema, attributes);
                        if (schema.labelColumn() != null) {
                            columns.put(ColumnSet.LABEL_NAME, labels.buildColumn());
                        }
                        consumer.accept(RowBlock.wrap(dimension, firstId, values), columns);
                        attributes = FileChunks.createBuilders(schema);
                        labels = new ColumnBuilder(AttributeType.STRING);
                        firstId += blockRowCount;
                        filledRowCount = 0;
                    }
                }
            }
        }
    }

    /**
     * Returns the schema with which {@code inputs} are imported, or nothing if no file has a dimension. It is the part of
     * the schema in {@code options} that the first file supplies, and the columns that the options add. Reads only the start of that file.
     */
    public static Optional<DatasetSchema> proposeSchema(List<InputFile> inputs, ReadOptions options, DecoderLimit limit)
            throws IOException {
        // A table precedes a matrix, which has no names.
        for (InputFile input : inputs.stream()
                .sorted(Comparator.comparing(ColumnOptionCheck::isPlainMatrix))
                .toList()) {
            Optional<DatasetSchema> schema =
                    SchemaProposal.proposeSchema(input, selectOptions(input, inputs, options), limit);
            if (schema.isPresent()) {
                return schema;
            }
        }
        return Optional.empty();
    }

    private static ReadOptions selectOptions(InputFile input, List<InputFile> inputs, ReadOptions options) {
        boolean isFirstFile = options.schema() == null && !options.isQuery() && input.equals(inputs.getFirst());
        return options.toBuilder()
                .setIsFirstFile(isFirstFile || options.isFirstFile())
                .build();
    }

    /**
     * Binds all files to the result of {@link #proposeSchema}, several at a time, and omits those without rows, which Spark
     * often writes. If no file has rows, returns the empty arrays, which still have a dimension.
     */
    public static List<VectorFile> inspectFiles(List<InputFile> inputs, ReadOptions options) throws IOException {
        return inspectFiles(inputs, options, List.of());
    }

    /** Also accepts the column options that affect only {@code otherInputs}, which the command skips. */
    public static List<VectorFile> inspectFiles(
            List<InputFile> inputs, ReadOptions options, List<InputFile> otherInputs) throws IOException {
        if (inputs.isEmpty()) {
            return List.of();
        }
        ColumnOptionCheck.checkOptions(
                Stream.concat(inputs.stream(), otherInputs.stream()).toList(), options);
        ColumnOptionCheck.checkAxisNumbers(inputs, options);
        Optional<DatasetSchema> schema = proposeSchema(inputs, options, DecoderLimit.HEAP);
        if (schema.isEmpty()) {
            return List.of();
        }
        Optional<OmittedColumnCheck> columnCheck = OmittedColumnCheck.createCheck(options, schema.get());
        Semaphore mebibytes = new Semaphore(MAX_INSPECTION_MEBIBYTES, /* fair= */ true);
        try {
            List<VectorFile> files = inputs.stream()
                    .gather(Gatherers.<InputFile, VectorFile>mapConcurrent(MAX_INSPECTION_THREAD_COUNT, input -> {
                        ReadOptions fileOptions =
                                selectOptions(input, inputs, options).withSchema(schema.get());
                        try {
                            if (inputs.size() == 1) {
                                return VectorFile.inspectFile(input, fileOptions);
                            }
                            if (columnCheck.isPresent()) {
                                checkOmittedColumns(input, columnCheck.get(), mebibytes);
                            }
                            return runWithinBudget(
                                    input, fileOptions, mebibytes, () -> VectorFile.inspectFile(input, fileOptions));
                        } catch (IOException exception) {
                            throw new UncheckedIOException(exception);
                        }
                    }))
                    .toList();
            List<VectorFile> filesWithRows =
                    files.stream().filter(file -> file.rowCount() > 0).toList();
            return filesWithRows.isEmpty() ? files : filesWithRows;
        } catch (UncheckedIOException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }

    private static void checkOmittedColumns(InputFile input, OmittedColumnCheck check, Semaphore mebibytes)
            throws IOException {
        if (OmittedColumnCheck.canSupplyColumns(input.getAbsoluteLocation())) {
            Optional<DatasetSchema> supplied = runWithinBudget(
                    input,
                    check.options(),
                    mebibytes,
                    () -> SchemaProposal.proposeSchema(input, check.options(), DecoderLimit.HEAP));
            check.checkSchema(input.getLocation(), supplied.orElse(check.imported()));
        }
    }

    /** A file that exceeds the budget is read alone. */
    private static <T> T runWithinBudget(InputFile input, ReadOptions options, Semaphore mebibytes, IOSupplier<T> read)
            throws IOException {
        long decoderBytes = runWithinBudget(
                mebibytes,
                ParquetFooter.estimateBytes(input, DecoderLimit.HEAP),
                () -> VectorFile.estimateDecoderBytes(input, options, DecoderLimit.HEAP));
        return runWithinBudget(mebibytes, decoderBytes, read);
    }

    private static <T> T runWithinBudget(Semaphore mebibytes, long byteCount, IOSupplier<T> read) throws IOException {
        int permitCount = Math.clamp(byteCount >> 20, 0, MAX_INSPECTION_MEBIBYTES);
        mebibytes.acquireUninterruptibly(permitCount);
        try {
            return read.get();
        } finally {
            mebibytes.release(permitCount);
        }
    }
}
