package org.gngtree.formats.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.AmbiguousText;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.EmptyFileReader;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RecordReader;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.reader.TextInput;
import org.gngtree.formats.storage.InputFile;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. Below the header, each line is empty, a comment or a row, or refuses the file. */
public final class TextReader extends RecordReader {
    private static final Pattern SUMMARY_LABEL = Pattern.compile("(?i)((grand )?totals?|sum|average|mean):?");

    private final TextLayout layout;
    private final ReadOptions options;
    private final TextLines lines;
    private final TruncationCheck truncationCheck;
    private final RepeatedHeaderCheck repeatedHeaderCheck;
    private final BitSet vectorColumns = new BitSet();
    private final BitSet fractionColumns = new BitSet();
    private final DoubleConsumer valueConsumer = this::addValue;
    private final long lastPreambleLine;
    private @Nullable TextLine row;
    private long emptyLineCount;
    private long commentCount;

    private TextReader(InputFile input, TextLayout layout, ReadOptions options) throws IOException {
        super(input.getLocation());
        this.layout = layout;
        this.options = options;
        Arrays.stream(layout.getVectorIndexes()).forEach(vectorColumns::set);
        Arrays.stream(layout.getBinding().selectFileColumns(layout.getBinding().getValueIndexes()))
                .filter(layout::hasFractions)
                .forEach(fractionColumns::set);
        lastPreambleLine = layout.getPreamble().isEmpty()
                ? 0
                : layout.getPreamble().getLast().number();
        truncationCheck = new TruncationCheck(location, layout);
        repeatedHeaderCheck = new RepeatedHeaderCheck(layout, options);
        // A byte order mark before a coordinate must refuse the file: that line can be the numeric header of a part.
        boolean hasMargin =
                layout.getHeader() == null && layout.getNames().getFirst().isEmpty();
        lines = new TextLines(
                truncationCheck.observeStream(TextInput.openStream(input)),
                layout.getSeparator().getCharacter(),
                options,
                !layout.startsWithCoordinate() && !hasMargin);
    }

    public static RowReader open(InputFile input, ReadOptions options) throws IOException {
        List<TextSample> samples = TextSample.readSamples(input, options);
        TextSample sample = samples.getFirst();
        if (sample.isWholeFile() && sample.getLines().isEmpty()) {
            return EmptyFileReader.open(input);
        }
        // Only a schema shows whether a single line of text is the header.
        if (sample.isWholeFile() && sample.getLines().size() == 1 && !sample.hasValues() && options.schema() == null) {
            return new EmptyFileReader();
        }
        TextLayout layout = TextDialect.selectLayout(input, samples, options);
        return new TextReader(input, layout, options).readFirstRow(layout.getBinding());
    }

    /** Returns the coordinates of the first row as they are written, or an empty list if a header precedes it or it has a list. */
    public static List<String> listLeadingNumbers(InputFile input, ReadOptions options) throws IOException {
        try (RowReader reader = open(input, options)) {
            if (reader instanceof TextReader text && text.layout.getHeader() == null && text.row != null) {
                List<String> cells = text.row.listCells(text.layout.getVectorIndexes());
                return cells.stream().allMatch(DecimalNumbers::isNumber) ? cells : List.of();
            }
            return List.of();
        }
    }

    @Override
    public List<String> listMessages() {
        List<String> messages = new ArrayList<>();
        long textLineCount = commentCount + layout.getPreamble().size() - (layout.getHeader() == null ? 0 : 1);
        if (textLineCount > 0) {
            messages.add("skipped lines of titles, comments or units: " + textLineCount);
        }
        if (emptyLineCount > 0) {
            messages.add("skipped empty lines: " + emptyLineCount);
        }
        return messages;
    }

    @Override
    protected boolean advanceRecord(boolean isDecoded) throws IOException {
        TextLine emptyRow = null;
        for (TextLine line = readLine(); line != null; line = readLine()) {
            if (line.number() <= lastPreambleLine) {
                checkQuotedLines(line, /* isRow= */ false);
            } else if (line.width() == 0) {
                emptyLineCount++;
                boolean canBeNulls =
                        line.writtenFields().size() > 1 || layout.getNames().size() == 1;
                emptyRow = emptyRow == null && canBeNulls ? line : emptyRow;
            } else if (layout.isSkippedComment(line)) {
                checkComment(line);
                commentCount++;
            } else if (emptyRow != null && options.isQuery()) {
                throw emptyRow.createError(
                        location,
                        getRowNumber(),
                        "has only empty cells, and skipping it would shift the later answers; fill it in or delete it");
            } else {
                acceptRow(line);
                return true;
            }
        }
        checkLastRow();
        truncationCheck.checkLastRow();
        return false;
    }

