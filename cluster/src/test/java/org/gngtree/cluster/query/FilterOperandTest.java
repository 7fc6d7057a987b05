package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.AttributeScalars;
import org.gngtree.api.ColumnValues;
import org.gngtree.api.Filter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A Java value must select the rows that were imported with it, since {@code not_in} otherwise deletes them. */
class FilterOperandTest {
    static Stream<Object> listStoredValues() {
        return Stream.of('c', new StringBuilder("text"), new UUID(1, 2), Instant.EPOCH, 7.0);
    }

    static Stream<Object> listRefusedValues() {
        return Stream.of(
                DayOfWeek.MONDAY,
                new Date(0),
                new byte[] {1},
                Optional.of("a"),
                0x1p53,
                LocalDateTime.parse("2020-01-31T13:05:07"),
                OffsetDateTime.parse("2020-01-31T13:05:07+01:00"));
    }

    @ParameterizedTest
    @MethodSource("listStoredValues")
    void operandIsTheTextThatAnImportStores(Object value) {
        assertThat(Filter.createIn("column", List.of(value))
                        .json()
                        .at("/column/in/0")
                        .asString())
                .isEqualTo(AttributeScalars.convertValue(AttributeDefinition.Type.STRING, value));
    }

    @ParameterizedTest
    @MethodSource("listRefusedValues")
    void valueThatAnImportRefusesIsRefused(Object value) {
        assertThatThrownBy(() -> Filter.createEqual("column", value))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("a value of the filter is");
        assertThatThrownBy(() -> ColumnValues.fromMap(Map.of("column", value)))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("the value of 'column' is");
    }

    @Test
    void booleansIntegerArraysAndNestedFiltersKeepTheirForm() {
        Filter filter = Filter.fromMap(Map.of(
                "or", List.of(Map.of("a", Map.of("exists", true)), Filter.fromMap(Map.of("b", Map.of("in", new long[] {1
                }))))));

        assertThat(filter).hasToString("{\"or\":[{\"a\":{\"exists\":true}},{\"b\":{\"in\":[1]}}]}");
    }
}
