package org.gngtree.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.GroupBy;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;
import org.jspecify.annotations.Nullable;

/** The candidates for a request, by the definition of the API and without any code of the system. */
final class ReferenceVotes {
    private ReferenceVotes() {}

    /** Returns the candidates, with their matches, among the rows of {@code files}. */
    static List<Candidate> rankGroups(InputHistory input, List<ImportedFile> files, CandidatesRequest request) {
        float[][] vectors = Objects.requireNonNull(request.vectors());
        double maxDistance = Objects.requireNonNullElse(request.maxDistance(), Double.POSITIVE_INFINITY);
        long[] rowIds = input.listIds(files, request.filter());
        GroupBy groupBy = Objects.requireNonNull(request.groupBy());
        SortedMap<List<@Nullable Object>, List<long[]>> matchesByGroup =
                new TreeMap<>((first, second) -> Arrays.compare(
                        first.toArray(), second.toArray(), Comparator.nullsFirst(ReferenceVotes::compareValues)));
        for (int index = 0; index < vectors.length; index++) {
            QueryRequest query = QueryRequest.createKnn(vectors[index], Objects.requireNonNull(request.k()));
            long[] ids = ReferenceScan.scanRows(input.getValues(), vectors[index].length, rowIds, query).stream()
                    .filter(hit -> hit.squaredDistance() <= maxDistance * maxDistance)
                    .mapToLong(ReferenceScan.Hit::id)
                    .toArray();
            for (long id : ids) {
                List<@Nullable Object> values = new ArrayList<>();
                for (String column : groupBy.columns()) {
                    Object value = input.getAttributes().findValue(column, id);
                    values.add("".equals(value) ? null : value);
                }
                if (values.stream().anyMatch(Objects::nonNull)) {
                    matchesByGroup
                            .computeIfAbsent(values, _ -> new ArrayList<>())
                            .add(new long[] {index, id});
                }
            }
        }
        return matchesByGroup.entrySet().stream()
                .map(group -> createCandidate(
                        groupBy.isList()
                                ? group.getKey()
                                : Objects.requireNonNull(group.getKey().getFirst()),
                        group.getValue()))
                .sorted(Comparator.comparingInt(Candidate::score).reversed())
                .limit(Objects.requireNonNull(request.limit()))
                .toList();
    }

    private static int compareValues(Object first, Object second) {
        return first instanceof String text
                ? Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) second).codePoints().toArray())
                : Long.compare((Long) first, (Long) second);
    }

    private static Candidate createCandidate(Object value, List<long[]> matches) {
        long score = matches.stream().map(match -> match[0]).distinct().count();
        return new Candidate(value, (int) score, matches.toArray(long[][]::new));
    }
}
