package org.gngtree.simulation.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.ImportedFile;
import org.gngtree.api.QueryRequest;

/** The candidates for a request that groups by label, by the definition of the API and without any code of the system. */
final class ReferenceVotes {
    private ReferenceVotes() {}

    /** Returns the candidates, with their matches, among the rows of {@code files}. */
    static List<Candidate> rankLabels(InputHistory input, List<ImportedFile> files, CandidatesRequest request) {
        float[][] vectors = Objects.requireNonNull(request.vectors());
        double maxDistance = Objects.requireNonNullElse(request.maxDistance(), Double.POSITIVE_INFINITY);
        long[] rowIds = input.listIds(files, request.filter());
        SortedMap<String, List<long[]>> matchesByLabel = new TreeMap<>((first, second) ->
                Arrays.compare(first.codePoints().toArray(), second.codePoints().toArray()));
        for (int index = 0; index < vectors.length; index++) {
            QueryRequest query = QueryRequest.createKnn(vectors[index], Objects.requireNonNull(request.k()));
            long[] ids = ReferenceScan.scanRows(input.getValues(), vectors[index].length, rowIds, query).stream()
                    .filter(hit -> hit.squaredDistance() <= maxDistance * maxDistance)
                    .mapToLong(ReferenceScan.Hit::id)
                    .toArray();
            List<String> labels = Objects.requireNonNullElse(input.listLabels(files, ids), List.of());
            for (int rank = 0; rank < labels.size(); rank++) {
                matchesByLabel
                        .computeIfAbsent(labels.get(rank), _ -> new ArrayList<>())
                        .add(new long[] {index, ids[rank]});
            }
        }
        matchesByLabel.remove("");
        return matchesByLabel.entrySet().stream()
                .map(ReferenceVotes::createCandidate)
                .sorted(Comparator.comparingInt(Candidate::score).reversed())
                .limit(Objects.requireNonNull(request.limit()))
                .toList();
    }

    private static Candidate createCandidate(Map.Entry<String, List<long[]>> group) {
        long score = group.getValue().stream().map(match -> match[0]).distinct().count();
        return new Candidate(group.getKey(), (int) score, group.getValue().toArray(long[][]::new));
    }
}
