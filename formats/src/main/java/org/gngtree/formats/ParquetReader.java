package org.gngtree.formats;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.DoubleConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file whose vector is a list column or a set of numeric columns. */
final class ParquetReader extends RecordReader {
    /** The columns share this size of read buffers, so that small pages do not each take a request. */
    private static final int TOTAL_BUFFER_BYTES = 8 << 20;

    private static final int MIN_COLUMN_BUFFER_BYTES = 32 << 10;

    private static final int TEXT_SAMPLE_ROW_COUNT = 100;

    /** Several files are inspected at a time, and their estimates exclude the unselected columns. */
    private static final DecoderLimit TEXT_SAMPLE_LIMIT = new DecoderLimit(DecoderLimit.HEAP.maxBytes() / 32, "");

    /** Long vectors as text make large pages. Only the thread that holds {@link #LARGE_SAMPLE_LOCK} decodes those. */
    private static final DecoderLimit LARGE_SAMPLE_LIMIT = new DecoderLimit(DecoderLimit.HEAP.maxBytes() / 4, "");

    private static final Object LARGE_SAMPLE_LOCK = new Object();

    /** Hardwood announces its SIMD support at level INFO. The field keeps the weakly held logger alive. */
    private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

    static {
        LIBRARY_LOGGER.setLevel(Level.WARNING);
    }

    private final ParquetInput input;
    private final ParquetDecoder decoder;
    private final ParquetSchema schema;

    /** The row groups that have rows. */
    private final List<RowGroup> rowGroups;

    /** Null for a file without rows, whose columns do not matter. */
    private final @Nullable ColumnSelection selection;

    private final List<ParquetColumn> vectorColumns = new ArrayList<>();
    private @Nullable ParquetColumn labelColumn;
    private int nextGroupIndex;
    private long remainingGroupRowCount;

    private ParquetReader(ParquetInput input, ParquetDecoder decoder, ReadOptions options) throws IOException {
        super(input.name());
        this.input = input;
        this.decoder = decoder;
        ParquetFileReader file;
        try {
            file = ParquetFileReader.open(input, decoder.getContext());
        } catch (InvalidVectorFileException refusal) {
            throw refusal;
        } catch (IOException | RuntimeException exception) {
            InvalidVectorFileException.rethrowSourceFailure(exception);

            throw createRowError("cannot be read: the file is truncated or is not Parquet: " + exception.getMessage());
        }
        schema = new ParquetSchema(location, file.getFileSchema());
        rowGroups = file.getFileMetaData().rowGroups().stream()
                .filter(group -> group.numRows() > 0)
                .toList();
        selection = rowGroups.isEmpty() ? null : schema.selectColumns(file.getFileMetaData(), options);
        if (selection != null) {
            setColumns(selection);
            schema.listOtherNames(selection, options).forEach(this::addOmittedColumn);
        }
    }

    static RowReader open(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        return readMetadata(new ParquetInput(input, limit), options, limit).readFirstRow();
    }

