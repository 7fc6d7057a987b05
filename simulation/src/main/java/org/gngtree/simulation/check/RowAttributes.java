package org.gngtree.simulation.check;

import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.Filter;
import org.gngtree.api.GroupBy;
import org.gngtree.simulation.runtime.SimulationRandom;
import org.jspecify.annotations.Nullable;

/**
 * The attributes of one dataset, which are functions of the row id, and random filters on them. Each filter is drawn together with its
 * meaning, so the reference answer depends on no parser.
 */
public final class RowAttributes {
    public static final List<AttributeDefinition> COLUMNS = List.of(
            new AttributeDefinition("key", AttributeDefinition.Type.INTEGER),
            new AttributeDefinition("person", AttributeDefinition.Type.STRING),
            new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE));

    private static final long MIN_KEY = 1L << 60;
    private static final int KEY_COUNT = 5;
    private static final int PERSON_ROW_COUNT = 3;

    private final BitSet attributedIds = new BitSet();
    private final LongFunction<@Nullable String> labelFinder;
    private final Map<Filter, LongPredicate> predicates = new HashMap<>();
    private boolean areColumnsAcknowledged;

    RowAttributes(LongFunction<@Nullable String> labelFinder) {
        this.labelFinder = labelFinder;
    }

    /** Returns the values that the rows from {@code firstId} below {@code endId} are to be imported with. */
    public static Map<String, List<@Nullable Object>> listValues(long firstId, long endId) {
        Map<String, List<@Nullable Object>> values = new HashMap<>();
        COLUMNS.forEach(column -> values.put(
                column.name(),
                LongStream.range(firstId, endId)
                        .<@Nullable Object>mapToObj(id -> computeValue(column.name(), id))
                        .toList()));
        return values;
    }

    /** Records that a client is about to commit these rows with attributes. */
    public void addRows(long firstId, long endId) {
        attributedIds.set((int) firstId, (int) endId);
    }

    /** Records that the dataset has {@link #COLUMNS}, so that filters may name them. */
    public void acknowledgeColumns() {
        areColumnsAcknowledged = true;
    }

    /** Returns the label, one attribute or two, depending on {@code variant} and on whether the dataset has {@link #COLUMNS}. */
    public GroupBy selectGroupBy(int variant) {
        return switch (areColumnsAcknowledged ? variant % 4 : 0) {
            case 1 -> GroupBy.fromColumn("person");
            case 3 -> GroupBy.fromColumns(List.of("key", "enrolled"));
            default -> GroupBy.fromColumn("label");
        };
    }

    /** Draws a filter whose operands are the values of rows below {@code endId}. */
    public Filter drawFilter(SimulationRandom random, long endId) {
        Term first = drawTerm(random, endId);
        Term second = drawTerm(random, endId);
        Term term = switch (random.nextInt(4)) {
            case 0 -> new Term(Map.of("or", List.of(first.json, second.json)), first.test.or(second.test));
            case 1 -> {
                Map<String, Object> both = new HashMap<>(first.json);
                both.put("or", List.of(second.json));
                yield new Term(both, first.test.and(second.test));
            }
            default -> first;
        };
        Filter filter = Filter.fromMap(new TreeMap<>(term.json));
        predicates.put(filter, term.test);
        return filter;
    }

    /** Returns those of {@code ids} that pass a result of {@link #drawFilter}, or all without one. */
    long[] selectIds(long[] ids, @Nullable Filter filter) {
        return filter == null
                ? ids
                : LongStream.of(ids)
                        .filter(Objects.requireNonNull(predicates.get(filter)))
                        .toArray();
    }

    private Term drawTerm(SimulationRandom random, long endId) {
        long id = random.nextLong(endId);
        long key = MIN_KEY + id % KEY_COUNT;
        String label = Objects.requireNonNullElse(labelFinder.apply(id), "");
        String person = formatPerson(id);
        String date = formatDate(id);
        return switch (random.nextInt(areColumnsAcknowledged ? 10 : 3)) {
            case 0 -> createTerm("label", "eq", label, label::equals);
            case 1 -> createTerm("label", "not_in", List.of(label), value -> !label.equals(value));
            case 2 -> createNullTerm("label");
            case 3 -> createNullTerm("key");
            case 4 -> createTerm("key", "eq", key, value -> value.equals(key));
            case 5 -> createTerm("key", "gt", key, value -> (Long) value > key);
            case 6 -> createTerm("person", "in", List.of(person, "absent"), person::equals);
            case 7 -> createTerm("person", "lte", person, value -> person.compareTo((String) value) >= 0);
            case 8 -> createTerm("enrolled", "gte", date, value -> date.compareTo((String) value) <= 0);
            default -> createTerm("enrolled", "lt", date, value -> date.compareTo((String) value) > 0);
        };
    }

    private Term createTerm(String column, String operator, Object operand, Predicate<Object> test) {
        return new Term(Map.of(column, Map.of(operator, operand)), id -> {
            Object value = findValue(column, id);
            return value != null && test.test(value);
        });
    }

    private Term createNullTerm(String column) {
        return new Term(Map.of(column, Map.of("exists", false)), id -> findValue(column, id) == null);
    }

    @Nullable
    Object findValue(String column, long id) {
        if (column.equals("label")) {
            return labelFinder.apply(id);
        }
        return attributedIds.get((int) id) ? computeValue(column, id) : null;
    }

    private static @Nullable Object computeValue(String column, long id) {
        if (id % 13 == column.length()) {
            return null;
        }
        return switch (column) {
            case "key" -> MIN_KEY + id % KEY_COUNT;
            case "person" -> formatPerson(id);
            default -> formatDate(id);
        };
    }

    private static String formatPerson(long id) {
        return "p" + id / PERSON_ROW_COUNT;
    }

    private static String formatDate(long id) {
        return LocalDate.ofEpochDay(id / 10 - 100).toString();
    }

    private record Term(Map<String, Object> json, LongPredicate test) {}
}
