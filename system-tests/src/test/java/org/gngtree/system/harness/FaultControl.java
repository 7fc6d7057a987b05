package org.gngtree.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/** Changes the disk and the wall clock of one node, through the file that {@code fault_injection.c} maps. */
public final class FaultControl {
    private static final int DISK_FULL_INDEX = 0;
    private static final int DISK_DELAY_INDEX = 1;
    private static final int CLOCK_OFFSET_INDEX = 2;
    private static final int FIELD_COUNT = 3;

    /** Like a real device, it leaves time for a fault between a write and its fsync, and between two commits. */
    private static final Duration NORMAL_SYNC_DELAY = Duration.ofMillis(5);

    private static Path library;

    private final Path file;

    FaultControl(Path file) throws IOException {
        this.file = file;
        Files.write(file, new byte[FIELD_COUNT * Long.BYTES]);
        clearFaults();
    }

    /** Compiles the library once per test run. */
    static synchronized Path getLibrary() throws IOException, InterruptedException {
        if (library == null) {
            Path output = Path.of("target", "fault_injection.so").toAbsolutePath();
            Process compiler = new ProcessBuilder(
                            "cc",
                            "-O2",
                            "-fno-strict-aliasing",
                            "-shared",
                            "-fPIC",
                            "-o",
                            output.toString(),
                            "src/test/resources/fault_injection.c",
                            "-ldl")
                    .redirectErrorStream(true)
                    .start();
            String messages = new String(compiler.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(compiler.waitFor()).as("exit code of cc: %s", messages).isZero();
            library = output;
        }
        return library;
    }

    Path getFile() {
        return file;
    }

    /** Makes every write fail with ENOSPC, and the usable space 0. */
    public void setDiskFull(boolean isFull) throws IOException {
        writeField(DISK_FULL_INDEX, isFull ? 1 : 0);
    }

    public void setSyncDelay(Duration delay) throws IOException {
        writeField(DISK_DELAY_INDEX, delay.toMillis());
    }

    public void setClockOffset(Duration offset) throws IOException {
        writeField(CLOCK_OFFSET_INDEX, offset.toSeconds());
    }

    public void clearFaults() throws IOException {
        setDiskFull(false);
        setSyncDelay(NORMAL_SYNC_DELAY);
        setClockOffset(Duration.ZERO);
    }

    private void writeField(int index, long value) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
            channel.write(bytes.putLong(0, value), (long) index * Long.BYTES);
        }
    }
}
