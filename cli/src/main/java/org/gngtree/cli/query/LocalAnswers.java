package org.gngtree.cli.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.gngtree.api.Answer;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cluster.column.DatasetColumns;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.search.Hits;
import org.gngtree.core.search.Query;
import org.jspecify.annotations.Nullable;

/** Turns the hits of local queries into answers. Those with labels or attributes are held back, because reading these takes a pass over all ids. */
final class LocalAnswers {
    /** A local index has no history, so every local answer names the first version. */
    private static final long VERSION = 1;

    private final List<QueryFile.Line> lines;
    private final boolean hasLabels;
    /** For each line, the attributes that it names. */
    private final List<List<AttributeDefinition>> attributes;

    private final ValueReader reader;
    private final long maxPendingHitCount;
    private final Consumer<Answer> consumer;
    private final List<PendingAnswer> pendingAnswers = new ArrayList<>();
    private final Set<ColumnSelector> pendingColumns = new LinkedHashSet<>();
    private long pendingHitCount;

    /** Fails if a line names an attribute that {@code schema} lacks. */
    LocalAnswers(
            List<QueryFile.Line> lines,
            DatasetSchema schema,
            ValueReader reader,
            long maxPendingHitCount,
            Consumer<Answer> consumer) {
        this.lines = lines;
        this.reader = reader;
        this.maxPendingHitCount = maxPendingHitCount;
        this.consumer = consumer;
        hasLabels = schema.labelColumn() != null;
        attributes = lines.stream()
                .map(line -> line.applyAction(request -> DatasetColumns.resolveNames(
                        schema, Objects.requireNonNullElse(request.attributes(), List.of()))))
                .toList();
    }

    /** Adds the answer to the line {@code lineIndex}. {@link #flushAnswers} must follow the last. */
    void addAnswer(int lineIndex, Hits hits, long elapsedNanos) throws IOException {
        if (hits.ids().length > Query.MAX_HIT_COUNT) {
            flushAnswers();
            throw new CommandFailure(
                    lines.get(lineIndex).location() + ": the query has more than " + Query.MAX_HIT_COUNT
                            + " hits; to page through them, add a \"limit\", and set \"after_id\" to the largest id of the previous page");
        }
        pendingAnswers.add(new PendingAnswer(attributes.get(lineIndex), hits, elapsedNanos));
        pendingHitCount += hits.ids().length;
        attributes.get(lineIndex).forEach(attribute -> pendingColumns.add(DatasetColumns.toSelector(attribute)));
        if (hasLabels) {
            pendingColumns.add(ColumnSelector.LABEL);
        }
        if (pendingColumns.isEmpty() || pendingHitCount >= maxPendingHitCount) {
            flushAnswers();
        }
    }

    void flushAnswers() throws IOException {
        Map<ColumnSelector, Map<Long, @Nullable Object>> values = new HashMap<>();
        pendingColumns.forEach(column -> values.put(column, new HashMap<>()));
        if (!pendingColumns.isEmpty()) {
            long[] sortedIds = pendingAnswers.stream()
                    .flatMapToLong(answer -> Arrays.stream(answer.hits.ids()))
                    .sorted()
                    .toArray();
            reader.readValues(sortedIds, List.copyOf(pendingColumns), (column, ids, found) -> {
                for (int index = 0; index < ids.length; index++) {
                    Objects.requireNonNull(values.get(column)).put(ids[index], found.getJsonValue(index));
                }
            });
        }
        pendingAnswers.forEach(answer -> consumer.accept(createAnswer(answer, values)));
        pendingAnswers.clear();
        pendingColumns.clear();
        pendingHitCount = 0;
    }

    private Answer createAnswer(PendingAnswer pending, Map<ColumnSelector, Map<Long, @Nullable Object>> values) {
        long[] ids = pending.hits.ids();
        List<String> labels = hasLabels
                ? listValues(values.get(ColumnSelector.LABEL), ids).stream()
                        .map(label -> Objects.toString(label, ""))
                        .toList()
                : null;
        Map<String, List<@Nullable Object>> named = new LinkedHashMap<>();
        for (AttributeDefinition attribute : pending.attributes) {
            named.put(attribute.name(), listValues(values.get(DatasetColumns.toSelector(attribute)), ids));
        }
        return new Answer(
                VERSION,
                ids,
                pending.hits.squaredDistances(),
                labels,
                named.isEmpty() ? null : named,
                pending.elapsedNanos / 1e9,
                null,
                null,
                null,
                null);
    }

    private static List<@Nullable Object> listValues(@Nullable Map<Long, @Nullable Object> valuesById, long[] ids) {
        List<@Nullable Object> values = new ArrayList<>();
        for (long id : ids) {
            values.add(Objects.requireNonNull(valuesById).get(id));
        }
        return values;
    }

    private record PendingAnswer(List<AttributeDefinition> attributes, Hits hits, long elapsedNanos) {}
}
