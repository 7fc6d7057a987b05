package org.gngtree.cluster.candidates;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gngtree.api.Candidate;
import org.gngtree.cluster.runtime.RequestMemory;
import org.jspecify.annotations.Nullable;

/** Counts the votes of one request. Vectors may be added in any order. Thread-safe. */
final class VoteCounter {
    /** The map entry, the group, and the list of its values. */
    private static final long GROUP_BYTES = 160;

    private static final long VALUE_BYTES = 48;

    /** The pair, and its references in the group and in the answer. */
    private static final long MATCH_BYTES = 48;

    private static final Comparator<@Nullable Object> VALUE_ORDER = Comparator.nullsFirst(VoteCounter::compareValues);

    private static final Comparator<Group> GROUP_ORDER = Comparator.<Group>comparingInt(group -> -group.score)
            .thenComparing((first, second) -> Arrays.compare(first.values, second.values, VALUE_ORDER));

    private final Map<List<@Nullable Object>, Group> groups = new HashMap<>();
    private final boolean includesMatches;
    private final RequestMemory memory;

    VoteCounter(boolean includesMatches, RequestMemory memory) {
        this.includesMatches = includesMatches;
        this.memory = memory;
    }

    /**
     * Adds the votes of one vector.
     *
     * @param rowValues for each of the vector's nearest rows {@code ids}, its value in each group column
     */
    synchronized void addVotes(int vectorIndex, long[] ids, @Nullable Object[][] rowValues) {
        for (int rank = 0; rank < ids.length; rank++) {
            Group group = groups.get(Arrays.asList(rowValues[rank]));
            if (group == null) {
                if (Arrays.stream(rowValues[rank]).allMatch(Objects::isNull)) {
                    continue;
                }
                memory.addBytes(estimateBytes(rowValues[rank]));
                group = new Group(rowValues[rank]);
                groups.put(Arrays.asList(group.values), group);
            }
            if (group.lastVectorIndex != vectorIndex) {
                group.lastVectorIndex = vectorIndex;
                group.score++;
            }
            if (includesMatches) {
                memory.addBytes(MATCH_BYTES);
                group.matches.add(new long[] {vectorIndex, ids[rank]});
            }
        }
    }

    /** Returns the first {@code limit} candidates. Unless {@code hasListValues}, there is one group column. */
    synchronized List<Candidate> listCandidates(int limit, boolean hasListValues) {
        List<Candidate> candidates = new ArrayList<>();
        long byteCount = 0;
        for (Group group :
                groups.values().stream().sorted(GROUP_ORDER).limit(limit).toList()) {
            // The sort is stable, so the rows of one vector stay in the order of their distances.
            group.matches.sort(Comparator.comparingLong(match -> match[0]));
            candidates.add(new Candidate(
                    hasListValues ? Arrays.asList(group.values) : Objects.requireNonNull(group.values[0]),
                    group.score,
                    includesMatches ? group.matches.toArray(long[][]::new) : null));
            byteCount += estimateBytes(group.values) + group.matches.size() * MATCH_BYTES;
        }
        groups.clear();
        memory.retainBytes(byteCount, 0);
        return candidates;
    }

    private static long estimateBytes(@Nullable Object[] values) {
        long byteCount = GROUP_BYTES;
        for (Object value : values) {
            byteCount += VALUE_BYTES + (value instanceof String text ? (long) Character.BYTES * text.length() : 0);
        }
        return byteCount;
    }

    /** The order of UTF-8 bytes is that of code points, which {@link String#compareTo} does not follow. */
    private static int compareValues(Object first, Object second) {
        return first instanceof String text
                ? Arrays.compareUnsigned(
                        text.getBytes(StandardCharsets.UTF_8), ((String) second).getBytes(StandardCharsets.UTF_8))
                : Long.compare((Long) first, (Long) second);
    }

    private static final class Group {
        private final @Nullable Object[] values;
        private final List<long[]> matches = new ArrayList<>();
        private int score;
        private int lastVectorIndex = -1;

        Group(@Nullable Object[] values) {
            this.values = values;
        }
    }
}