    @Override
    protected void readNumbers(int index) throws InvalidVectorFileException {
        layout.getParser().parseNumbers(Objects.requireNonNull(row), getRowNumber(), index, valueConsumer);
    }

    @Override
    protected @Nullable Object readScalar(int index) throws InvalidVectorFileException {
        TextLine line = Objects.requireNonNull(row);
        String text = layout.getParser().parseText(line, getRowNumber(), index);
        return text == null || line.quotedFields().get(index)
                ? text
                : AmbiguousText.parseField(
                        text, layout.getParser().getDecimalMark(), fractionColumns.get(index), options);
    }

    @Override
    protected String convertNullLabel(String name) {
        return "";
    }

    @Override
    protected long getLineNumber() {
        return row == null ? 0 : row.number();
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }

    private @Nullable TextLine readLine() throws IOException {
        try {
            return lines.readLine();
        } catch (CsvParseException | UncheckedIOException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            if (cause instanceof IOException readFailure) {
                throw readFailure;
            }
            throw new InvalidVectorFileException(
                    location, getRowNumber(), TextLines.INVALID_QUOTES + ": " + cause.getMessage());
        }
    }

    private void acceptRow(TextLine line) throws InvalidVectorFileException {
        row = line;
        checkQuotedLines(line, /* isRow= */ true);
        String problem = repeatedHeaderCheck.findProblem(line);
        if (problem != null) {
            throw createRowError(problem);
        }
        layout.getParser().checkShape(line, getRowNumber());
        truncationCheck.addRow(
                line.fields().subList(0, line.width()), line.writtenFields().size());
    }

    /** Concatenated files of {@code numpy.savetxt} repeat their headers as comments. */
    private void checkComment(TextLine line) throws InvalidVectorFileException {
        checkQuotedLines(line, /* isRow= */ false);
        TextLine header = layout.getHeader();
        if (header != null
                && line.listNames().size() == header.listNames().size()
                && !line.listNames().equals(header.listNames())
                && TextHeader.hasNames(line, header.listNames(), ReadOptions.DEFAULT)) {
            throw line.createError(
                    location, getRowNumber(), "repeats the header in another order; split the file there");
        }
    }

    /** Two stray quotes, such as inch marks, are valid quoting, and turn all rows between them into one field. */
    private void checkQuotedLines(TextLine line, boolean isRow) throws InvalidVectorFileException {
        // In a coordinate, a line break is part of a list or makes an invalid number.
        if (options.hasQuotes() != null
                || !line.hasQuotes()
                || IntStream.range(0, line.width())
                        .filter(index -> !isRow || !vectorColumns.get(index))
                        .mapToObj(line.fields()::get)
                        .noneMatch(field -> field.contains("\n") || field.contains("\r"))) {
            return;
        }
        String separator = String.valueOf(line.separator());
        long rowCount = String.join(separator, line.fields())
                .lines()
                .map(text -> line.separator() == ' ' ? text.strip().split(" +", -1) : text.split("\\" + separator, -1))
                .filter(parts -> vectorColumns.stream()
                        .allMatch(index ->
                                index < parts.length && DecimalNumbers.isValue(TextLine.stripField(parts[index]))))
                .count();
        if (rowCount > (isRow ? 1 : 0)) {
            throw line.createError(
                    location,
                    getRowNumber(),
                    "has a quoted field that spans lines which resemble rows; pass --quotes=false if \" is an"
                            + " ordinary character, or --quotes=true if the field has several lines");
        }
    }

    /** A row of totals is well-formed if the table has a text column, so only its label reveals it. */
    private void checkLastRow() throws InvalidVectorFileException {
        TextLine lastRow = row;
        if (lastRow == null) {
            return;
        }
        for (String cell : lastRow.listCells()) {
            if (SUMMARY_LABEL.matcher(cell).matches()) {
                throw lastRow.createError(
                        location,
                        getRowNumber() - 1,
                        "is the last one and is labelled '" + cell
                                + "', like a summary of the others; remove it or, if it is a vector, move it up");
            }
        }
    }
}
