package org.gngtree.cluster.column;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list that concatenates its strings in pages. A string then takes 4 bytes beyond its characters, instead
 * of about 50. It accepts null elements. Not thread-safe.
 */
public final class PackedStringList extends AbstractList<String> implements RandomAccess {
    private static final int PAGE_STRING_COUNT = 256;

    private final List<String> fullPages = new ArrayList<>();
    private final List<int[]> pageOffsets = new ArrayList<>();
    private final BitSet nullIndexes = new BitSet();
    private StringBuilder lastPage = new StringBuilder();
    private int size;

    /** Returns an upper bound of the heap that strings with {@code charCount} characters in all take in full pages. */
    static long estimateBytes(long stringCount, long charCount) {
        return stringCount * (Integer.BYTES + 1) + charCount * Character.BYTES;
    }

    @Override
    public boolean add(@Nullable String string) {
        if (size % PAGE_STRING_COUNT == 0) {
            pageOffsets.add(new int[PAGE_STRING_COUNT + 1]);
        }
        if (string == null) {
            nullIndexes.set(size);
        } else {
            lastPage.append(string);
        }
        pageOffsets.getLast()[size % PAGE_STRING_COUNT + 1] = lastPage.length();
        if (++size % PAGE_STRING_COUNT == 0) {
            fullPages.add(lastPage.toString());
            lastPage = new StringBuilder();
        }
        return true;
    }

    @Override
    public @Nullable String get(int index) {
        if (nullIndexes.get(Objects.checkIndex(index, size))) {
            return null;
        }
        int pageIndex = index / PAGE_STRING_COUNT;
        int start = pageOffsets.get(pageIndex)[index % PAGE_STRING_COUNT];
        int end = pageOffsets.get(pageIndex)[index % PAGE_STRING_COUNT + 1];
        return pageIndex < fullPages.size()
                ? fullPages.get(pageIndex).substring(start, end)
                : lastPage.substring(start, end);
    }

    @Override
    public int size() {
        return size;
    }
}