    /** Returns the memory that decoding the selected columns takes, judged by the largest row group of each. */
    static long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        try (ParquetReader reader = readMetadata(new ParquetInput(input, limit), options, DecoderLimit.NONE)) {
            try {
                return reader.sampleColumns();
            } catch (IOException | RuntimeException exception) {
                throw reader.translateFailure(exception);
            }
        }
    }

    private static ParquetReader readMetadata(ParquetInput input, ReadOptions options, DecoderLimit limit)
            throws IOException {
        ParquetDecoder decoder = new ParquetDecoder(input.name(), limit);
        try {
            return new ParquetReader(input, decoder, options);
        } catch (IOException | RuntimeException exception) {
            try (decoder;
                    input) {
                throw exception;
            }
        }
    }

    @Override
    boolean canBeEmpty() {
        return true;
    }

    @Override
    public void checkUnreadColumns(ReadOptions options) throws IOException {
        if (selection != null) {
            for (int index : schema.listTextCandidates(selection, options)) {
                checkTextList(schema.getName(index), findTextList(index));
            }
        }
    }

    /** An unreadable column holds no list, since no row needs it. */
    private TextList findTextList(int index) throws IOException {
        Optional<TextList> list = sampleTextList(index, TEXT_SAMPLE_LIMIT);
        if (list.isPresent()) {
            return list.get();
        }
        synchronized (LARGE_SAMPLE_LOCK) {
            return sampleTextList(index, LARGE_SAMPLE_LIMIT).orElse(TextList.NONE);
        }
    }

    /** Returns the longest list in the first rows of a string column, or nothing if decoding fails before any list. */
    private Optional<TextList> sampleTextList(int index, DecoderLimit limit) throws IOException {
        RowGroup group = rowGroups.getFirst();
        TextList longest = TextList.NONE;
        try (ParquetDecoder sampleDecoder = new ParquetDecoder(location, limit)) {
            ParquetColumn column = openColumn(group, index, sampleDecoder);
            for (int row = 0; row < Math.min(TEXT_SAMPLE_ROW_COUNT, group.numRows()); row++) {
                TextList list = TextList.parseText(Objects.requireNonNullElse(column.readLabel(), ""));
                longest = list.length() > longest.length() ? list : longest;
            }
        } catch (InterruptedIOException exception) {
            throw exception;
        } catch (IOException | RuntimeException exception) {
            InvalidVectorFileException.rethrowSourceFailure(exception);

            return Optional.of(longest).filter(list -> list.length() > 0);
        }
        return Optional.of(longest);
    }

    @Override
    public boolean fitsFloat32() {
        return listVectorIndexes().stream().map(schema::getColumn).allMatch(ParquetColumn::fitsFloat32);
    }

    /** Some writers leave the total in the metadata at 0, so the row groups are added up. */
    @Override
    public long countRows() {
        return rowGroups.stream().mapToLong(RowGroup::numRows).sum();
    }

    @Override
    boolean decodeRecord() throws IOException {
        return readRecord(this::addValue);
    }

    @Override
    boolean skipRecord() throws IOException {
        return readRecord(_ -> {});
    }

    @Override
    long getLineNumber() {
        return 0;
    }

    @Override
    public void close() throws IOException {
        try (decoder) {
            input.close();
        }
    }

    private boolean readRecord(DoubleConsumer consumer) throws IOException {
        if (remainingGroupRowCount == 0 && nextGroupIndex == rowGroups.size()) {
            return false;
        }
        try {
            if (remainingGroupRowCount == 0) {
                openRowGroup(rowGroups.get(nextGroupIndex++));
            }
            boolean isLast = --remainingGroupRowCount == 0;
            for (ParquetColumn column : vectorColumns) {
                if (!column.readNumbers(consumer)) {
                    throw createRowError("has null or NaN in column '" + column.getName()
                            + "'; every value must be a finite number");
                }
                column.checkEnd(isLast);
            }
            if (labelColumn != null) {
                String label = labelColumn.readLabel();
                if (label == null) {
                    throw createRowError("has null in the label column '" + labelColumn.getName() + "'");
                }
                labelColumn.checkEnd(isLast);
                setLabel(label);
            }
            return true;
        } catch (CharacterCodingException exception) {
            throw createRowError("has a label that is not valid UTF-8");
        } catch (IOException | RuntimeException exception) {
            throw translateFailure(exception);
        }
    }

    private void openRowGroup(RowGroup group) throws IOException {
        vectorColumns.clear();
        labelColumn = null;
        decoder.releasePages();
        decoder.addBytes(input.getFooterBytes(), 0);
        for (int index : listVectorIndexes()) {
            vectorColumns.add(openColumn(group, index, decoder));
        }
        if (selection != null && selection.labelIndex() >= 0) {
            labelColumn = openColumn(group, selection.labelIndex(), decoder);
        }
        remainingGroupRowCount = group.numRows();
    }

    private ParquetColumn openColumn(RowGroup group, int index, ParquetDecoder pageDecoder) throws IOException {
        ColumnChunk chunk = group.columns().get(index);
        return new ParquetColumn(
                schema.getName(index),
                schema.getColumn(index),
                schema.getElementLevel(index),
                new ParquetPages(input, pageDecoder, schema.getColumn(index), chunk, getBufferBytes(chunk)));
    }

    private long sampleColumns() throws IOException {
        List<Integer> indexes = new ArrayList<>(listVectorIndexes());
        if (selection != null && selection.labelIndex() >= 0) {
            indexes.add(selection.labelIndex());
        }
        for (int index : indexes) {
            ColumnChunk largest = rowGroups.stream()
                    .map(group -> group.columns().get(index))
                    .max(Comparator.comparingLong(chunk -> getDecodedSize(chunk.metaData())))
                    .orElseThrow();
            new ParquetPages(input, decoder, schema.getColumn(index), largest, ParquetPages.MIN_BUFFER_BYTES)
                    .samplePages();
            decoder.addBytes(getBufferBytes(largest), 0);
        }
        return input.getFooterBytes() + decoder.getBytes();
    }

    private static long getDecodedSize(ColumnMetaData chunk) {
        return chunk.totalUncompressedSize() + chunk.numValues() * Long.BYTES;
    }

    private int getBufferBytes(ColumnChunk chunk) {
        int share = Math.max(
                MIN_COLUMN_BUFFER_BYTES, TOTAL_BUFFER_BYTES / (getColumnNames().size() + 1));
        return Math.clamp(chunk.metaData().totalCompressedSize(), ParquetPages.MIN_BUFFER_BYTES, share);
    }

    private List<Integer> listVectorIndexes() {
        return selection == null
                ? List.of()
                : Arrays.stream(selection.vectorIndexes()).boxed().toList();
    }

    private IOException translateFailure(Exception exception) throws IOException {
        if (exception instanceof InvalidVectorFileException || exception instanceof InterruptedIOException) {
            return (IOException) exception;
        }
        InvalidVectorFileException.rethrowSourceFailure(exception);

        Throwable cause = exception;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        return cause instanceof UnsupportedOperationException
                ? new InvalidVectorFileException(
                        location,
                        "uses a Parquet feature that is not supported: " + cause.getMessage()
                                + "; rewrite it with Snappy, Zstandard, gzip, LZ4 or Brotli and the default encodings")
                : createRowError("cannot be read: its row group is damaged: " + exception.getMessage());
    }
}
