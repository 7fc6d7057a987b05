package org.gngtree.system.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The cases that were checked and the violations that were found, by property. Thread-safe. */
public final class Report {
    private static final int PRINTED_VIOLATION_COUNT = 5;

    private final Map<Property, Long> caseCounts = new EnumMap<>(Property.class);
    private final Map<Property, List<String>> violations = new EnumMap<>(Property.class);
    private final Set<Property> skippedProperties = new HashSet<>();
    private final Set<Property> singleCaseProperties = new HashSet<>();
    private final List<String> notes = new ArrayList<>();

    synchronized void countCase(Property property) {
        caseCounts.merge(property, 1L, Long::sum);
    }

    synchronized void addViolation(Property property, String message) {
        violations.computeIfAbsent(property, _ -> new ArrayList<>()).add(message);
    }

    /** Marks a property whose optional input was not given. */
    synchronized void skipProperty(Property property) {
        skippedProperties.add(property);
    }

    /** Marks properties of which the workload has exactly one case. */
    synchronized void expectSingleCase(Property... properties) {
        singleCaseProperties.addAll(List.of(properties));
    }

    synchronized void addNote(String note) {
        notes.add(note);
    }

    public synchronized Set<Property> getViolatedProperties() {
        return Set.copyOf(violations.keySet());
    }

    /** Returns the properties with too few cases to support a verdict. */
    public synchronized List<Property> getUnsupportedProperties() {
        return Arrays.stream(Property.values())
                .filter(property -> !skippedProperties.contains(property))
                .filter(property -> caseCounts.getOrDefault(property, 0L) < getMinCaseCount(property))
                .toList();
    }

    public boolean hasPassed() {
        return getViolatedProperties().isEmpty() && getUnsupportedProperties().isEmpty();
    }

    /** Returns one line per property, the first violations of each, and the verdict. */
    public synchronized String formatText() {
        List<String> lines = new ArrayList<>(notes);
        for (Property property : Property.values()) {
            lines.add("%-8s %s %-19s %7d cases  %s"
                    .formatted(
                            getVerdict(property),
                            property.getPromise(),
                            property,
                            caseCounts.getOrDefault(property, 0L),
                            property.getDescription()));
        }
        violations.forEach((property, messages) -> {
            lines.add("%s: %d violations".formatted(property, messages.size()));
            messages.stream().limit(PRINTED_VIOLATION_COUNT).forEach(message -> lines.add("  " + message));
        });
        for (Property property : getUnsupportedProperties()) {
            lines.add("%s: needs at least %d cases".formatted(property, getMinCaseCount(property)));
        }
        lines.add(hasPassed() ? "PASSED" : "FAILED");
        return String.join("\n", lines);
    }

    private int getMinCaseCount(Property property) {
        return singleCaseProperties.contains(property) ? 1 : property.getMinCaseCount();
    }

    private String getVerdict(Property property) {
        if (violations.containsKey(property)) {
            return "VIOLATED";
        }
        if (skippedProperties.contains(property)) {
            return "skipped";
        }
        return getUnsupportedProperties().contains(property) ? "TOO FEW" : "ok";
    }
}
