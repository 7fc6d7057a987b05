package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.AttributeScalars;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.Filter;
import org.gngtree.core.attributes.RowFilter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampBoundTest {
    private static final DatasetSchema SCHEMA = new DatasetSchema(
            1, List.of(), null, List.of(new AttributeDefinition("taken", AttributeDefinition.Type.STRING)), false);
    private static final Map<String, IntPredicate> ORDER_TESTS = Map.of(
            "gt", order -> order > 0, "gte", order -> order >= 0, "lt", order -> order < 0, "lte", order -> order <= 0);
    private static final DateTimeFormatter NINE_DIGITS =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.nnnnnnnnn'Z'").withZone(ZoneOffset.UTC);

    /** Around a midnight and another full second, with fractions of 0, 3, 6 and 9 digits. */
    private static final List<Instant> TIMES = Stream.of("2026-01-01T00:00:00Z", "2026-01-01T13:05:10Z")
            .flatMap(text -> LongStream.of(0, 1, 1_000, 1_001, 250_000_000, 250_001_000, 250_000_001, 1_000_000_000)
                    .flatMap(nanos -> LongStream.of(-nanos, nanos))
                    .mapToObj(Instant.parse(text)::plusNanos))
            .toList();

    @ParameterizedTest
    @ValueSource(strings = {"gt", "gte", "lt", "lte"})
    void boundSelectsRowsByTime(String operator) {
        for (Instant bound : TIMES) {
            // A midnight without a zone becomes its date.
            Object localText = Objects.requireNonNull(AttributeScalars.convertValue(
                    AttributeDefinition.Type.STRING, LocalDateTime.ofInstant(bound, ZoneOffset.UTC)));
            for (Object operand : List.of(bound, NINE_DIGITS.format(bound), localText)) {
                RowFilter filter = parseBound(operator, operand);
                for (Instant time : TIMES) {
                    for (Object value :
                            List.of(time, LocalDateTime.ofInstant(time, ZoneOffset.UTC), NINE_DIGITS.format(time))) {
                        Object text = AttributeScalars.convertValue(AttributeDefinition.Type.STRING, value);
                        assertThat(filter.acceptsRow(_ -> text))
                                .as("%s %s %s", text, operator, operand)
                                .isEqualTo(ORDER_TESTS.get(operator).test(time.compareTo(bound)));
                    }
                }
                assertThat(filter.acceptsRow(_ -> null)).isFalse();
            }
        }
    }

    @Test
    void otherBoundComparesByCodePoint() {
        RowFilter filter = parseBound("lt", "13:05:10Z");

        assertThat(filter.acceptsRow(_ -> "13:05:10.250Z")).isTrue();
        assertThat(filter.acceptsRow(_ -> "13:05:10Z")).isFalse();
    }

    private static RowFilter parseBound(String operator, Object operand) {
        return FilterParser.parseFilter(Filter.fromMap(Map.of("taken", Map.of(operator, operand))), SCHEMA);
    }
}
