package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileByteSourceTest {
    @Test
    void survivesAnInterruptedReaderUntilClosed(@TempDir Path directory) throws IOException {
        FileByteSource source = FileByteSource.open(Files.write(directory.resolve("file"), new byte[] {1, 2, 3}));
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> source.readFully(0, ByteBuffer.allocate(1)))
                .isInstanceOf(ClosedByInterruptException.class);
        assertThat(Thread.interrupted()).isTrue();

        byte[] bytes = new byte[3];
        source.readFully(1, ByteBuffer.wrap(bytes, 1, 2));
        assertThat(bytes).containsExactly(0, 2, 3);

        source.close();
        assertThatThrownBy(source::getSize).isInstanceOf(ClosedChannelException.class);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(60)
    void prefetchLoadsOnlyTheRangeAndIgnoresInvalidOnes(@TempDir Path directory) throws Exception {
        Path path = directory.resolve("sparse");
        try (FileChannel channel = FileChannel.open(
                        path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            assumeThat(Files.getFileStore(path).type()).isNotEqualTo("tmpfs");
            channel.write(ByteBuffer.allocate(1), 64 << 20);
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            FileByteSource source = FileByteSource.openMappable(path, System::nanoTime);

            source.prefetchRange(1_000_001, 10_000);
            source.prefetchRange(64 << 20, 2);
            while (!mapping.asSlice(1_000_001, 10_000).isLoaded()) {
                Thread.sleep(10);
            }
            source.close();
            source.prefetchRange(32 << 20, 1);

            assertThat(mapping.asSlice(32 << 20, 1).isLoaded()).isFalse();
        }
    }
}
