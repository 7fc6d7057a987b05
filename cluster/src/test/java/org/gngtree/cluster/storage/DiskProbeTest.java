package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.CombinedDisk;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @Test
    void diskWithSpaceInEveryDirectoryIsWritable(@TempDir Path first, @TempDir Path second) throws IOException {
        assertThat(probeDirectories(new DirectoryDisk(first), new DirectoryDisk(second)))
                .isTrue();
    }

    @Test
    void diskWithSpaceInOneDirectoryIsWritable(@TempDir Path first, @TempDir Path second) throws IOException {
        assertThat(probeDirectories(createFullDisk(first), new DirectoryDisk(second)))
                .isTrue();
    }

    @Test
    void diskWithoutSpaceInAnyDirectoryIsNotWritable(@TempDir Path first, @TempDir Path second) throws IOException {
        assertThat(probeDirectories(createFullDisk(first), createFullDisk(second)))
                .isFalse();
    }

    @Test
    void failedDirectoryAfterAFullOneMakesTheDiskUnwritable(
            @TempDir Path first, @TempDir Path second, @TempDir Path third) throws IOException {
        assertThat(probeDirectories(
                        createFullDisk(first), new DirectoryDisk(second), createUnwritableDisk(third, 1L << 30)))
                .isFalse();
    }

    /** Returns whether the combined {@code directories} count as writable after one probe. */
    private boolean probeDirectories(Disk... directories) {
        MonitoredDisk disk = new MonitoredDisk(CombinedDisk.combineDirectories(List.of(directories)));
        DiskProbe probe = new DiskProbe(new Tasks(scheduler), new BlobStore("worker", disk, scheduler, 0), disk);
        probe.probeDisk();
        return probe.isWritable();
    }

    private static Disk createFullDisk(Path directory) throws IOException {
        return createUnwritableDisk(directory, 0);
    }

    private static Disk createUnwritableDisk(Path directory, long usableBytes) throws IOException {
        Disk disk = new DirectoryDisk(directory);
        return (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    try {
                        return switch (method.getName()) {
                            case "createFile", "createCachedFile" -> throw new IOException("No space left on device");
                            case "getUsableBytes", "getVolumeId" -> usableBytes;
                            default -> method.invoke(disk, arguments);
                        };
                    } catch (ReflectiveOperationException error) {
                        throw error.getCause();
                    }
                });
    }
}
