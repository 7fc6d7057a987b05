package org.gngtree.core.attributes;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.gngtree.core.data.Buffers;

/** The binary form of a {@link RowFilter}: a uint8 kind, then a condition's fields, or an int32 count and the operands. */
final class FilterCodec {
    private static final byte CONDITION = 0;
    private static final byte ALL = 1;
    private static final byte ANY = 2;

    private FilterCodec() {}

    static byte[] encodeFilter(RowFilter filter) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        if (!filter.equals(RowFilter.All.ROWS)) {
            writeFilter(filter, output);
        }
        return output.toByteArray();
    }

    static RowFilter decodeFilter(byte[] bytes) {
        return bytes.length == 0 ? RowFilter.All.ROWS : readFilter(Buffers.wrap(bytes));
    }

    private static void writeFilter(RowFilter filter, ByteArrayOutputStream output) {
        switch (filter) {
            case Condition condition -> {
                output.write(CONDITION);
                output.writeBytes(condition.getEncodedFields());
            }
            case RowFilter.All all -> writeOperands(ALL, all.operands(), output);
            case RowFilter.Any any -> writeOperands(ANY, any.operands(), output);
        }
    }

    private static void writeOperands(byte kind, List<RowFilter> operands, ByteArrayOutputStream output) {
        output.writeBytes(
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
