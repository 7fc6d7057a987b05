package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.gngtree.core.data.ByteSource;
import org.junit.jupiter.api.Test;

/** The mapping has other bytes than the file, which shows the path of each read. */
class MappedByteSourceTest {
    private static final byte FILE_BYTE = 1;
    private static final byte MAPPING_BYTE = 2;

    @Test
    void cachedRegionIsReadFromTheMapping() throws IOException {
        assertThat(readFirstByte(_ -> true)).isEqualTo(MAPPING_BYTE);
    }

    @Test
    void refusedResidencyCheckDoesNotFailTheRead() throws IOException {
        assertThat(readFirstByte(_ -> {
                    throw new IOException("Operation not permitted (mincore failed)");
                }))
                .isEqualTo(FILE_BYTE);
    }

    private static byte readFirstByte(MappedByteSource.ResidencyCheck residencyCheck) throws IOException {
        try (ByteSource source = new MappedByteSource(
                new ArrayByteSource(new byte[] {FILE_BYTE}),
                MemorySegment.ofArray(new byte[] {MAPPING_BYTE}),
                () -> 0,
                residencyCheck)) {
            ByteBuffer destination = ByteBuffer.allocate(1);
            source.readFully(0, destination);
            return destination.get(0);
        }
    }
}
