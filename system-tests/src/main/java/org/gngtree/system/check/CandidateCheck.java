package org.gngtree.system.check;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.Operation;

/** Compares a candidate list, which groups by label and includes the matches, with the votes of the reference scans. */
final class CandidateCheck {
    private CandidateCheck() {}

    /** {@code scanner} returns the finished scan of {@code rows} for each query of {@code operation}. */
    static void compareCandidates(
            Operation operation, DatasetRows rows, Function<QueryRequest, ReferenceScan> scanner, Report report) {
        List<QueryRequest> queries = operation.parseQueries();
        // The labels of the workload differ only in ASCII characters, so their natural order is that of code points.
        Map<String, List<long[]>> matchesByLabel = IntStream.range(0, queries.size())
                .boxed()
                .flatMap(index ->
                        scanner.apply(queries.get(index)).listIds().stream().map(id -> new long[] {index, id}))
                .collect(Collectors.groupingBy(match -> rows.getLabel(match[1]), TreeMap::new, Collectors.toList()));
        matchesByLabel.remove("");
        List<Candidate> expected = matchesByLabel.entrySet().stream()
                .map(group -> new Candidate(
                        group.getKey(),
                        group.getValue().stream()
                                .collect(Collectors.groupingBy(match -> match[0]))
                                .size(),
                        group.getValue().toArray(long[][]::new)))
                .sorted(Comparator.comparingInt(candidate -> -candidate.score()))
                .limit(Objects.requireNonNull(
                        operation.parseBody(CandidatesRequest.class).limit()))
                .toList();
        if (!expected.isEmpty()) {
            report.countCase(Property.EXACT_CANDIDATES);
        }
        String expectedJson = Operation.MAPPER.writeValueAsString(expected);
        String actualJson = Operation.MAPPER.writeValueAsString(
                operation.parseReply(CandidateList.class).candidates());
        if (!expectedJson.equals(actualJson)) {
            report.addViolation(
                    Property.EXACT_CANDIDATES,
                    "the candidates are %.300s, expected %.300s %s"
                            .formatted(actualJson, expectedJson, operation.describeExchange()));
        }
    }
}
