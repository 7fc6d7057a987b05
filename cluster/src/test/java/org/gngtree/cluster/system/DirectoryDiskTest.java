package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryDiskTest {
    @TempDir
    Path directory;

    @Test
    void keepsOpenFileReadableAfterRenameAndDeletion() throws IOException {
        Disk disk = new DirectoryDisk(directory);
        byte[] contents = new byte[1_000_003];
        new Random(1).nextBytes(contents);
        disk.createFile("target").close();
        try (Disk.WritableFile file = disk.createFile("source")) {
            file.appendBytes(ByteBuffer.wrap(contents, 0, 3));
            file.appendBytes(ByteBuffer.wrap(contents, 3, contents.length - 3));
            file.syncContents();
        }
        assertThat(disk.listFiles()).containsExactly("source", "target");

        disk.renameFile("source", "target");
        disk.syncDirectory();

        try (ByteSource source = disk.openFile("target")) {
            disk.deleteFile("target");
            disk.deleteFile("target");
            ByteBuffer actual = ByteBuffer.allocate(contents.length);
            source.readFully(0, actual);
            assertThat(actual.array()).isEqualTo(contents);
        }
        assertThat(disk.listFiles()).isEmpty();
    }

    @Test
    void refusesInvalidFileOperations() throws IOException {
        Disk disk = new DirectoryDisk(directory);
        disk.createFile("existing").close();

        assertThatThrownBy(() -> disk.createFile("existing")).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> disk.openFile("missing")).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> disk.openFile("../outside")).hasMessageContaining("is not an entry of directory");
    }
}
