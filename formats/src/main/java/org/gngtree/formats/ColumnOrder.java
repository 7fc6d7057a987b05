package org.gngtree.formats;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** How the vector columns of a file relate to the names of the axes that earlier files have set. */
public enum ColumnOrder {
    /** The names are equal, or have nothing in common, so that only the positions can relate the columns. */
    POSITIONAL,
    PERMUTED,
    /** Some names are common and others are not, or a repeated name makes the permutation ambiguous. */
    OVERLAPPING;

    public static ColumnOrder compareNames(List<String> names, List<String> axisNames) {
        List<String> keys = createKeys(names);
        List<String> axisKeys = createKeys(axisNames);
        Set<String> keySet = Set.copyOf(keys);
        if (names.equals(axisNames) || Collections.disjoint(keySet, axisKeys)) {
            return POSITIONAL;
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

    private static boolean isPermutation(List<String> first, List<String> second) {
        Set<String> names = Set.copyOf(first);
        return names.size() == first.size() && first.size() == second.size() && names.equals(Set.copyOf(second));
    }

    private static List<String> createKeys(List<String> names) {
        return names.stream().map(name -> name.strip().toLowerCase(Locale.ROOT)).toList();
    }
}
