package org.gngtree.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.gngtree.api.ExportDirectory;

/** The directory of an export on this machine. */
public final class LocalExportDirectory implements ExportDirectory {
    private final Path path;

    public LocalExportDirectory(Path path) {
        this.path = path;
    }

    @Override
    public String getLocation() {
        return path.toString();
    }

    @Override
    public List<String> listNames() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.getFileName().toString()).toList();
        } catch (NoSuchFileException exception) {
            return List.of();
        } catch (NotDirectoryException exception) {
            throw new IOException(path + ": is not a directory");
        }
    }

    @Override
    public Optional<byte[]> readFile(String name, LongConsumer sizeCheck) throws IOException {
        Path file = path.resolve(name);
        if (!Files.isRegularFile(file)) {
            return Optional.empty();
        }
        ExportDirectory.checkSize(name, Files.size(file), sizeCheck);
        return Optional.of(Files.readAllBytes(file));
    }

    @Override
    public void createFile(String temporaryName, byte[] contents) throws IOException {
        createDirectories(path.toAbsolutePath());
        syncPath(Files.write(path.resolve(temporaryName), contents));
    }

    @Override
    public void renameFile(String temporaryName, String name) throws IOException {
        Files.move(path.resolve(temporaryName), path.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        syncPath(path);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(path.resolve(name));
    }

    /** Fsyncs the parent of each new directory, whose entry a power loss could otherwise drop. */
    private static void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            syncPath(parent);
        }
    }

    private static void syncPath(Path target) throws IOException {
        try (FileChannel channel = FileChannel.open(target)) {
            channel.force(true);
        }
    }
}
