package org.gngtree.cli.console;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Formats a result for people: one {@code field: value} line per field, and a table for an array of objects. */
final class TextFormatter {
    private static final String COLUMN_GAP = "  ";

    /** Characters that a terminal interprets, or that some readers treat as the end of a line. */
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\x00-\\x1F\\x7F-\\x9F\\x{2028}\\x{2029}]");

    private TextFormatter() {}

    /** Replaces control characters by their JSON escapes, so that the result of compact JSON is equivalent JSON. */
    static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }

    /** Tables have the given columns, or every field of their first row if {@code tableColumns} is empty. */
    static String formatObject(JsonNode object, List<String> tableColumns) {
        List<String> lines = new ArrayList<>();
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            JsonNode value = field.getValue();
            if (value.path(0).isObject()) {
                lines.add(field.getKey() + ":");
                lines.addAll(
                        formatTable(value, tableColumns.isEmpty() ? value.get(0).propertyNames() : tableColumns));
            } else if (value.isArray() && !value.isEmpty()) {
                lines.add(field.getKey() + ":");
                value.forEach(element -> lines.add(COLUMN_GAP + formatValue(element)));
            } else if (value.isObject()
                    && !value.isEmpty()
                    && value.valueStream().allMatch(JsonNode::isObject)) {
                lines.add(field.getKey() + ":");
                formatObject(value, tableColumns).lines().forEach(line -> lines.add(COLUMN_GAP + line));
            } else {
                lines.add(field.getKey() + ": " + formatValue(value));
            }
        }
        return String.join("\n", lines);
    }

    private static List<String> formatTable(JsonNode rows, Collection<String> columns) {
        List<StringBuilder> lines =
                Stream.generate(StringBuilder::new).limit(rows.size() + 1L).toList();
        for (String column : columns) {
            List<String> cells = new ArrayList<>(List.of(column.toUpperCase(Locale.ROOT)));
            rows.forEach(row -> cells.add(formatValue(row.path(column))));
            int width = cells.stream().mapToInt(String::length).max().orElseThrow();
            for (int index = 0; index < cells.size(); index++) {
                String cell = cells.get(index);
                lines.get(index).append(COLUMN_GAP).append(cell).repeat(' ', width - cell.length());
            }
        }
        return lines.stream().map(line -> line.toString().stripTrailing()).toList();
    }

    private static String formatValue(JsonNode value) {
        if (value.isNull() || value.isMissingNode() || (value.isContainer() && value.isEmpty())) {
            return "-";
        }
        if (value.isObject()) {
            return value.propertyStream()
                    .map(field -> (field.getValue().isObject() ? "%s=(%s)" : "%s=%s")
                            .formatted(field.getKey(), formatValue(field.getValue())))
                    .collect(Collectors.joining(" "));
        }
        if (value.isArray()) {
            // A nested object is represented by its first field, which identifies it.
            return value.valueStream()
                    .map(element ->
                            formatValue(element.isObject() ? element.iterator().next() : element))
                    .collect(Collectors.joining(","));
        }
        return value.isFloatingPointNumber()
                ? String.format(Locale.ROOT, "%.4g", value.asDouble())
                : escapeControlCharacters(value.asString());
    }
}
