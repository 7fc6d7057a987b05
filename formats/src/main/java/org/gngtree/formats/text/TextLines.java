package org.gngtree.formats.text;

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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.TextInput;
import org.jspecify.annotations.Nullable;

/** The records of delimited text, as FastCSV parses them with one separator. */
final class TextLines implements Closeable {
    static final String INVALID_QUOTES =
            "is truncated or has invalid quotes; pass --quotes=false if \" is an ordinary character";

    /** A noncharacter, which text does not contain. */
    private static final char NO_QUOTE = '\uffff';

    /** Another noncharacter, which tells malformed bytes from a U+FFFD that the file holds. */
    private static final char MALFORMED_MARK = '\ufffe';

    private final CsvReader<CsvRecord> reader;
    private final Iterator<CsvRecord> records;
    private final char separator;
    private final Set<String> malformedFields = new HashSet<>();
    private final BitSet quotedFields = new BitSet();

    TextLines(InputStream input, char separator, ReadOptions options, boolean omitsLaterMarks) throws IOException {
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
                if (isQuoted) {
                    quotedFields.set(fieldIndex);
                }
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

    /**
     * Returns the next record, or null at the end.
     *
     * @throws CsvParseException if the quoting is invalid
     */
    @Nullable
    TextLine readLine() {
        malformedFields.clear();
        quotedFields.clear();
        if (!records.hasNext()) {
            return null;
        }
        CsvRecord next = records.next();
        List<String> writtenFields = next.getFields();
        List<String> fields = writtenFields;
        BitSet quotedIndexes = new BitSet(0);
        if (separator == ' ') {
            fields = new ArrayList<>();
            for (int index = 0; index < writtenFields.size(); index++) {
                if (!writtenFields.get(index).isEmpty() || quotedFields.get(index)) {
                    quotedIndexes.set(fields.size(), quotedFields.get(index));
                    fields.add(writtenFields.get(index));
                }
            }
        } else {
            quotedIndexes.or(quotedFields);
        }
        int width = fields.size();
        while (width > 0 && TextLine.stripField(fields.get(width - 1)).isEmpty()) {
            width--;
        }
        return new TextLine(
                next.getStartingLineNumber(),
                separator,
                writtenFields,
                fields,
                width,
                quotedIndexes,
                Set.copyOf(malformedFields));
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
