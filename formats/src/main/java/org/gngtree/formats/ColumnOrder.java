package org.gngtree.formats;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** How the vector columns of a file relate to the names of the axes that earlier files have set. */
public enum ColumnOrder {
    /** The names are equal, or have nothing in common, so that only the positions can relate the columns. */
    POSITIONAL,
    PERMUTED,
    /**
     * Some names are common and others are not, a repeated name makes the permutation ambiguous, or a name resembles that
     * of another axis, as {@code height_mm} does {@code height}.
     */
    OVERLAPPING;

    private static final Pattern WORD = Pattern.compile("\\p{L}[\\p{L}\\p{N}]*");

    public static ColumnOrder compareNames(List<String> names, List<String> axisNames) {
        List<String> keys = createKeys(names);
        List<String> axisKeys = createKeys(axisNames);
        Set<String> keySet = Set.copyOf(keys);
        if (names.equals(axisNames)) {
            return POSITIONAL;
        }
        if (Collections.disjoint(keySet, axisKeys)) {
            return hasDisplacedWord(keys, axisKeys) ? OVERLAPPING : POSITIONAL;
        }
        // Names such as Co and CO differ only in letter case, so the exact spelling is compared first.
        if (isPermutation(names, axisNames)) {
            return PERMUTED;
        }
        if (keys.equals(axisKeys)) {
            return POSITIONAL;
        }
        return isPermutation(keys, axisKeys) ? PERMUTED : OVERLAPPING;
    }

    /** Returns whether {@code names} are 0, 1, 2 and so on, which pandas gives to unnamed columns, in another order. */
    static boolean isPermutedNumbering(List<String> names) {
        return compareNames(
                        names,
                        IntStream.range(0, names.size())
                                .mapToObj(String::valueOf)
                                .toList())
                == PERMUTED;
    }

    /** Returns whether a word identifies one column in both lists, but at different indexes. */
    private static boolean hasDisplacedWord(List<String> keys, List<String> axisKeys) {
        Map<String, Integer> axisIndexes = indexUniqueWords(axisKeys);
        return indexUniqueWords(keys).entrySet().stream()
                .anyMatch(entry -> !axisIndexes
                        .getOrDefault(entry.getKey(), entry.getValue())
                        .equals(entry.getValue()));
    }

    private static Map<String, Integer> indexUniqueWords(List<String> keys) {
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            Set<String> words = new TreeSet<>(WORD.matcher(keys.get(index))
                    .results()
                    .map(MatchResult::group)
                    .toList());
            // In sepal.length, only the combination of the words identifies the column.
            if (words.size() > 1) {
                words.add(String.join(" ", words));
            }
            for (String word : words) {
                indexes.merge(word, index, (_, _) -> -1);
            }
        }
        indexes.values().removeIf(index -> index < 0);
        return indexes;
    }

    private static boolean isPermutation(List<String> first, List<String> second) {
        Set<String> names = Set.copyOf(first);
        return names.size() == first.size() && first.size() == second.size() && names.equals(Set.copyOf(second));
    }

    private static List<String> createKeys(List<String> names) {
        return names.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
    }
}
