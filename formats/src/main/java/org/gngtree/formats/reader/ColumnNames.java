package org.gngtree.formats.reader;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Matches column names, ignoring letter case and surrounding spaces. */
public final class ColumnNames {
    public static final String ADVICE = "select columns with --vector-column, --label-column or --ignore-column";
    public static final int MAX_LISTED_NAME_COUNT = 12;

    private ColumnNames() {}

    /** Returns the index of {@code name}, preferring the exact spelling, or -1. */
    public static int indexOfName(List<String> names, String name) {
        int index = names.indexOf(name);
        for (int other = 0; index < 0 && other < names.size(); other++) {
            index = areEqual(names.get(other), name) ? other : -1;
        }
        return index;
    }

    public static boolean containsName(List<String> names, String name) {
        return indexOfName(names, name) >= 0;
    }

    public static boolean containsNames(List<String> names, List<String> requiredNames) {
        return requiredNames.stream().allMatch(name -> containsName(names, name));
    }

    /** Returns the index of {@code name}, and refuses a file that lacks or repeats it. */
    public static int findColumn(String location, List<String> names, String name) throws InvalidVectorFileException {
        int index = indexOfName(names, name);
        if (index < 0) {
            throw new InvalidVectorFileException(location, describeMissingName(names, name));
        }
        if (indexOfName(names.reversed(), name) != names.size() - 1 - index) {
            throw new InvalidVectorFileException(location, "has several columns named '" + name + "'");
        }
        return index;
    }

    /** Applies {@code columnMap} to the {@code names} of a file. A column whose name another one takes gets a suffix. */
    public static List<String> renameColumns(List<String> names, Map<String, String> columnMap) {
        Map<Integer, String> newNames = new TreeMap<>();
        new TreeMap<>(columnMap).forEach((newName, name) -> newNames.put(indexOfName(names, name), newName));
        newNames.remove(-1);
        List<String> takenNames = List.copyOf(newNames.values());
        return newNames.isEmpty()
                ? names
                : names.stream()
                        .map(name -> newNames.getOrDefault(
                                names.indexOf(name), containsName(takenNames, name) ? name + " (replaced)" : name))
                        .toList();
    }

    public static String formatNames(Collection<String> names) {
        return names.stream()
                        .filter(name -> !name.isEmpty())
                        .limit(MAX_LISTED_NAME_COUNT)
                        .map(DecimalNumbers::abbreviateText)
                        .collect(Collectors.joining(", "))
                + (names.size() > MAX_LISTED_NAME_COUNT ? ", ..." : "");
    }

    static String describeMissingName(List<String> names, String name) {
        return "has no column '" + name + "'; its columns are " + formatNames(names);
    }

    public static boolean areEqual(String first, String second) {
        return stripName(first).equalsIgnoreCase(stripName(second));
    }

    /** A header line loses its leading {@code #}, so {@code # of items} must match in any position. */
    private static String stripName(String name) {
        String stripped = name.strip();
        return stripped.length() > 1 && stripped.charAt(0) == '#'
                ? stripped.substring(1).strip()
                : stripped;
    }
}
