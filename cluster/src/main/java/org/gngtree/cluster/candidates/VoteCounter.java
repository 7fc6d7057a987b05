package org.gngtree.cluster.candidates;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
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

    private final Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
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
            if (Arrays.stream(rowValues[rank]).allMatch(Objects::isNull)) {
                continue;
            }
            Group group = getGroup(rowValues[rank]);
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

    /** Adds the result of another counter's {@link #listGroups}, whose vectors begin at {@code firstVectorIndex} and occur nowhere else. */
    synchronized void addGroups(int firstVectorIndex, List<Candidate> counted) {
        for (Candidate candidate : counted) {
            @Nullable Object[] values = ((List<?>) candidate.value()).toArray();
            // A message decodes a small integer as an Integer.
            Arrays.setAll(
                    values, column -> values[column] instanceof Integer number ? Long.valueOf(number) : values[column]);
            Group group = getGroup(values);
            group.score += candidate.score();
            for (long[] match : Objects.requireNonNullElse(candidate.matches(), new long[0][])) {
                memory.addBytes(MATCH_BYTES);
                group.matches.add(new long[] {firstVectorIndex + match[0], match[1]});
            }
        }
    }

    /** Returns all groups in the order of their first votes, with lists as their values. */
    synchronized List<Candidate> listGroups() {
        return groups.values().stream()
                .map(group -> createCandidate(group, true))
                .toList();
    }

    /** Returns the first {@code limit} candidates, and releases the rest. Unless {@code hasListValues}, there is one group column. */
    synchronized List<Candidate> listCandidates(int limit, boolean hasListValues) {
        PriorityQueue<Group> best = new PriorityQueue<>(GROUP_ORDER.reversed());
        for (Group group : groups.values()) {
            if (best.size() < limit) {
                best.add(group);
            } else if (GROUP_ORDER.compare(group, best.element()) < 0) {
                best.remove();
                best.add(group);
            }
        }
        groups.clear();
        memory.retainBytes(
                best.stream()
                        .mapToLong(group -> estimateBytes(group.values) + group.matches.size() * MATCH_BYTES)
                        .sum(),
                0);
        return best.stream()
                .sorted(GROUP_ORDER)
                .map(group -> createCandidate(group, hasListValues))
                .toList();
    }

    private Group getGroup(@Nullable Object[] values) {
        return groups.computeIfAbsent(Arrays.asList(values), _ -> {
            memory.addBytes(estimateBytes(values));
            return new Group(values);
        });
    }

    private Candidate createCandidate(Group group, boolean hasListValues) {
        // The sort is stable, so the rows of one vector stay in the order of their distances.
        group.matches.sort(Comparator.comparingLong(match -> match[0]));
        return new Candidate(
                hasListValues ? Arrays.asList(group.values) : Objects.requireNonNull(group.values[0]),
                group.score,
                includesMatches ? group.matches.toArray(long[][]::new) : null);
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
