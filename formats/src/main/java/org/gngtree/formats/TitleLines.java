package org.gngtree.formats;

import java.util.List;
import java.util.regex.Pattern;

/** Recognizes titles and metadata that have one field per column. See journal/K218-valid-files-with-twins.md. */
final class TitleLines {
    /** A column of such a name can hold integer codes, but no measurement. */
    private static final Pattern METADATA_KEY =
            Pattern.compile("(?i)(operator|analyst|author|instrument|laboratory|project|report|site|title):?"
                    + "|(comment|date|location|sample|user):");

    private TitleLines() {}

    /** Recognizes {@code Operator,Smith} and {@code # site,Oslo,spring} above the names at {@code headerIndex}. */
    static boolean hasMetadataKey(CsvSample sample, int index, int headerIndex) {
        if (index >= headerIndex || !startsWithMetadataKey(sample, index)) {
            return false;
        }
        int keyColumn = findKeyColumn(sample, index);
        List<String> names =
                sample.getNames(headerIndex).stream().skip(keyColumn).toList();
        // Words with the key's letter case can be further metadata, such as Material,Glass.
        boolean areWords =
                Character.isUpperCase(sample.getNames(index).get(keyColumn).charAt(0))
                        && !CsvHeader.hasUnit(names)
                        && names.stream().allMatch(name -> name.matches("\\p{Ll}{3}.*"));
        return sample.isKeyValuePair(index)
                || (areWords && hasKeyAboveFractions(sample, index))
                || CsvHeader.areSystematicNames(names)
                || names.stream().allMatch(name -> name.matches("\\p{Lu}\\p{Ll}?"));
    }

    /** Returns whether record {@code index} starts with a known key, and so cannot name the fractions in that column. */
    static boolean hasKeyAboveFractions(CsvSample sample, int index) {
        return startsWithMetadataKey(sample, index)
                && sample.listColumn(findKeyColumn(sample, index)).stream().anyMatch(DecimalNumbers::isFraction);
    }

    private static boolean startsWithMetadataKey(CsvSample sample, int index) {
        List<String> fields = sample.getNames(index);
        int keyColumn = findKeyColumn(sample, index);
        int fieldCount = fields.size() - keyColumn;
        return (fieldCount == 2 || (fieldCount > 2 && sample.isComment(index)))
                && METADATA_KEY.matcher(fields.get(keyColumn)).matches()
                && fields.get(keyColumn + 1).matches("\\p{Lu}.*");
    }

    private static int findKeyColumn(CsvSample sample, int index) {
        return (int) sample.getNames(index).stream().takeWhile(String::isEmpty).count();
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
}
