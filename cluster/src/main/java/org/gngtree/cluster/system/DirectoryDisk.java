package org.gngtree.cluster.system;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.core.data.ByteSource;
import org.gngtree.core.io.AppendableFile;
import org.gngtree.core.io.DirectChannel;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.core.io.FileByteSource;

/** The production disk: one directory of the local file system. */
public final class DirectoryDisk implements Disk {

    private final Path directory;
    private final FileStore fileStore;
    private final long blockBytes;
    private final long volumeId;
    private final long machineMemoryBytes =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

    /** Uses {@code directory}, which must exist. */
    public DirectoryDisk(Path directory) throws IOException {
        this.directory = directory.toRealPath();
        this.fileStore = Files.getFileStore(directory);
        this.blockBytes = fileStore.getBlockSize();
        this.volumeId = (Long) Files.getAttribute(directory, "unix:dev");
    }

    @Override
    public WritableFile createFile(String name) throws IOException {
        return new NewFile(resolveFile(name), blockBytes);
    }

    @Override
    public WritableFile createCachedFile(String name) throws IOException {
        return new NewFile(resolveFile(name), 0);
    }

    @Override
    public ByteSource openFile(String name) throws IOException {
        return FileByteSource.openMappable(resolveFile(name), System::nanoTime);
    }

    @Override
    public ByteSource openUncached(String name) throws IOException {
        Optional<DirectChannel> channel = DirectChannel.tryOpen(resolveFile(name), StandardOpenOption.READ, blockBytes);
        return channel.isPresent() ? channel.get() : openFile(name);
    }

    @Override
    public void renameFile(String source, String target) throws IOException {
        Files.move(resolveFile(source), resolveFile(target), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(resolveFile(name));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        DurableFiles.syncPath(directory);
    }

    @Override
    public long getUsableBytes() throws IOException {
        return fileStore.getUsableSpace();
    }

    @Override
    public long getVolumeId() {
        return volumeId;
    }

    @Override
    public long getMachineMemoryBytes() {
        return machineMemoryBytes;
    }

    private Path resolveFile(String name) throws IOException {
        Path file = directory.resolve(name).normalize();
        if (!directory.equals(file.getParent())) {
            throw new IOException("file name '%s' is not an entry of directory %s".formatted(name, directory));
        }
        return file;
    }

    private static final class NewFile extends AppendableFile implements WritableFile {
        NewFile(Path path, long blockBytes) throws IOException {
            super(path, blockBytes);
        }
    }
}
