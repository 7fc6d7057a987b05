package org.gngtree.core.search;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.gngtree.core.data.Buffers;

/** The wire form of a {@link Query}: uint8 type, int32 dimension, then the record's components in order. */
final class QueryCodec {
    private static final byte TYPE_KNN = 1;
    private static final byte TYPE_RADIUS = 2;
    private static final byte TYPE_BOX = 3;
    private static final int MAX_SCALAR_SIZE = 1 + Integer.BYTES + Double.BYTES + Long.BYTES + Integer.BYTES;

    private QueryCodec() {}

    static byte[] encodeQuery(Query query) {
        int dimension = query.getDimension();
        byte[] bytes = new byte[MAX_SCALAR_SIZE + 2 * dimension * Float.BYTES];
        ByteBuffer buffer = Buffers.wrap(bytes);
        switch (query) {
            case Query.Knn knn -> {
                Buffers.putFloats(buffer.put(TYPE_KNN).putInt(dimension), knn.vector());
                buffer.putInt(knn.k());
            }
            case Query.Radius radius -> {
                Buffers.putFloats(buffer.put(TYPE_RADIUS).putInt(dimension), radius.vector());
                buffer.putDouble(radius.squaredRadius())
                        .putLong(radius.afterId())
                        .putInt(radius.limit());
            }
            case Query.Box box -> {
                Buffers.putFloats(buffer.put(TYPE_BOX).putInt(dimension), box.lower());
                Buffers.putFloats(buffer, box.upper());
                buffer.putLong(box.afterId()).putInt(box.limit());
            }
        }
        return Arrays.copyOf(bytes, buffer.position());
    }

    static Query decodeQuery(byte[] bytes) {
        ByteBuffer buffer = Buffers.wrap(bytes);
        byte type = buffer.get();
        int dimension = buffer.getInt();
        float[] coordinates = Buffers.getFloats(buffer, dimension);
        return switch (type) {
            case TYPE_KNN -> new Query.Knn(coordinates, buffer.getInt());
            case TYPE_RADIUS -> new Query.Radius(coordinates, buffer.getDouble(), buffer.getLong(), buffer.getInt());
            case TYPE_BOX ->
                new Query.Box(coordinates, Buffers.getFloats(buffer, dimension), buffer.getLong(), buffer.getInt());
            default -> throw new IllegalArgumentException("serialized query has unknown type " + type);
        };
    }
}
