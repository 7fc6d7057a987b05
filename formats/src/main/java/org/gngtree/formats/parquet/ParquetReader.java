package org.gngtree.formats.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RecordReader;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file whose vector is a list column or a set of numeric columns. */
public final class ParquetReader extends RecordReader {
    /** The columns share this size of read buffers, so that small pages do not each take a request. */
    private static final int TOTAL_BUFFER_BYTES = 8 << 20;

    private static final int MIN_COLUMN_BUFFER_BYTES = 32 << 10;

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
    private final @Nullable ColumnBinding binding;

    private final int[] vectorIndexes;
    private final int[] scalarIndexes;

    /** The cursors of the current row group, and the scalars of the current record, by column index. */
    private final ParquetColumn[] vectorColumns;

    private final ParquetColumn[] scalarColumns;
    private final @Nullable Object[] scalars;
    private final DoubleConsumer valueConsumer = this::addValue;
    private int nextGroupIndex;
    private long remainingGroupRowCount;

    private ParquetReader(InputFile source, ParquetInput input, ParquetDecoder decoder, ReadOptions options)
            throws IOException {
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
        binding = rowGroups.isEmpty() ? null : schema.bindColumns(source, file.getFileMetaData(), options);
        vectorIndexes = binding == null ? new int[0] : binding.selectFileColumns(binding.getVectorIndexes());
        scalarIndexes = binding == null
                ? new int[0]
                : Arrays.stream(binding.selectFileColumns(binding.getValueIndexes()))
                        .distinct()
                        .toArray();
        vectorColumns = new ParquetColumn[file.getFileSchema().getColumns().size()];
        scalarColumns = new ParquetColumn[vectorColumns.length];
        scalars = new Object[vectorColumns.length];
    }

    public static RowReader open(InputFile input, ReadOptions options, DecoderLimit limit) throws IOException {
        ParquetReader reader = readMetadata(input, new ParquetInput(input, limit), options, limit);
        return reader.readFirstRow(reader.binding);
    }

    /** Returns the memory that parsing the footer takes within {@code limit}. Reads only its length. */
    public static long estimateFooterBytes(InputFile input, DecoderLimit limit) throws IOException {
        try (ParquetInput parquet = new ParquetInput(input, limit)) {
            return Math.min(limit.maxBytes(), parquet.estimateFooterBytes());
        }
    }

    /** Returns the memory that decoding the selected columns takes, judged by the largest row group of each. */
    public static long estimateDecoderBytes(InputFile input, ReadOptions options, DecoderLimit limit)
            throws IOException {
        try (ParquetReader reader = readMetadata(input, new ParquetInput(input, limit), options, DecoderLimit.NONE)) {
            try {
                return reader.sampleColumns();
            } catch (IOException | RuntimeException exception) {
                throw reader.translateFailure(exception);
            }
        }
    }

    private static ParquetReader readMetadata(
            InputFile source, ParquetInput input, ReadOptions options, DecoderLimit limit) throws IOException {
        ParquetDecoder decoder = new ParquetDecoder(input.name(), limit);
        try {
            return new ParquetReader(source, input, decoder, options);
        } catch (IOException | RuntimeException exception) {
            try (decoder;
                    input) {
                throw exception;
            }
        }
    }

    @Override
    public boolean fitsFloat32() {
        return Arrays.stream(vectorIndexes).mapToObj(schema::getColumn).allMatch(ParquetColumn::fitsFloat32);
    }

    /** Some writers leave the total in the metadata at 0, so the row groups are added up. */
    @Override
    public long countRows() {
        return rowGroups.stream().mapToLong(RowGroup::numRows).sum();
    }

    @Override
    protected boolean advanceRecord(boolean isDecoded) throws IOException {
        if (remainingGroupRowCount == 0 && nextGroupIndex == rowGroups.size()) {
            return false;
        }
        try {
            if (remainingGroupRowCount == 0) {
                openRowGroup(rowGroups.get(nextGroupIndex++));
            }
            remainingGroupRowCount--;
            for (int index : scalarIndexes) {
                scalars[index] = scalarColumns[index].readScalar();
                scalarColumns[index].checkEnd(remainingGroupRowCount == 0);
            }
        } catch (CharacterCodingException exception) {
            throw createRowError("has a label or an attribute that is not valid UTF-8");
        } catch (IOException | RuntimeException exception) {
            throw translateFailure(exception);
        }
        if (!isDecoded) {
            for (int index : vectorIndexes) {
                consumeNumbers(vectorColumns[index], _ -> {});
            }
        }
        return true;
    }

    @Override
    protected void readNumbers(int index) throws IOException {
        consumeNumbers(vectorColumns[index], valueConsumer);
    }

    @Override
    protected @Nullable Object readScalar(int index) {
        return scalars[index];
    }

    @Override
    protected long getLineNumber() {
        return 0;
    }

    @Override
    public void close() throws IOException {
        try (decoder) {
            input.close();
        }
    }

    private void consumeNumbers(ParquetColumn column, DoubleConsumer consumer) throws IOException {
        try {
            if (!column.readNumbers(consumer)) {
                throw createRowError(
                        "has null or NaN in column '" + column.getName() + "'; every value must be a finite number");
            }
            column.checkEnd(remainingGroupRowCount == 0);
        } catch (IOException | RuntimeException exception) {
            throw translateFailure(exception);
        }
    }

    private void openRowGroup(RowGroup group) throws IOException {
        Arrays.fill(vectorColumns, null);
        Arrays.fill(scalarColumns, null);
        decoder.releasePages();
        decoder.addBytes(input.getFooterBytes(), 0);
        for (int index : vectorIndexes) {
            vectorColumns[index] = openColumn(group, index);
        }
        for (int index : scalarIndexes) {
            scalarColumns[index] = openColumn(group, index);
        }
        remainingGroupRowCount = group.numRows();
    }

    private ParquetColumn openColumn(RowGroup group, int index) throws IOException {
        ColumnChunk chunk = group.columns().get(index);
        return new ParquetColumn(
                schema.getName(index),
                schema.getColumn(index),
                schema.getElementLevel(index),
                schema.getZone(index),
                new ParquetPages(input, decoder, schema.getColumn(index), chunk, getBufferBytes(chunk)));
    }

    private long sampleColumns() throws IOException {
        for (int index : IntStream.concat(Arrays.stream(vectorIndexes), Arrays.stream(scalarIndexes))
                .toArray()) {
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
                MIN_COLUMN_BUFFER_BYTES,
                TOTAL_BUFFER_BYTES / (vectorIndexes.length + Math.max(1, scalarIndexes.length)));
        return Math.clamp(chunk.metaData().totalCompressedSize(), ParquetPages.MIN_BUFFER_BYTES, share);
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
