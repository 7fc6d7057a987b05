package org.gngtree.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
}
