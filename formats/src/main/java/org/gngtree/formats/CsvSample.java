package org.gngtree.formats;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;

/**
 * The first records of delimited text, with stripped fields.
 *
 * @param hasDoubledLineEnds whether the first line ends with CR CR LF, as Python's {@code csv} writes it in text mode on
 *     Windows, so that an empty line follows each record
 * @param lineNumbers the first line of each record. Unlike its index, it does not depend on the separator
 * @param writtenFieldCounts the number of fields of each record, including the trailing empty ones
 * @param spacedRecords the indexes of the records in which a space follows a separator
 * @param quotedRecords the indexes of the records with a field in quotes
 * @param hasInvalidQuotes whether a quoting error, or the end of the sampled bytes within quotes, ended the sample
 * @param isWholeFile whether the file has no further records
 */
record CsvSample(
        char separator,
        boolean hasDoubledLineEnds,
        List<List<String>> records,
        List<Long> lineNumbers,
        List<Integer> writtenFieldCounts,
        BitSet spacedRecords,
        BitSet quotedRecords,
        boolean hasInvalidQuotes,
        boolean isWholeFile) {
    private static final List<Character> SEPARATORS = List.of('\t', ';', ',', '|', ' ');
    private static final Pattern ANY_SEPARATOR = Pattern.compile("[\t;,|\"]");
    private static final Pattern DOUBLED_LINE_END = Pattern.compile("[^\r\n]*+\r\r\n");
    private static final Pattern COUNT_NAME = Pattern.compile("(?i)# of ");
    private static final Pattern COMMA_FRACTION = Pattern.compile("[-+]?\\d*,\\d+([eE][-+]?\\d+)?");
    private static final int SAMPLE_BYTES = 256 << 10;
    private static final int SAMPLE_RECORD_COUNT = 100;
    private static final int GROWTH_FACTOR = 8;
    /** The largest sample has 16 MiB, which is the limit of FastCSV for a field. */
    private static final int MAX_SCALE = 64;
    /** Makes the number of records with a value the first criterion of the score. */
    private static final int RECORD_SCORE = 1000;

    /** Enlarges the sample until it has a row, which may follow a header of numbers. */
    static CsvSample readSample(InputFile input, ReadOptions options) throws IOException {
        for (int scale = 1; ; scale *= GROWTH_FACTOR) {
            byte[] prefix;
            try (InputStream stream = TextInput.openStream(input)) {
                prefix = stream.readNBytes(scale * SAMPLE_BYTES);
            }
            CsvSample sample = selectSeparator(input.getLocation(), prefix, scale, options);
            if (sample.isWholeFile || sample.findFirstValues() + 1 < sample.records.size() || scale == MAX_SCALE) {
                return sample;
            }
        }
    }

    /** Uses the separator that keeps number lists whole, and then the one that yields the most numbers and the least text. */
    private static CsvSample selectSeparator(String location, byte[] prefix, int scale, ReadOptions options)
            throws IOException {
        List<CsvSample> candidates = new ArrayList<>();
        for (char separator : SEPARATORS) {
            CsvSample sample = parseSample(prefix, scale, separator, options);
            // A comma is both the separator and the decimal mark only if numbers are quoted.
            if (separator != ','
                    || !Boolean.TRUE.equals(options.hasDecimalComma())
                    || sample.hasField(field -> field.contains(",") && DecimalNumbers.isValue(field))) {
                candidates.add(sample);
            }
        }
        CsvSample best = selectBest(candidates);
        if (best.findFirstValues() < best.records.size()) {
            if (best.separator == ',' && options.hasDecimalComma() == null) {
                checkDecimalCommas(location, best, candidates.getLast());
            }
            return best;
        }
        return candidates.stream()
                .filter(sample -> !sample.hasInvalidQuotes)
                .findFirst()
                .orElseThrow(() -> new InvalidVectorFileException(location, 0, CsvRecords.INVALID_QUOTES));
    }

    /** Without a header that confirms the comma, {@code ,5 ,75} can be two fractions, and {@code Oslo 0,25} a label and a fraction. */
    private static void checkDecimalCommas(String location, CsvSample commaSample, CsvSample spaceSample)
            throws InvalidVectorFileException {
        List<List<String>> rows = spaceSample.listRows();
        if (commaSample.findHeaderEnd() == 0
                && rows.stream().flatMap(row -> row.stream().skip(1)).anyMatch(field -> field.contains(","))
                && rows.stream().allMatch(row -> row.size() == rows.getFirst().size())
                && rows.stream()
                        .flatMap(List::stream)
                        .allMatch(field -> field.contains(",")
                                ? COMMA_FRACTION.matcher(field).matches()
                                : !DecimalNumbers.isFraction(field))) {
            throw new InvalidVectorFileException(
                    location,
                    "can be separated by commas, or by spaces with decimal commas;"
                            + " pass --decimal-comma=true or --decimal-comma=false");
        }
    }

    /** Returns the index of the first record with a value below the leading comments, or the number of records. */
    int findFirstValues() {
        int rowIndex = findRecord(fields -> hasValue(fields) && !CsvRecords.startsWithCommentMark(fields));
        if (rowIndex == records.size()) {
            return findRecord(CsvSample::hasValue);
        }
        // A label can start with # too. Such a record has its values where the rows have theirs.
        List<String> row = records.get(rowIndex);
        boolean hasLeadingLabel = !DecimalNumbers.isValue(row.getFirst());
        return findRecord(fields -> hasValue(fields)
                && (!CsvRecords.startsWithCommentMark(fields)
                        || (hasLeadingLabel && separator != ' ')
                        || (fields.size() == row.size()
                                && (hasLeadingLabel || !CsvRecords.isComment(fields, separator)))));
    }

    /** Returns record {@code index} as column names. NumPy writes its header as a comment. */
    List<String> getNames(int index) {
        return records.get(index).stream()
                .filter(name -> separator != ' ' || !name.equals("#"))
                .map(name -> name.replaceFirst("^# +", ""))
                .toList();
    }

    /** Returns whether the separators of record {@code index} can be the punctuation of a title, unlike those of the next record. */
    boolean resemblesSentence(int index) {
        return separator == ' ' || (spacedRecords.get(index) && !spacedRecords.get(index + 1));
    }

    /** Returns field {@code column} of each sampled row. */
    List<String> listColumn(int column) {
        return listRows().stream()
                .map(fields -> column < fields.size() ? fields.get(column) : "")
                .toList();
    }

    private List<List<String>> listRows() {
        return records.stream()
                .skip(findFirstValues())
                .filter(fields -> !CsvRecords.isComment(fields, separator))
                .toList();
    }

    /** Recognizes {@code Operator:,Smith}. */
    boolean isKeyValuePair(int index) {
        List<String> fields =
                getNames(index).stream().dropWhile(String::isEmpty).toList();
        return fields.size() == 2
                && fields.getFirst().endsWith(":")
                && !fields.getLast().endsWith(":");
    }

    /** Recognizes a key with its value, and a line above the section {@code [Data]}. */
    boolean isMetadata(int index, int valuesIndex) {
        return isKeyValuePair(index)
                || records.subList(index, valuesIndex).stream()
                        .anyMatch(line -> line.size() == 1 && line.getFirst().equalsIgnoreCase("[Data]"));
    }

    /** Returns whether a blank line, such as that below a block of metadata, lies between two records. */
    boolean hasBlankLineBetween(int firstIndex, int secondIndex) {
        long recordLineCount = records.subList(firstIndex, secondIndex).stream()
                .mapToLong(fields -> String.join(",", fields).lines().count() + (hasDoubledLineEnds ? 1 : 0))
                .sum();
        return lineNumbers.get(secondIndex) - lineNumbers.get(firstIndex) > recordLineCount;
    }

    /** A record that starts with a name such as {@code # of items} is no comment. */
    boolean isComment(int index) {
        List<String> fields = records.get(index);
        boolean startsWithName = fields.size() > 1
                && COUNT_NAME.matcher(fields.getFirst()).lookingAt()
                && !resemblesSentence(index)
                && !hasValue(fields);
        return CsvRecords.isComment(fields, separator) && !startsWithName;
    }

    /** Returns the names in a header without rows, whose separator no number reveals. */
    List<String> splitAtAllSeparators() {
        return records.stream()
                .flatMap(List::stream)
                .flatMap(ANY_SEPARATOR::splitAsStream)
                .map(String::strip)
                .flatMap(name ->
                        Stream.concat(Stream.of(name, name.replaceFirst("^# +", "")), Stream.of(name.split(" +", -1))))
                .toList();
    }

    private int findRecord(Predicate<List<String>> condition) {
        return IntStream.range(0, records.size())
                .filter(index -> condition.test(records.get(index)))
                .findFirst()
                .orElse(records.size());
    }

    private static boolean hasValue(List<String> fields) {
        return fields.stream().anyMatch(DecimalNumbers::isValue);
    }

    private boolean hasField(Predicate<String> condition) {
        return records.stream().flatMap(List::stream).anyMatch(condition);
    }

    /** Of equally good candidates, returns the first. */
    private static CsvSample selectBest(List<CsvSample> candidates) {
        List<CsvSample> withLists =
                candidates.stream().filter(CsvSample::hasListColumn).toList();
        List<CsvSample> finalists = withLists.isEmpty() ? candidates : withLists;
        // A space would cut a value out of a column name such as "PC 1".
        long headerEnd = finalists.stream()
                .filter(sample -> sample.separator != ' ')
                .mapToLong(CsvSample::findHeaderEnd)
                .max()
                .orElse(0);
        List<Long> scores = finalists.stream()
                .map(sample -> sample.computeScore(sample.separator == ' ' ? headerEnd : 0))
                .toList();
        return finalists.get(scores.indexOf(Collections.max(scores)));
    }

    /** A space would also cut a list out of a text such as "see [1]". */
    private boolean hasListColumn() {
        return separator != ' ' && hasField(DecimalNumbers::isList);
    }

    /** Returns the line number of the first row if it has several fields and a preceding record has a name for each, or else 0. A header without rows has no end. */
    private long findHeaderEnd() {
        int index = findRecord(CsvSample::hasValue);
        if (index == 1 && records.size() == 1 && isWholeFile && areNumberedNames(records.getFirst())) {
            return Long.MAX_VALUE;
        }
        if (index == 0 || index == records.size()) {
            return 0;
        }
        int fieldCount = records.get(index).size();
        boolean hasHeader = records.subList(0, index).stream().anyMatch(fields -> fields.size() >= fieldCount);
        return fieldCount > 1 && hasHeader ? lineNumbers.get(index) : 0;
    }

    /** Returns whether several {@code fields} have at most one number each, unlike the parts of {@code a,b 1.5 2.5}. */
    private static boolean areNumberedNames(List<String> fields) {
        return fields.size() > 1
                && fields.stream()
                        .allMatch(field -> Stream.of(field.split(" +", -1))
                                        .filter(DecimalNumbers::isValue)
                                        .count()
                                < 2);
    }

    private long computeScore(long firstLineNumber) {
        long score = 0;
        for (int index = 0; index < records.size(); index++) {
            List<String> fields = records.get(index);
            // In "1,5 200,5", a comma would yield as many values as the space.
            long valueCount = fields.stream()
                    .filter(field -> DecimalNumbers.isValue(field)
                            && !(separator == ',' && DecimalNumbers.isGroupedNumber(field)))
                    .count();
            long textCount = fields.stream().filter(field -> !field.isEmpty()).count() - valueCount;
            if (lineNumbers.get(index) >= firstLineNumber
                    && hasValue(fields)
                    && !(separator == ' ' && CsvRecords.isComment(fields, separator))) {
                // A space also splits titles and labels, so its text fields weigh more.
                score += 2 * valueCount - textCount * (separator == ' ' ? 4 : 1) + RECORD_SCORE;
            }
            if (separator != ','
                    && (fields.size() == 1 || separator == ' ')
                    && hasOuterComma(String.join(" ", fields))) {
                score--;
            }
        }
        return score;
    }

    /** The commas of {@code 17,} and {@code ,x} separate an empty column, whereas {@code ,17} can be a fraction. */
    private static boolean hasOuterComma(String line) {
        return line.endsWith(",") || (line.startsWith(",") && !line.matches(",\\d+([eE][-+]?\\d+)?"));
    }

    private static CsvSample parseSample(byte[] prefix, int scale, char separator, ReadOptions options)
            throws IOException {
        boolean hasDoubledLineEnds = DOUBLED_LINE_END
                .matcher(new String(prefix, StandardCharsets.ISO_8859_1))
                .lookingAt();
        List<List<String>> sample = new ArrayList<>();
        List<Long> lineNumbers = new ArrayList<>();
        List<Integer> writtenFieldCounts = new ArrayList<>();
        BitSet spacedRecords = new BitSet();
        BitSet quotedRecords = new BitSet();
        try (CsvRecords records = new CsvRecords(new ByteArrayInputStream(prefix), separator, options)) {
            for (List<String> fields = records.readRecord(); !fields.isEmpty(); fields = records.readRecord()) {
                if (sample.size() == scale * SAMPLE_RECORD_COUNT) {
                    return new CsvSample(
                            separator,
                            hasDoubledLineEnds,
                            sample,
                            lineNumbers,
                            writtenFieldCounts,
                            spacedRecords,
                            quotedRecords,
                            /* hasInvalidQuotes= */ false,
                            /* isWholeFile= */ false);
                }
                lineNumbers.add(records.getLineNumber());
                writtenFieldCounts.add(records.getWrittenFields().size());
                spacedRecords.set(sample.size(), fields.stream().skip(1).anyMatch(field -> field.startsWith(" ")));
                quotedRecords.set(sample.size(), records.hasQuotedField());
                sample.add(fields.stream().map(CsvRecords::stripField).toList());
            }
        } catch (CsvParseException exception) {
            // The separator is wrong, the prefix ends within quotes, or the reader will report the error with its row.
            return new CsvSample(
                    separator,
                    hasDoubledLineEnds,
                    sample,
                    lineNumbers,
                    writtenFieldCounts,
                    spacedRecords,
                    quotedRecords,
                    /* hasInvalidQuotes= */ true,
                    /* isWholeFile= */ false);
        }
        boolean isWholeFile = prefix.length < scale * SAMPLE_BYTES;
        if (!isWholeFile && !sample.isEmpty()) {
            // The prefix may end within this record.
            sample.removeLast();
            lineNumbers.removeLast();
            writtenFieldCounts.removeLast();
        }
        return new CsvSample(
                separator,
                hasDoubledLineEnds,
                sample,
                lineNumbers,
                writtenFieldCounts,
                spacedRecords,
                quotedRecords,
                /* hasInvalidQuotes= */ false,
                isWholeFile);
    }
}
