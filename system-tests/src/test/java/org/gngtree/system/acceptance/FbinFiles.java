package org.gngtree.system.acceptance;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gngtree.core.data.RowBlock;

/** Reads and writes {@code .fbin} files without the product's code, and without refusing any value. */
final class FbinFiles {
    private FbinFiles() {}

    static Path writeRows(Path file, int dimension, float[] values) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(8 + values.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putInt(values.length / dimension)
                .putInt(dimension)
                .asFloatBuffer()
                .put(values);
        return Files.write(file, buffer.array());
    }

    static RowBlock readRows(Path file) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        int rowCount = buffer.getInt();
        int dimension = buffer.getInt();
        float[] values = new float[rowCount * dimension];
        buffer.asFloatBuffer().get(values);
        return RowBlock.wrap(dimension, 0, values);
    }
}
