package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.ReadOptions;

/** The records of delimited text that have at least one non-blank field. */
final class CsvRecords implements Closeable {
    static final String INVALID_QUOTES =
            "is truncated or has invalid quotes; pass --quotes=false if \" is an ordinary character";

    /** A noncharacter, which text does not contain. */
    private static final char NO_QUOTE = '\uffff';

    /** Another noncharacter, which tells malformed bytes from a U+FFFD that the file holds. */
    private static final char MALFORMED_MARK = '\ufffe';

    private final CsvReader<CsvRecord> reader;
    private final Iterator<CsvRecord> records;
    private final char separator;
    private final Map<Integer, Long> blankLinesByFieldCount = new HashMap<>();
    private final Set<String> malformedFields = new HashSet<>();
    private final BitSet quotedFields = new BitSet();
    private List<String> writtenFields = List.of();
    private long lineNumber;

    CsvRecords(InputStream input, char separator, ReadOptions options) throws IOException {
        this(input, separator, options, /* omitsLaterMarks= */ true);
    }

    CsvRecords(InputStream input, char separator, ReadOptions options, boolean omitsLaterMarks) throws IOException {
        Reader text;
        try {
            text = TextInput.openReader(input, MALFORMED_MARK, omitsLaterMarks);
        } catch (IOException exception) {
            input.close();
            throw exception;
        }
        this.separator = separator;
        FieldModifier quoteObserver = new FieldModifier() {
            @Override
            public String modify(long startingLineNumber, int fieldIndex, boolean isQuoted, String field) {
                quotedFields.set(fieldIndex, isQuoted);
                if (field.indexOf(MALFORMED_MARK) < 0) {
                    return field;
                }
                String replaced = field.replace(MALFORMED_MARK, '\ufffd');
                malformedFields.add(replaced);
                return replaced;
            }
        };
        reader = CsvReader.builder()
                .skipEmptyLines(false)
                .fieldSeparator(separator)
                .quoteCharacter(Boolean.FALSE.equals(options.hasQuotes()) ? NO_QUOTE : '"')
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(separator != ' ' && separator != '\t')
                .build(CsvRecordHandler.of(handler -> handler.fieldModifier(quoteObserver)), text);
        records = reader.iterator();
    }

    /** Removes surrounding whitespace, including the no-break spaces of spreadsheets. */
    static String stripField(String field) {
        return field.replace('\u00a0', ' ').strip();
    }

    /** Like {@link #stripField}, but keeps the inner no-break spaces. */
    static String stripLabel(String field) {
        String stripped = stripField(field);
        int start = field.replace('\u00a0', ' ').indexOf(stripped);
        return field.substring(start, start + stripped.length());
    }

    /** Returns whether a record starts with {@code #}, other than in an error value such as {@code #N/A}. */
    static boolean startsWithCommentMark(List<String> fields) {
        return fields.getFirst().startsWith("#") && !DecimalNumbers.isValue(fields.getFirst());
    }

    /** Returns whether a record starts with {@code #} and a space, as the headers and footers of NumPy do. */
    static boolean isComment(List<String> fields, char separator) {
        return (fields.getFirst().equals("#") && (separator == ' ' || fields.size() == 1))
                || fields.getFirst().startsWith("# ");
    }

    /**
     * Returns the next record without its trailing blank fields, or an empty list at the end.
     *
     * @throws CsvParseException if the quoting is invalid
     */
    List<String> readRecord() {
        blankLinesByFieldCount.clear();
        malformedFields.clear();
        for (quotedFields.clear(); records.hasNext(); quotedFields.clear()) {
            CsvRecord next = records.next();
            lineNumber = next.getStartingLineNumber();
            writtenFields = next.getFields();
            List<String> fields = separator == ' '
                    ? IntStream.range(0, writtenFields.size())
                            .filter(index -> !writtenFields.get(index).isEmpty() || quotedFields.get(index))
                            .mapToObj(writtenFields::get)
                            .toList()
                    : writtenFields;
            int fieldCount = fields.size();
            while (fieldCount > 0 && stripField(fields.get(fieldCount - 1)).isEmpty()) {
                fieldCount--;
            }
            if (fieldCount > 0) {
                return fields.subList(0, fieldCount);
            }
            blankLinesByFieldCount.putIfAbsent(
                    writtenFields.size() > 1 || hasQuotedField() ? writtenFields.size() : 0, lineNumber);
        }
        return List.of();
    }

    /** Returns the fields of the last record, including the blank ones. Every space counts as a separator. */
    List<String> getWrittenFields() {
        return writtenFields;
    }

    /**
     * Returns, by field count, the line of the first blank record that the last {@link #readRecord} skipped. A line without
     * separators and quotes has 0 fields.
     */
    Map<Integer, Long> getSkippedLines() {
        return blankLinesByFieldCount;
    }

    /** Returns whether the last record has a field in quotes. */
    boolean hasQuotedField() {
        return !quotedFields.isEmpty();
    }

    /** Returns whether {@code field} of the last record had bytes that are invalid in the file's encoding. */
    boolean isMalformed(String field) {
        return malformedFields.contains(field);
    }

    long getLineNumber() {
        return lineNumber;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
