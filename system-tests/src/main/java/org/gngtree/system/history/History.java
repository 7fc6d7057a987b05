package org.gngtree.system.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Everything that the clients of one run sent and received, in order of invocation. */
public record History(HistoryHeader header, List<Operation> operations) {
    public History {
        operations = operations.stream()
                .sorted(Comparator.comparingLong(Operation::invokedMicros))
                .toList();
    }

    public static History read(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            String firstLine = Objects.requireNonNullElse(reader.readLine(), "");
            if (!firstLine.contains(HistoryHeader.FORMAT)) {
                throw new IOException(file + " is not a history: it lacks the " + HistoryHeader.FORMAT + " header");
            }
            HistoryHeader header = Operation.MAPPER.readValue(firstLine, HistoryHeader.class);
            if (header.formatVersion() != HistoryHeader.FORMAT_VERSION) {
                throw new IOException("%s has format_version %d, expected %d"
                        .formatted(file, header.formatVersion(), HistoryHeader.FORMAT_VERSION));
            }
            return new History(
                    header,
                    reader.lines()
                            .map(line -> Operation.MAPPER.readValue(line, Operation.class))
                            .toList());
        }
    }

    public List<Operation> findOperations(OperationType... types) {
        Set<OperationType> typeSet = Set.of(types);
        return operations.stream()
                .filter(operation -> typeSet.contains(operation.request().type()))
                .toList();
    }

    /** Returns the calls of the given types in order of their first attempt. */
    public List<Call> findCalls(OperationType... types) {
        return findOperations(types).stream()
                .collect(Collectors.groupingBy(Operation::callId, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Call::new)
                .toList();
    }

    /** Returns the auditor's last successful operation of {@code type}. */
    public Optional<Operation> findAudit(OperationType type) {
        return findLastSuccess(Operation.AUDITOR, type);
    }

    /** Returns the read of {@code type} that preceded the rebuild, if the dataset existed before the history. */
    public Optional<Operation> findInspection(OperationType type) {
        return header.existingRows() == null ? Optional.empty() : findLastSuccess(Operation.INSPECTOR, type);
    }

    private Optional<Operation> findLastSuccess(String client, OperationType type) {
        return findOperations(type).reversed().stream()
                .filter(operation -> operation.client().equals(client) && operation.hasSucceeded())
                .findFirst();
    }
}
