package org.gngtree.core.attributes;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A typed predicate on the label and the attributes of a row. Immutable, with equality by value. */
public sealed interface RowFilter permits Condition, RowFilter.All, RowFilter.Any {

    /** Returns whether every possible row passes without a test of its values. */
    default boolean isUnconditional() {
        return switch (this) {
            case Condition _ -> false;
            case All all -> all.operands.stream().allMatch(RowFilter::isUnconditional);
            case Any any -> any.operands.stream().anyMatch(RowFilter::isUnconditional);
        };
    }

    /** Returns the distinct columns that the filter tests. */
    default List<ColumnSelector> listColumns() {
        return streamConditions().map(Condition::getColumn).distinct().toList();
    }

    private Stream<Condition> streamConditions() {
        return switch (this) {
            case Condition condition -> Stream.of(condition);
            case All all -> all.operands.stream().flatMap(operand -> operand.streamConditions());
            case Any any -> any.operands.stream().flatMap(operand -> operand.streamConditions());
        };
    }

    /** Returns the indexes of the rows of {@code table} that pass. */
    default BitSet selectRows(FilterTable table) throws IOException {
        BitSet rows = new BitSet();
        switch (this) {
            case Condition condition -> rows = table.selectRows(condition);
            case All all -> {
                rows.set(0, table.countRows());
                for (int index = 0; index < all.operands.size() && !rows.isEmpty(); index++) {
                    rows.and(all.operands.get(index).selectRows(table));
                }
            }
            case Any any -> {
                for (RowFilter operand : any.operands) {
                    rows.or(operand.selectRows(table));
                }
            }
        }
        return rows;
    }

    /** Tests one row. {@code valueFinder} returns its value in a column in a form that {@link ColumnBuilder#addValue} accepts. */
    default boolean acceptsRow(Function<ColumnSelector, @Nullable Object> valueFinder) {
        return switch (this) {
            case Condition condition -> condition.acceptsValue(valueFinder.apply(condition.getColumn()));
            case All all -> all.operands.stream().allMatch(operand -> operand.acceptsRow(valueFinder));
            case Any any -> any.operands.stream().anyMatch(operand -> operand.acceptsRow(valueFinder));
        };
    }

    /** Returns the form for messages, which is empty for {@link All#ROWS}. Equal filters have equal bytes. */
    default byte[] toBytes() {
        return FilterCodec.encodeFilter(this);
    }

    /** Returns the length of {@link #toBytes}. The filter itself takes about twice that. */
    default long countEncodedBytes() {
        return FilterCodec.countBytes(this);
    }

    /** Returns the hexadecimal SHA-256 of {@link #toBytes}. */
    default String computeDigest() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            FilterCodec.visitPieces(this, digest::update);
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException error) {
            throw new AssertionError(error);
        }
    }

    static RowFilter fromBytes(byte[] bytes) {
        return FilterCodec.decodeFilter(bytes);
    }

    /** Passes the rows that pass all {@code operands}. */
    record All(List<RowFilter> operands) implements RowFilter {
        /** The filter without a condition. */
        public static final RowFilter ROWS = new All(List.of());

        public All {
            operands = List.copyOf(operands);
        }
    }

    /** Passes the rows that pass at least one of {@code operands}. */
    record Any(List<RowFilter> operands) implements RowFilter {
        public Any {
            operands = List.copyOf(operands);
        }
    }
}
