package org.gngtree.core.attributes;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gngtree.core.data.Buffers;

/** The binary form of a {@link RowFilter}: a uint8 kind, then a condition's fields, or an int32 count and the operands. */
final class FilterCodec {
    private static final byte CONDITION = 0;
    private static final byte ALL = 1;
    private static final byte ANY = 2;

    private FilterCodec() {}

    static byte[] encodeFilter(RowFilter filter) {
        ByteBuffer buffer = ByteBuffer.allocate(countBytes(filter));
        visitPieces(filter, buffer::put);
        return buffer.array();
    }

    static int countBytes(RowFilter filter) {
        int[] byteCount = new int[1];
        visitPieces(filter, piece -> byteCount[0] += piece.length);
        return byteCount[0];
    }

    /** Passes the consecutive pieces of the binary form to {@code output}, which must not modify them. */
    static void visitPieces(RowFilter filter, Consumer<byte[]> output) {
        if (!filter.equals(RowFilter.All.ROWS)) {
            writeFilter(filter, output);
        }
    }

    static RowFilter decodeFilter(byte[] bytes) {
        return bytes.length == 0 ? RowFilter.All.ROWS : readFilter(Buffers.wrap(bytes));
    }

    private static void writeFilter(RowFilter filter, Consumer<byte[]> output) {
        switch (filter) {
            case Condition condition -> {
                output.accept(new byte[] {CONDITION});
                output.accept(condition.getEncodedFields());
            }
            case RowFilter.All all -> writeOperands(ALL, all.operands(), output);
            case RowFilter.Any any -> writeOperands(ANY, any.operands(), output);
        }
    }

    private static void writeOperands(byte kind, List<RowFilter> operands, Consumer<byte[]> output) {
        output.accept(
                Buffers.encode(1 + Integer.BYTES, buffer -> buffer.put(kind).putInt(operands.size())));
        operands.forEach(operand -> writeFilter(operand, output));
    }

    private static RowFilter readFilter(ByteBuffer buffer) {
        byte kind = buffer.get();
        return switch (kind) {
            case CONDITION -> Condition.decodeFields(buffer);
            case ALL -> new RowFilter.All(readOperands(buffer));
            case ANY -> new RowFilter.Any(readOperands(buffer));
            default -> throw new IllegalArgumentException("unknown filter kind " + kind);
        };
    }

    private static List<RowFilter> readOperands(ByteBuffer buffer) {
        List<RowFilter> operands = new ArrayList<>();
        for (int remainingCount = buffer.getInt(); remainingCount > 0; remainingCount--) {
            operands.add(readFilter(buffer));
        }
        return operands;
    }
}
