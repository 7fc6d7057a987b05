package org.gngtree.formats;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOSupplier;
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

    /** Opens one or more files of the same dimension. */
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

    /** Concatenates one or more inspected files, which must have the same dimension. */
    public static VectorFiles concatenateFiles(List<VectorFile> files) throws InvalidVectorFileException {
        VectorFile first = files.getFirst();
        for (VectorFile file : files) {
            if (file.dimension() != first.dimension()) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        0,
                        "has dimension " + file.dimension() + ", but "
                                + first.input().getLocation() + " has dimension " + first.dimension());
            }
        }
        checkColumnOrder(files);
        Optional<InvalidVectorFileException> refusal = TitleOrderCheck.findRefusal(files);
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        if (files.stream().anyMatch(file -> file.columnNames().size() <= 1)) {
            checkPositions(files);
        }
        return new VectorFiles(files);
    }

    public List<VectorFile> getFiles() {
        return files;
    }

    /** Returns the names of the axes in the first file that has several named vector columns, or an empty list. */
    public List<String> getColumnNames() {
        return files.stream()
                .map(VectorFile::columnNames)
                .filter(names -> names.size() > 1)
                .findFirst()
                .orElse(List.of());
    }

    /** Returns each distinct {@link VectorFile#omissionMessage}, with the location of the first file that has it. */
    public List<String> listOmissionMessages() {
        Set<String> knownMessages = new HashSet<>(Set.of(""));
        List<String> messages = new ArrayList<>();
        for (VectorFile file : files) {
            if (knownMessages.add(file.omissionMessage())) {
                messages.add(file.input().getLocation() + ": " + file.omissionMessage());
            }
        }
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
        int dimension = getDimension();
        long totalRowCount = getRowCount();
        long firstId = 0;
        float[] values = new float[0];
        int filledRowCount = 0;
        LargeIntegers largeIntegers = LargeIntegers.createForCommand();
        for (VectorFile file : files) {
            try (VectorFile.RowCursor cursor = file.openCursor(largeIntegers)) {
                long rowNumber = 0;
                while (rowNumber < file.rowCount()) {
                    int blockRowCount = (int) Math.min(maxBlockRowCount, totalRowCount - firstId);
                    if (filledRowCount == 0) {
                        values = new float[Math.multiplyExact(blockRowCount, dimension)];
                    }
                    int rowCount = (int) Math.min(blockRowCount - filledRowCount, file.rowCount() - rowNumber);
                    cursor.readRows(rowNumber, rowCount, values, filledRowCount * dimension);
                    rowNumber += rowCount;
                    filledRowCount += rowCount;
                    if (filledRowCount == blockRowCount) {
                        consumer.acceptBlock(RowBlock.wrap(dimension, firstId, values));
                        firstId += blockRowCount;
                        filledRowCount = 0;
                    }
                }
            }
        }
    }

    /** Reads all {@code files} for the rounding check, if the inspection has found large integers in one of them. */
    public static void checkLargeIntegers(List<VectorFile> files) throws IOException {
        if (files.stream().noneMatch(VectorFile::hasLargeIntegers)) {
            return;
        }
        LargeIntegers largeIntegers = LargeIntegers.createForCommand();
        int dimension = files.getFirst().dimension();
        int batchRowCount = RoundingCheck.getBatchRowCount(dimension);
        float[] values = new float[batchRowCount * dimension];
        for (VectorFile file : files) {
            try (VectorFile.RowCursor cursor = file.openCursor(largeIntegers)) {
                for (long row = 0; row < file.rowCount(); row += batchRowCount) {
                    cursor.readRows(row, (int) Math.min(batchRowCount, file.rowCount() - row), values, 0);
                }
            }
        }
    }

    /** Refuses {@code files} that cannot be matched by position to rows without column names. */
    public static void checkPositions(List<VectorFile> files) throws InvalidVectorFileException {
        for (VectorFile file : files) {
            if (file.options().vectorColumns().isEmpty()
                    && file.options().columnOrder().isEmpty()
                    && ColumnOrder.isPermutedNumbering(file.columnNames())) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        "has the default column names in the order " + ColumnSelection.formatNames(file.columnNames())
                                + ", and the other rows have no names; list the columns in their order with --vector-column");
            }
        }
    }

    /** Axes follow the order of the columns, so the same names in another order would mix them up. */
    private static void checkColumnOrder(List<VectorFile> files) throws InvalidVectorFileException {
        List<VectorFile> earlierFiles = new ArrayList<>();
        Set<List<String>> checkedNames = new HashSet<>();
        for (VectorFile file : files) {
            if (!checkedNames.add(file.columnNames())) {
                continue;
            }
            for (VectorFile earlier : earlierFiles) {
                ColumnOrder order = ColumnOrder.compareNames(file.columnNames(), earlier.columnNames());
                if (order != ColumnOrder.POSITIONAL) {
                    throw new InvalidVectorFileException(
                            file.input().getLocation(),
                            "has the columns " + ColumnSelection.formatNames(file.columnNames()) + ", but "
                                    + earlier.input().getLocation() + " has "
                                    + (order == ColumnOrder.PERMUTED
                                            ? "them in another order"
                                            : ColumnSelection.formatNames(earlier.columnNames()))
                                    + "; list the coordinates with --vector-column");
                }
            }
            earlierFiles.add(file);
        }
    }

    /** A single line of text is a header only if it names the columns of another file. Otherwise it is an unreadable row. */
    private static List<VectorFile> omitEmptyFiles(
            List<VectorFile> files, ReadOptions options, List<InputFile> otherInputs) throws IOException {
        List<VectorFile> filesWithRows =
                files.stream().filter(file -> file.rowCount() > 0).toList();
        Set<List<String>> knownNames = new HashSet<>(List.of(options.columnOrder(), options.listNamedColumns()));
        filesWithRows.forEach(file -> knownNames.add(file.columnNames()));
        Iterator<InputFile> unreadInputs = otherInputs.iterator();
        for (VectorFile file : files) {
            Set<String> header = Set.copyOf(file.columnNames());
            while (file.dimension() == 0
                    && !header.isEmpty()
                    && knownNames.stream().noneMatch(names -> !names.isEmpty() && header.containsAll(names))) {
                if (!unreadInputs.hasNext()) {
                    throw new InvalidVectorFileException(
                            file.input().getLocation(),
                            "has no rows: its only line holds no number and is not the header of the other files");
                }
                knownNames.add(readColumnNames(unreadInputs.next(), options));
            }
        }
        return filesWithRows.isEmpty()
                ? files.stream().filter(file -> file.dimension() > 0).toList()
                : filesWithRows;
    }

    /** Returns no names for a file that needs other options, such as one that was removed from the dataset. */
    public static List<String> readColumnNames(InputFile input, ReadOptions options) throws IOException {
        try {
            return VectorFile.readHeader(input, options).columnNames();
        } catch (InvalidVectorFileException _) {
            return List.of();
        }
    }

    /**
     * Inspects several files at a time, and omits the files without rows, which Spark often writes. If no file has rows,
     * returns the empty arrays, which still have a dimension.
     */
    public static List<VectorFile> inspectFiles(List<InputFile> inputs, ReadOptions options) throws IOException {
        return inspectFiles(inputs, options, List.of());
    }

    /** Also omits a file that has only the header of one of {@code otherInputs}. */
    public static List<VectorFile> inspectFiles(
            List<InputFile> inputs, ReadOptions options, List<InputFile> otherInputs) throws IOException {
        Semaphore mebibytes = new Semaphore(MAX_INSPECTION_MEBIBYTES, /* fair= */ true);
        try {
            List<VectorFile> files = inputs.stream()
                    .gather(Gatherers.<InputFile, VectorFile>mapConcurrent(MAX_INSPECTION_THREAD_COUNT, input -> {
                        try {
                            return inputs.size() == 1
                                    ? VectorFile.inspectFile(input, options)
                                    : inspectWithinBudget(input, options, mebibytes);
                        } catch (IOException exception) {
                            throw new UncheckedIOException(exception);
                        }
                    }))
                    .toList();
            if (!inputs.isEmpty()) {
                List<InputFile> allInputs =
                        Stream.concat(inputs.stream(), otherInputs.stream()).toList();
                ColumnOptionCheck.checkOptions(allInputs, options);
                ColumnOptionCheck.checkAxisNumbers(inputs, options);
                PartitionCheck.checkFiles(files, allInputs, options);
            }
            return omitEmptyFiles(files, options, otherInputs);
        } catch (UncheckedIOException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }

    /** A file that exceeds the budget is inspected alone. */
    private static VectorFile inspectWithinBudget(InputFile input, ReadOptions options, Semaphore mebibytes)
            throws IOException {
        long decoderBytes = runWithinBudget(
                mebibytes,
                ParquetFooter.estimateBytes(input, DecoderLimit.HEAP),
                () -> VectorFile.estimateDecoderBytes(input, options, DecoderLimit.HEAP));
        return runWithinBudget(mebibytes, decoderBytes, () -> VectorFile.inspectFile(input, options));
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
