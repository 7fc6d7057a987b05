package org.gngtree.formats;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
    private static final Pattern CAMEL_CASE_BOUNDARY =
            Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=^\\p{Lu})(?=\\p{Lu}\\p{Ll})");
    private static final Pattern WORD_SEPARATOR = Pattern.compile("(?<=\\p{L})[^\\p{L}\\p{N}]+(?=\\p{L})");
    private static final Pattern NUMBER_SEPARATOR = Pattern.compile("(?<=\\p{L})[^\\p{L}\\p{N}]+(?=\\p{N})");

    private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)?");
    private static final Pattern SIGNED_NUMBER = Pattern.compile("-?" + NUMBER.pattern());
    private static final Pattern LEADING_NUMBER = Pattern.compile("^(\\d+)[ _]?(\\p{L}+)");

    public static ColumnOrder compareNames(List<String> names, List<String> axisNames) {
        List<String> keys = createKeys(names);
        List<String> axisKeys = createKeys(axisNames);
        Set<String> keySet = Set.copyOf(keys);
        if (names.equals(axisNames)) {
            return POSITIONAL;
        }
        if (Collections.disjoint(keySet, axisKeys)) {
            return hasDisplacedName(names, axisNames) || hasPermutedNumbers(names, axisNames)
                    ? OVERLAPPING
                    : POSITIONAL;
        }
        // Names such as Co and CO differ only in letter case, so the exact spelling is compared first.
        if (isPermutation(names, axisNames)) {
            return PERMUTED;
        }
        if (keys.equals(axisKeys) || extendsFirstLevel(keys, axisKeys)) {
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

    /** Returns whether {@code axisKeys} have repetitions and are the first header level of {@code keys}, as 0.3.0 recorded it. */
    private static boolean extendsFirstLevel(List<String> keys, List<String> axisKeys) {
        return keys.size() == axisKeys.size()
                && Set.copyOf(axisKeys).size() < axisKeys.size()
                && IntStream.range(0, keys.size())
                        .allMatch(index -> (keys.get(index) + ".").startsWith(axisKeys.get(index) + "."));
    }

    /** Compares the words as written, with camel case split, concatenated, and joined to their numbers; each also without the words of only one list, such as units. */
    private static boolean hasDisplacedName(List<String> names, List<String> axisNames) {
        List<UnaryOperator<String>> normalizers = List.of(
                UnaryOperator.identity(),
                name -> CAMEL_CASE_BOUNDARY.matcher(name).replaceAll(" "),
                name -> WORD_SEPARATOR.matcher(name).replaceAll(""),
                name -> NUMBER_SEPARATOR
                        .matcher(LEADING_NUMBER.matcher(name).replaceFirst("$2$1"))
                        .replaceAll(""));
        return normalizers.stream().anyMatch(normalizer -> {
            List<Set<String>> words =
                    names.stream().map(normalizer).map(ColumnOrder::splitWords).toList();
            List<Set<String>> axisWords = axisNames.stream()
                    .map(normalizer)
                    .map(ColumnOrder::splitWords)
                    .toList();
            return hasDisplacedWord(words, axisWords)
                    || hasDisplacedWord(retainCommonWords(words, axisWords), retainCommonWords(axisWords, words));
        });
    }

    /** Compares numbers by value, so {@code X400} matches {@code 400.0}. All must match, since {@code V1,V2} can stand for {@code 0,1}. */
    private static boolean hasPermutedNumbers(List<String> names, List<String> axisNames) {
        // A dash can be a sign or a hyphen, and a later number can belong to a unit, as in "400 cm-1".
        return hasPermutedNumbers(names, axisNames, NUMBER, Integer.MAX_VALUE)
                || hasPermutedNumbers(names, axisNames, SIGNED_NUMBER, 1);
    }

    private static boolean hasPermutedNumbers(
            List<String> names, List<String> axisNames, Pattern pattern, int maxMatchCount) {
        List<String> numbers = listNumbers(names, pattern, maxMatchCount);
        List<String> axisNumbers = listNumbers(axisNames, pattern, maxMatchCount);
        return !numbers.equals(axisNumbers) && isPermutation(numbers, axisNumbers);
    }

    /** Returns a canonical text of the numbers in each of the {@code names} that has any. Adding 0.0 normalizes -0.0. */
    private static List<String> listNumbers(List<String> names, Pattern pattern, int maxMatchCount) {
        return names.stream()
                .map(name -> pattern.matcher(name)
                        .results()
                        .limit(maxMatchCount)
                        .map(match ->
                                Double.toString(Double.parseDouble(match.group().replace(',', '.')) + 0.0))
                        .collect(Collectors.joining(" ")))
                .filter(numbers -> !numbers.isEmpty())
                .toList();
    }

    private static Set<String> splitWords(String name) {
        return WORD.matcher(name.toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }

    private static List<Set<String>> retainCommonWords(List<Set<String>> wordSets, List<Set<String>> otherWordSets) {
        Set<String> otherWords = otherWordSets.stream().flatMap(Set::stream).collect(Collectors.toSet());
        return wordSets.stream()
                .map(words -> words.stream().filter(otherWords::contains).collect(Collectors.toSet()))
                .toList();
    }

    /** Returns whether a word identifies one column in both lists, but at different indexes. */
    private static boolean hasDisplacedWord(List<Set<String>> wordSets, List<Set<String>> axisWordSets) {
        Map<String, Integer> axisIndexes = indexUniqueWords(axisWordSets);
        return indexUniqueWords(wordSets).entrySet().stream()
                .anyMatch(entry -> !axisIndexes
                        .getOrDefault(entry.getKey(), entry.getValue())
                        .equals(entry.getValue()));
    }

    private static Map<String, Integer> indexUniqueWords(List<Set<String>> wordSets) {
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < wordSets.size(); index++) {
            Set<String> words = new TreeSet<>(wordSets.get(index));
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

    static List<String> createKeys(List<String> names) {
        return names.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
    }
}
