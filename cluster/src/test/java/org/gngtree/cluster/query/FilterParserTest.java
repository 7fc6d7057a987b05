package org.gngtree.cluster.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ApiJson;
import org.gngtree.api.AttributeDefinition;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.Filter;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnFile;
import org.gngtree.core.attributes.ColumnSet;
import org.gngtree.core.attributes.RowFilter;
import org.gngtree.core.data.ChunkIds;
import org.gngtree.core.io.ArrayByteSource;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilterParserTest {
    private static final int PERIOD = 5;
    private static final int ROW_COUNT = PERIOD * 1801;
    private static final DatasetSchema SCHEMA = new DatasetSchema(
            2,
            List.of(),
            "name",
            List.of(
                    new AttributeDefinition("Person", AttributeDefinition.Type.STRING),
                    new AttributeDefinition("key", AttributeDefinition.Type.INTEGER),
                    new AttributeDefinition("enrolled", AttributeDefinition.Type.DATE),
                    new AttributeDefinition("added", AttributeDefinition.Type.INTEGER)),
            false);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                                          | 01234
            {"key": {"eq": 1152921504606846977}}                        | 1
            {"key": {"in": [1152921504606846976, -9223372036854775808]}} | 03
            {"key": {"not_in": [7, 7]}}                                 | 013
            {"key": {"in": []}}                                         | ''
            {"key": {"not_in": []}}                                     | 0134
            {"key": {"gt": 7}}                                          | 01
            {"key": {"gte": 7, "lt": 1152921504606846977}}              | 04
            {"key": {"lte": 7}}                                         | 34
            {"key": {"exists": false}}                                  | 2
            {"PERSON": {"exists": true}}                                | 0124
            {"person": {"eq": ""}}                                      | 2
            {"person": {"gt": "\\uffff"}}                               | 4
            {"person": {"not_in": ["p7", "a", "z"]}}                    | 124
            {"enrolled": {"gte": "2020-01-01"}, "label": {"lt": "d"}}   | 12
            {"added": {"exists": false}}                                | 01234
            {"added": {"not_in": [1]}}                                  | ''
            {"or": []}                                                  | ''
            {"or": [{"key": {"eq": 7}}, {"label": {"eq": "a"}}], "person": {"exists": true}} | 04
            """)
    void selectsRowsOfColumnFile(String json, String expectedRows) throws IOException {
        RowFilter filter = FilterParser.parseFilter(ApiJson.MAPPER.readValue(json, Filter.class), SCHEMA);
        ColumnSet columns = ColumnSet.fromColumns(Map.of(
                "label", repeatValues(AttributeType.STRING, "a", "b", "c", "d", "e"),
                "person", repeatValues(AttributeType.STRING, "p7", "p70", "", null, "😀"),
                "key", repeatValues(AttributeType.INTEGER, 1L << 60, (1L << 60) + 1, null, Long.MIN_VALUE, 7),
                "enrolled",
                        repeatValues(
                                AttributeType.DATE, "2019-12-31", "2020-01-01", "9999-12-31", "2021-01-01", null)));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        ColumnFile.writeColumns(file, "test", columns, ChunkIds.createConsecutive(ROW_COUNT));
        BitSet expected = new BitSet();
        IntStream.range(0, ROW_COUNT)
                .filter(row -> expectedRows.contains(Integer.toString(row % PERIOD)))
                .forEach(expected::set);

        RowFilter decoded = RowFilter.fromBytes(filter.toBytes());

        assertThat(decoded).isEqualTo(filter);
        assertThat(filter.selectRows(columns)).isEqualTo(expected);
        assertThat(decoded.selectRows(new ColumnFile(new ArrayByteSource(file.toByteArray()), "test")))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            []                                        | filter is [], expected an object
            {"finger": {"eq": 1}}                     | attribute 'finger' is unknown; the dataset has [Person (string),
            {"name": {"eq": "a"}}                     | it is the label column, which a filter names 'label'
            {"key": 1}                                | filter.key is 1, expected an object with one or more of the operators
            {"key": {}}                               | filter.key is {}, expected
            {"key": {"ne": 1}}                        | filter.key: operator 'ne' is unknown
            {"key": {"eq": "1"}}                      | filter.key.eq is "1", expected a 64-bit integer
            {"key": {"eq": 1.5}}                      | filter.key.eq is 1.5, expected a 64-bit integer
            {"key": {"eq": 9223372036854775808}}      | expected a 64-bit integer
            {"key": {"in": 1}}                        | filter.key.in is 1, expected a list of values
            {"key": {"in": [1, null]}}                | filter.key.in[1] is null; to match rows without a value
            {"key": {"exists": 1}}                    | expected true or false
            {"person": {"eq": 7}}                     | filter.person.eq is 7, expected a string
            {"person": {"eq": "\\ud800"}}             | unpaired surrogate
            {"or": {}}                                | expected a list of filters
            {"or": [{}, {"enrolled": {"lt": "2020-02-30"}}]} | filter.or[1].enrolled.lt is '2020-02-30', expected a date
            {"key": {"gt": 1}, "key": {"lt": 3}}      | Duplicate
            {"key":                                   | filter is invalid JSON
            """)
    void refusesInvalidFilter(String json, String expectedMessage) {
        assertThatThrownBy(() -> FilterParser.parseFilter(Filter.fromJson(json), SCHEMA))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesFilterPastLimits() {
        Filter condition = Filter.createEqual("enrolled", LocalDate.of(2020, 1, 1));
        Filter nested = condition;
        for (int depth = 0; depth <= FilterParser.MAX_DEPTH; depth++) {
            assertThat(FilterParser.parseFilter(nested, SCHEMA).isUnconditional())
                    .isFalse();
            nested = Filter.createOr(List.of(nested));
        }
        Map.of(
                        "levels deep", nested,
                        "conditions",
                                Filter.createOr(Collections.nCopies(FilterParser.MAX_CONDITION_COUNT + 1, condition)),
                        "100,000 values",
                                Filter.createIn("key", Collections.nCopies(FilterParser.MAX_VALUE_COUNT + 1, 1)))
                .forEach((message, filter) -> assertThatThrownBy(() -> FilterParser.parseFilter(filter, SCHEMA))
                        .hasMessageContaining(message));
    }

    @Test
    void recognizesFilterThatPassesAllRows() {
        assertThat(FilterParser.parseFilter(Filter.fromJson("{\"or\": [{\"key\": {\"eq\": 1}}, {}]}"), SCHEMA))
                .isSameAs(RowFilter.All.ROWS);
    }

    private static AttributeColumn repeatValues(AttributeType type, @Nullable Object... period) {
        List<@Nullable Object> values = new ArrayList<>();
        while (values.size() < ROW_COUNT) {
            values.addAll(Arrays.asList(period));
        }
        return AttributeColumn.copyValues(type, values);
    }
}
