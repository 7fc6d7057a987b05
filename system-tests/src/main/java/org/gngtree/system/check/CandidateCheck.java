package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gngtree.api.Candidate;
import org.gngtree.api.CandidateList;
import org.gngtree.api.CandidatesRequest;
import org.gngtree.api.QueryRequest;
import org.gngtree.system.history.Operation;

/** Compares a candidate list, which groups by one column and includes the matches, with the votes of the reference scans. */
final class CandidateCheck {
    private CandidateCheck() {}

    /** {@code scanner} returns the finished scan of {@code rows} for each query of {@code operation}. */
    static void compareCandidates(
            Operation operation, DatasetRows rows, Function<QueryRequest, ReferenceScan> scanner, Report report) {
        List<QueryRequest> queries = operation.parseQueries();
        CandidatesRequest request = operation.parseBody(CandidatesRequest.class);
        String column = Objects.requireNonNull(request.groupBy()).columns().getFirst();
        // The labels of the workload differ only in ASCII characters, and its keys have equally many digits, so the
        // order of their
        // strings is that of the values.
        Map<Object, List<long[]>> matchesByValue = new TreeMap<>(Comparator.comparing(Object::toString));
        for (int index = 0; index < queries.size(); index++) {
            for (long id : scanner.apply(queries.get(index)).listIds()) {
                long[] match = {index, id};
                rows.findValue(column, id)
                        .ifPresent(value -> matchesByValue
                                .computeIfAbsent(value, _ -> new ArrayList<>())
                                .add(match));
            }
        }
        List<Candidate> expected = matchesByValue.entrySet().stream()
                .map(group -> new Candidate(
                        group.getKey(),
                        group.getValue().stream()
                                .collect(Collectors.groupingBy(match -> match[0]))
                                .size(),
                        group.getValue().toArray(long[][]::new)))
                .sorted(Comparator.comparingInt(candidate -> -candidate.score()))
                .limit(Objects.requireNonNull(request.limit()))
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
