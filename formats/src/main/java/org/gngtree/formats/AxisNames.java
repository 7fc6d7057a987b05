package org.gngtree.formats;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;

/**
 * The texts that give the order of the axes of a dataset or a local index. See journal/K97-units-replace-header.md.
 *
 * @param aliases the other column names of later files, and the words of each line of the first file that can be its header
 */
public record AxisNames(List<String> columnNames, List<List<String>> aliases) {
    public static AxisNames collectNames(VectorFiles files) {
        List<String> columnNames = files.getColumnNames();
        Stream<List<String>> laterNames = files.getFiles().stream()
                .map(VectorFile::columnNames)
                .filter(names -> names.size() > 1 && !names.equals(columnNames));
        List<List<String>> titles =
                TitleOrderCheck.listTitleWords(files.getFiles().getFirst());
        return new AxisNames(
                columnNames,
                Stream.concat(laterNames, titles.stream()).distinct().toList());
    }

    /**
     * Refuses {@code files} whose names or titles permute an alias, unless an option lists their columns. An alias never
     * reorders columns, since it can be a title, or belong to a file that was stored in the wrong order.
     */
    public void checkAliases(List<VectorFile> files) throws InvalidVectorFileException {
        // ColumnSelection and TitleOrderCheck compare a file with the column names, which no alias overrides.
        List<List<String>> aliasKeys = aliases.stream()
                .map(ColumnOrder::createKeys)
                .filter(alias -> streamNotations(columnNames).noneMatch(names -> haveSameWords(names, alias)))
                .toList();
        for (VectorFile file : files) {
            if (!aliasKeys.isEmpty() && file.options().vectorColumns().isEmpty()) {
                checkFile(file, aliasKeys);
            }
        }
    }

    private static void checkFile(VectorFile file, List<List<String>> aliasKeys) throws InvalidVectorFileException {
        Stream<List<String>> titles = TitleOrderCheck.listTitleWords(file).stream()
                .filter(title -> streamNotations(file.columnNames()).noneMatch(names -> haveSameWords(names, title)));
        for (List<String> words :
                Stream.concat(streamNotations(file.columnNames()), titles).toList()) {
            if (!aliasKeys.contains(words) && aliasKeys.stream().anyMatch(alias -> haveSameWords(alias, words))) {
                throw new InvalidVectorFileException(
                        file.input().getLocation(),
                        "has the words " + DecimalNumbers.quoteText(String.join(" ", words))
                                + " above its rows, and an imported file has them in another order; list the columns in"
                                + " the dataset's order with --vector-column, by number if they have no names");
            }
        }
    }

    private static Stream<List<String>> streamNotations(List<String> names) {
        return Stream.of(ColumnOrder.createKeys(names), TitleOrderCheck.splitWords(String.join(",", names)));
    }

    private static boolean haveSameWords(List<String> first, List<String> second) {
        return first.size() == second.size()
                && first.stream()
                        .sorted()
                        .toList()
                        .equals(second.stream().sorted().toList());
    }
}
