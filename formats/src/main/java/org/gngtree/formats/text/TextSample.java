package org.gngtree.formats.text;

import de.siegmar.fastcsv.reader.CsvParseException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gngtree.formats.reader.DecimalNumbers;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.TextInput;
import org.gngtree.formats.storage.InputFile;

/** The first lines of delimited text that are not blank, parsed with one separator. */
final class TextSample {
    private static final int SAMPLE_BYTES = 256 << 10;
    private static final int SAMPLE_LINE_COUNT = 128;
    /** Bounds the memory of a grown sample, since each field is an object. The first sample has fewer fields than bytes. */
    private static final int MAX_FIELD_COUNT = SAMPLE_BYTES;

    private static final int GROWTH_FACTOR = 8;

    /** The largest sample has 16 MiB, which is the limit of FastCSV for a field. */
    private static final int MAX_SCALE = 64;

    /** Has two marks, and no thousands separators explain them. */
    private static final Pattern JOINED_NUMBERS =
            Pattern.compile("(?![-+]?\\d{1,3}([.,]\\d{3}){1,6}([.,]\\d+)?$)[^.,]*+[.,][^.,]*+[.,].*");

    private final Separator separator;
    private final List<TextLine> lines = new ArrayList<>();
    private final List<TextLine> valueLines;
    private final int width;
    private final int maxWidth;
    private long valueCharacterCount;
    private boolean hasInvalidQuotes;
    private boolean isWholeFile;

    private TextSample(byte[] prefix, int scale, Separator separator, ReadOptions options) throws IOException {
        this.separator = separator;
        try (TextLines source = new TextLines(
                new ByteArrayInputStream(prefix), separator.getCharacter(), options, /* omitsLaterMarks= */ true)) {
            TextLine line = source.readLine();
            for (int fieldCount = 0;
                    line != null && lines.size() < scale * SAMPLE_LINE_COUNT && fieldCount <= MAX_FIELD_COUNT;
                    line = source.readLine()) {
                if (line.width() > 0) {
                    lines.add(line);
                    fieldCount += line.fields().size();
                }
            }
            isWholeFile = line == null && prefix.length < scale * SAMPLE_BYTES;
            if (!isWholeFile && !lines.isEmpty()) {
                // The prefix may end within this line.
                lines.removeLast();
            }
        } catch (CsvParseException _) {
            // The separator is wrong, the prefix ends within quotes, or the reader will report the error with its row.
            hasInvalidQuotes = true;
        }
        boolean hasOnlyComments = lines.stream().allMatch(line -> line.isComment() || !line.hasValue());
        valueLines = lines.stream()
                .filter(line ->
                        line.hasValue() && (!line.isComment() || (hasOnlyComments && separator != Separator.SPACE)))
                .toList();
        NavigableMap<Integer, Integer> valueCountsByWidth = new TreeMap<>(Map.of(0, 0));
        for (TextLine line : valueLines) {
            List<String> values =
                    line.listCells().stream().filter(DecimalNumbers::isValue).toList();
            valueCountsByWidth.merge(line.width(), values.size(), Integer::sum);
            // A space cuts numbers out of names such as "PC 1".
            if (separator == Separator.SPACE
                    && lines.size() > 1
                    && line.number() == lines.getFirst().number()) {
                continue;
            }
            valueCharacterCount += values.stream()
                    .filter(value -> DecimalNumbers.isList(value)
                            || !JOINED_NUMBERS.matcher(value).matches())
                    .mapToInt(value -> value.length() + 1)
                    .sum();
        }
        width = Collections.max(valueCountsByWidth.descendingMap().entrySet(), Map.Entry.comparingByValue())
                .getKey();
        maxWidth = valueLines.stream()
                .filter(line -> line.width() == width)
                .mapToInt(line -> line.fields().size())
                .max()
                .orElse(0);
    }

    /** Returns a sample for each possible separator, first the one that makes the most text numbers. It has two rows, if the file does. */
    static List<TextSample> readSamples(InputFile input, ReadOptions options) throws IOException {
        for (int scale = 1; ; scale *= GROWTH_FACTOR) {
            byte[] prefix;
            try (InputStream stream = TextInput.openStream(input)) {
                prefix = stream.readNBytes(scale * SAMPLE_BYTES);
            }
            List<TextSample> samples = new ArrayList<>();
            for (Separator separator : options.separator() == null
                    ? listSeparators(prefix)
                    : List.of(Separator.parseOption(input.getLocation(), options.separator()))) {
                samples.add(new TextSample(prefix, scale, separator, options));
            }
            samples.sort(Comparator.<TextSample>comparingLong(sample -> -sample.valueCharacterCount)
                    .thenComparing(sample ->
                            sample.separator == Separator.COMMA && Boolean.TRUE.equals(options.hasDecimalComma())));
            TextSample best = samples.getFirst();
            if (best.isWholeFile || best.valueLines.size() > 1 || scale == MAX_SCALE) {
                return samples;
            }
        }
    }

    /** Returns the separators in {@code prefix}, and one other, with which each line is a single cell. */
    private static List<Separator> listSeparators(byte[] prefix) {
        String text = new String(prefix, StandardCharsets.ISO_8859_1);
        Predicate<Separator> occurs = separator -> text.indexOf(separator.getCharacter()) >= 0;
        return Stream.concat(
                        Stream.of(Separator.values()).filter(occurs),
                        Stream.of(Separator.values()).filter(occurs.negate()).limit(1))
                .toList();
    }

    Separator getSeparator() {
        return separator;
    }

    List<TextLine> getLines() {
        return lines;
    }

    /** Returns the width of the lines that hold the most numbers. */
    int getWidth() {
        return width;
    }

    /** Returns whether {@code cellCount} cells span the table, whose rows may end with empty cells. */
    boolean isFullWidth(int cellCount) {
        return cellCount >= width && cellCount <= maxWidth;
    }

    /** Returns the index of the first full-width line with a number, or the number of lines. */
    int findFirstNumbers() {
        return valueLines.stream()
                .filter(line -> isFullWidth(line.width()))
                .findFirst()
                .map(lines::indexOf)
                .orElse(lines.size());
    }

    boolean hasValues() {
        return !valueLines.isEmpty();
    }

    boolean hasInvalidQuotes() {
        return hasInvalidQuotes;
    }

    boolean isWholeFile() {
        return isWholeFile;
    }
}
