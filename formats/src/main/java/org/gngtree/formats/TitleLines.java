package org.gngtree.formats;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Recognizes titles and metadata that have one field per column. See journal/K218-valid-files-with-twins.md. */
final class TitleLines {
    /** A column of such a name can hold integer codes, but no measurement. */
    private static final Pattern METADATA_KEY =
            Pattern.compile("(?i)(operator|analyst|author|instrument|laboratory|project|report|site|title):?"
                    + "|(comment|date|location|sample|user):");

    private static final Pattern TITLE_WORD = Pattern.compile("(?i)\\b(results|report|measurements|spectra)\\b");
    private static final Pattern UPPER_CASE = Pattern.compile("\\p{Lu}+");
    private static final Pattern LOWER_CASE = Pattern.compile("[\\p{L}&&\\P{Lu}]+");
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final int MIN_LABEL_COUNT = 3;

    private TitleLines() {}

    /** Recognizes {@code Operator,Smith} and {@code # site,Oslo,spring} above the names at {@code headerIndex}. */
    static boolean hasMetadataKey(CsvSample sample, int index, int headerIndex) {
        List<String> fields = sample.getNames(index);
        int keyColumn = (int) fields.stream().takeWhile(String::isEmpty).count();
        int fieldCount = fields.size() - keyColumn;
        if (index >= headerIndex
                || !(fieldCount == 2 || (fieldCount > 2 && sample.isComment(index)))
                || !METADATA_KEY.matcher(fields.get(keyColumn)).matches()
                || !fields.get(keyColumn + 1).matches("\\p{Lu}.*")) {
            return false;
        }
        List<String> names =
                sample.getNames(headerIndex).stream().skip(keyColumn).toList();
        boolean areWords = !CsvHeader.hasUnit(names) && names.stream().allMatch(name -> name.matches(".*\\p{Ll}{3}.*"));
        return (areWords && sample.listColumn(keyColumn).stream().anyMatch(DecimalNumbers::isFraction))
                || CsvHeader.areSystematicNames(names)
                || names.stream().allMatch(name -> name.matches("\\p{Lu}\\p{Ll}?"));
    }

    /** Recognizes {@code Site:,Oslo}, if the rows are the same whether it is a header or not. */
    static boolean isMetadataAboveRows(CsvSample sample, int index) {
        List<String> fields = sample.getNames(index);
        if (!sample.isKeyValuePair(index)
                || !METADATA_KEY.matcher(fields.get(fields.size() - 2)).matches()) {
            return false;
        }
        List<String> firstRow = sample.records().get(sample.findFirstValues());
        return fields.size() == firstRow.size()
                && firstRow.stream().limit(fields.size() - 2L).allMatch(String::isEmpty);
    }

    /**
     * A title that a spreadsheet has padded has the form of a labelled row without values. It is a title if all labels share a
     * pattern that it lacks, and a blank row or its wording confirms that.
     */
    static boolean isPaddedTitle(CsvSample sample, int index) {
        List<String> fields = sample.records().get(index);
        int rowIndex = sample.findFirstValues();
        if (index >= rowIndex
                || fields.stream().filter(field -> !field.isEmpty()).count() > 1) {
            return false;
        }
        List<String> labels = sample.listColumn(fields.size() - 1);
        Set<String> patterns = labels.stream().map(TitleLines::maskCharacters).collect(Collectors.toSet());
        if (labels.size() < 2
                || patterns.size() > 1
                || patterns.contains("")
                || patterns.contains(maskCharacters(fields.getLast()))) {
            return false;
        }
        return (sample.hasBlankLineBetween(index, rowIndex) && !sample.hasBlankLineBetween(rowIndex, rowIndex + 1))
                || (labels.size() >= MIN_LABEL_COUNT
                        && TITLE_WORD.matcher(fields.getLast()).find());
    }

    /** Replaces each run of capitals, other letters or digits by one character: {@code Glass-12} becomes {@code Aa-0}. */
    private static String maskCharacters(String text) {
        String masked =
                LOWER_CASE.matcher(UPPER_CASE.matcher(text).replaceAll("A")).replaceAll("a");
        return DIGITS.matcher(masked).replaceAll("0");
    }
}
