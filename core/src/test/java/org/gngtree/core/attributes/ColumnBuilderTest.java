package org.gngtree.core.attributes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ColumnBuilderTest {
    @Test
    void keepsExtremeValuesAndNulls() {
        assertRoundTrip(AttributeType.STRING, "p7", null, "", "\uD83D\uDE00\0", "x".repeat(1024));
        assertRoundTrip(AttributeType.INTEGER, 1L << 60, (1L << 60) + 1, null, 0L, Long.MIN_VALUE, Long.MAX_VALUE);
        assertRoundTrip(AttributeType.DATE, null, LocalDate.of(1, 1, 1), LocalDate.EPOCH, LocalDate.of(9999, 12, 31));
    }

    @Test
    void parsesTextByType() {
        assertThat(AttributeColumn.copyValues(AttributeType.INTEGER, List.of("1152921504606846977"))
                        .getValue(0))
                .isEqualTo((1L << 60) + 1);
        assertThat(AttributeColumn.copyValues(AttributeType.DATE, List.of("2020-02-29"))
                        .getValue(0))
                .isEqualTo(LocalDate.of(2020, 2, 29));
    }

    @Test
    void refusesValuesThatItCannotHold() {
        assertRefusal(AttributeType.STRING, "é".repeat(513), "has 1026 bytes; the limit is 1024");
        assertRefusal(AttributeType.STRING, "a\uD83D", "has an unpaired surrogate, which UTF-8 cannot represent");
        assertRefusal(AttributeType.STRING, 7, "is 7, expected a string");
        assertRefusal(AttributeType.INTEGER, 1.5, "is 1.5, expected a 64-bit integer");
        assertRefusal(
                AttributeType.INTEGER, "9223372036854775808", "is '9223372036854775808', expected a 64-bit integer");
        assertRefusal(AttributeType.DATE, "2021-02-29", "is '2021-02-29', expected a date of the form YYYY-MM-DD");
        assertRefusal(AttributeType.DATE, LocalDate.of(10_000, 1, 1), "is a date outside the years 1 to 9999");
    }

    @Test
    void hashDistinguishesNullFromZeroAndEmptyString() {
        assertThat(AttributeColumn.copyValues(AttributeType.INTEGER, Arrays.asList(0, null))
                        .computeHash())
                .isNotEqualTo(AttributeColumn.copyValues(AttributeType.INTEGER, Arrays.asList(null, 0))
                        .computeHash());
        assertThat(AttributeColumn.copyValues(AttributeType.STRING, Arrays.asList("", null))
                        .computeHash())
                .isNotEqualTo(AttributeColumn.copyValues(AttributeType.STRING, List.of("", ""))
                        .computeHash());
    }

    private static void assertRoundTrip(AttributeType type, @Nullable Object... pattern) {
        List<Object> values = Collections.nCopies(50, Arrays.asList(pattern)).stream()
                .flatMap(List::stream)
                .toList();
        AttributeColumn column = AttributeColumn.copyValues(type, values);
        ColumnBuilder reversed = new ColumnBuilder(type);
        for (int row = column.countRows() - 1; row >= 0; row--) {
            reversed.addRow(column, row);
        }
        assertThat(column.viewValues()).isEqualTo(values);
        assertThat(reversed.buildColumn().viewValues()).isEqualTo(values.reversed());
    }

    private static void assertRefusal(AttributeType type, Object value, String expectedMessage) {
        ColumnBuilder builder = new ColumnBuilder(type);
        assertThatThrownBy(() -> builder.addValue(value))
                .isInstanceOf(InvalidValueException.class)
                .hasMessage(expectedMessage);
        assertThat(builder.buildColumn().countRows()).isZero();
    }
}
