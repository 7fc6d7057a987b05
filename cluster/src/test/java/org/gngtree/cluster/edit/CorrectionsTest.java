package org.gngtree.cluster.edit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.core.attributes.AttributeColumn;
import org.gngtree.core.attributes.AttributeType;
import org.gngtree.core.attributes.ColumnSelector;
import org.gngtree.core.attributes.Condition;
import org.gngtree.core.attributes.FilterTable;
import org.junit.jupiter.api.Test;

class CorrectionsTest {
    /** A copy of a value of 1,000 bytes for each of so many rows would exceed the largest array. */
    private static final int ROW_COUNT = 3_000_000;

    private static final String LONG_VALUE = "x".repeat(1000);
    private static final FilterTable NULL_ROWS = FilterTable.fromColumns(Map.of(), ROW_COUNT);

    private final Corrections corrections = Corrections.NONE
            .appendCorrection(
                    createCorrection(LONG_VALUE, LongStream.range(0, ROW_COUNT).toArray()))
            .appendCorrection(createCorrection("later", 5, 7));

    @Test
    void filterSeesTheLastValueOfEachRow() throws IOException {
        FilterTable table =
                corrections.applyTo(NULL_ROWS, row -> row, () -> corrections.selectRows(ROW_COUNT, row -> row));

        assertThat(table.selectRows(createCondition("note", LONG_VALUE)).cardinality())
                .isEqualTo(ROW_COUNT - 2);
        assertThat(table.selectRows(createCondition("note", "later")).stream()).containsExactly(5, 7);
    }

    @Test
    void filterOnAnotherColumnLooksUpNoRow() throws IOException {
        FilterTable table = corrections.applyTo(NULL_ROWS, row -> row, () -> {
            throw new AssertionError("the corrected rows were requested");
        });

        assertThat(table.selectRows(createCondition("person", "later")).isEmpty())
                .isTrue();
    }

    @Test
    void sizeCountsARowOnceAndOnlyInItsChunk() {
        Corrections repeated = corrections.appendCorrection(
                createCorrection(LONG_VALUE, LongStream.range(0, 100).toArray()));

        assertThat(repeated.estimateBytes(new Chunk("1-chunk-0-1", 0, 100, null)))
                .isEqualTo(100 * 1004);
        assertThat(repeated.estimateBytes(new Chunk("1-chunk-1-1", ROW_COUNT - 10, 100, null)))
                .isEqualTo(10 * 1000 + 100 * 4);
        assertThat(repeated.estimateBytes(new Chunk("1-chunk-2-1", ROW_COUNT, 100, null)))
                .isZero();
    }

    private static EditSection.Correction createCorrection(String value, long... ids) {
        return new EditSection.Correction(
                IdSet.fromIds(ids),
                new TreeMap<>(Map.of("note", AttributeColumn.copyValues(AttributeType.STRING, List.of(value)))));
    }

    private static Condition createCondition(String key, String value) {
        return new Condition(
                new ColumnSelector(key, AttributeType.STRING),
                Condition.Operator.IN,
                AttributeColumn.copyValues(AttributeType.STRING, List.of(value)));
    }
}
