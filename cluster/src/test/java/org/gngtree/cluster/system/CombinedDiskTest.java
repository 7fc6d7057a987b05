package org.gngtree.cluster.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CombinedDiskTest {
    private final List<Device> devices = List.of(new Device(), new Device(), new Device());
    private final List<String> operations = new CopyOnWriteArrayList<>();
    private final Map<String, Runnable> hooksByOperation = new ConcurrentHashMap<>();
    private Disk disk;

    @BeforeEach
    void combineDevices(@TempDir Path root) throws IOException {
        List<Disk> disks = new ArrayList<>();
        for (Device device : devices) {
            disks.add(device.openDisk(Files.createDirectory(root.resolve("device-" + disks.size())), disks.size()));
        }
        disk = CombinedDisk.combineDirectories(disks);
    }

    @Test
    void spreadsFilesOverTheDirectoriesThatHaveSpace() throws IOException {
        devices.get(1).usableBytes = 499;
        for (int index = 0; index < 4; index++) {
            writeFile("temporary", index);
            disk.renameFile("temporary", "file-" + index);
        }

        assertThat(devices).map(device -> device.path.toFile().list().length).containsExactly(2, 0, 2);
        assertThat(disk.listFiles()).containsExactly("file-0", "file-1", "file-2", "file-3");
        assertThat(readFile("file-3")).isEqualTo(3);
        assertThat(disk.getUsableBytes()).isEqualTo(2499);
        assertThatThrownBy(() -> disk.createFile("file-1")).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> disk.openFile("temporary")).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void renameDeletesTheReplacedFileOfAnotherDirectoryOnlyAfterItIsDurable() throws IOException {
        writeFile("file", 1);
        writeFile("temporary", 2);
        operations.clear();

        disk.renameFile("temporary", "file");

        assertThat(readFile("file")).isEqualTo(2);
        assertThat(devices.getFirst().path).isEmptyDirectory();
        assertThat(operations.subList(0, operations.indexOf("deleteFile 0")))
                .containsSubsequence("renameFile 1", "syncDirectory 1");
    }

    @Test
    void pinnedNameSelectsItsDirectoryEvenIfThatIsFull() throws IOException {
        devices.get(1).usableBytes = 0;

        writeFile(disk.pinName("probe", 1), 1);

        assertThat(devices).map(device -> device.path.toFile().list().length).containsExactly(0, 1, 0);
    }

    @Test
    void deletionRemovesEveryFileOfTheName() throws IOException {
        for (Device device : devices) {
            Files.write(device.path.resolve("file"), new byte[1]);
        }
        assertThat(disk.listFiles()).containsExactly("file");

        disk.deleteFile("file");

        assertThat(disk.listFiles()).isEmpty();
    }

    /** A listing or a deletion that skipped the directory would report its rows as erased. */
    @Test
    void failedDirectoryFailsListingsAndDeletionsButHidesNoOtherFile() throws IOException {
        Files.write(devices.get(2).path.resolve("file"), new byte[] {7});
        devices.getFirst().hasFailed = true;

        assertThat(readFile("file")).isEqualTo(7);
        assertThatThrownBy(() -> disk.openFile("other")).hasMessage("Input/output error");
        assertThatThrownBy(disk::listFiles).hasMessage("Input/output error");
        assertThatThrownBy(disk::syncDirectory).hasMessage("Input/output error");
        assertThatThrownBy(() -> disk.deleteFile("other")).hasMessage("Input/output error");
    }

    /** The second rename starts between the first one's rename and its deletions, and runs until it ends or waits. */
    @Test
    void overlappingRenamesToOneNameKeepOneFile() throws Exception {
        writeFile("first", 1);
        writeFile("second", 2);
        FutureTask<Boolean> secondRename = new FutureTask<>(() -> {
            disk.renameFile("second", "file");
            return true;
        });
        runBeforeOperation("syncDirectory 0", secondRename);

        disk.renameFile("first", "file");
        secondRename.get();

        assertThat(disk.listFiles()).containsExactly("file");
        assertThat(readFile("file")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"openFile 1", "listFiles 1"})
    void readerFindsANameThatMovesToADirectoryThatItHasPassed(String operation) throws Exception {
        writeFile("temporary", 2);
        Files.write(devices.get(1).path.resolve("file"), new byte[] {1});
        FutureTask<Boolean> rename = new FutureTask<>(() -> {
            disk.renameFile("temporary", "file");
            return true;
        });
        runBeforeOperation(operation, rename);

        if (operation.startsWith("openFile")) {
            assertThat(readFile("file")).isEqualTo(2);
        } else {
            assertThat(disk.listFiles()).contains("file");
        }
        rename.get();
    }

    /** Delays the next {@code operation} until {@code task} has ended or waits, on another thread. */
    private void runBeforeOperation(String operation, Runnable task) {
        hooksByOperation.put(operation, () -> {
            Thread thread = Thread.ofPlatform().start(task);
            while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
                Thread.yield();
            }
        });
    }

    private void writeFile(String name, int value) throws IOException {
        try (Disk.WritableFile file = disk.createFile(name)) {
            file.appendBytes(ByteBuffer.wrap(new byte[] {(byte) value}));
            file.syncContents();
        }
    }

    private int readFile(String name) throws IOException {
        try (ByteSource source = disk.openFile(name)) {
            ByteBuffer value = ByteBuffer.allocate(1);
            source.readFully(0, value);
            return value.get(0);
        }
    }

    private final class Device {
        private Path path;
        private long usableBytes = 1000;
        private boolean hasFailed;

        Disk openDisk(Path directory, long volumeId) throws IOException {
            path = directory;
            Disk real = new DirectoryDisk(directory);
            return (Disk) Proxy.newProxyInstance(
                    Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (proxy, method, arguments) -> {
                        operations.add(method.getName() + " " + volumeId);
                        Runnable hook = hooksByOperation.remove(method.getName() + " " + volumeId);
                        if (hook != null) {
                            hook.run();
                        }
                        if (hasFailed && method.getExceptionTypes().length > 0) {
                            throw new IOException("Input/output error");
                        }
                        try {
                            return switch (method.getName()) {
                                case "equals" ->
                                    System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                                case "getUsableBytes" -> usableBytes;
                                case "getVolumeId" -> volumeId;
                                default -> method.invoke(real, arguments);
                            };
                        } catch (InvocationTargetException error) {
                            throw error.getCause();
                        }
                    });
        }
    }
}
