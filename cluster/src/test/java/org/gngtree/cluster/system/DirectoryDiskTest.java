package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.data.CorruptDataException;
import org.gngtree.core.io.AlignedBuffer;
import org.gngtree.core.io.BlockOutputStream;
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

    /** Appends and reads start and end at random offsets within blocks, on both sides of the direct I/O buffer size. */
    @Test
    void readsUncachedWhatAppendsOfAnySizeWrote() throws IOException {
        Disk disk = new DirectoryDisk(directory);
        Random random = new Random(2);
        byte[] contents = new byte[9_000_001];
        random.nextBytes(contents);
        try (Disk.WritableFile file = disk.createFile("file");
                ByteSource source = disk.openUncached("file")) {
            for (int size = 0; size < contents.length; ) {
                int length = Math.min(contents.length - size, 1 + random.nextInt(1 << random.nextInt(1, 22)));
                file.appendBytes(ByteBuffer.wrap(contents, size, length));
                size += length;
                int position = random.nextInt(size);
                ByteBuffer actual = ByteBuffer.allocate(size - position);
                source.readFully(position, actual);
                assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(contents, position, size - position));
            }
            assertThat(source.getSize()).isEqualTo(contents.length);
            assertThatThrownBy(() -> source.readFully(contents.length - 1, ByteBuffer.allocate(2)))
                    .isInstanceOf(CorruptDataException.class);
        }
        assertThat(directory.resolve("file")).hasBinaryContent(contents);
    }

    @Test
    void visitsWholeUnitsOfWhatABlockStreamWrote() throws IOException {
        Disk disk = new DirectoryDisk(directory);
        byte[] contents = new byte[3 * AlignedBuffer.CAPACITY_BYTES + 70_001];
        new Random(3).nextBytes(contents);
        try (Disk.WritableFile file = disk.createFile("file");
                BlockOutputStream output = new BlockOutputStream(file::appendBytes)) {
            // The first flush leaves the file's size unaligned for the later buffers.
            int firstLength = AlignedBuffer.CAPACITY_BYTES + 5;
            output.write(contents, 0, firstLength);
            output.flush();
            output.write(contents, firstLength, contents.length - firstLength);
            output.flush();
        }
        int start = 37;
        int unitSize = 1028;
        for (ByteSource source : List.of(disk.openUncached("file"), disk.openFile("file"))) {
            try (source) {
                ByteBuffer actual = ByteBuffer.allocate(contents.length - start);
                source.visitPieces(start, contents.length, unitSize, (position, piece) -> {
                    assertThat(position).isEqualTo(start + actual.position());
                    assertThat(actual.position() % unitSize).isZero();
                    actual.put(piece);
                });
                assertThat(actual.flip()).isEqualTo(ByteBuffer.wrap(contents, start, contents.length - start));
                assertThatThrownBy(() -> source.visitPieces(start, contents.length + 1L, unitSize, (_, _) -> {}))
                        .isInstanceOf(CorruptDataException.class);
            }
        }
    }

    @Test
    void refusesInvalidFileOperations() throws IOException {
        Disk disk = new DirectoryDisk(directory);
        disk.createFile("existing").close();

        assertThatThrownBy(() -> disk.createFile("existing")).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> disk.openFile("missing")).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> disk.openUncached("missing")).isInstanceOf(NoSuchFileException.class);
        assertThatThrownBy(() -> disk.openFile("../outside")).hasMessageContaining("is not an entry of directory");
    }
}
