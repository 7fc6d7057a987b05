package org.gngtree.system.harness;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.gngtree.system.check.FileTrees;

/** The data directory of one node, as an operator or a failing device can change it. */
public final class NodeDisk {
    private final Path directory;
    private final Path copyDirectory;
    private final Path traceFile;
    private final Map<Path, String> damagedHashes = new HashMap<>();

    NodeDisk(Path nodeDirectory) {
        this.directory = nodeDirectory.resolve("data");
        this.copyDirectory = nodeDirectory.resolve("copy");
        this.traceFile = nodeDirectory.resolve("write-trace.txt");
    }

    static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    Path getDirectory() {
        return directory;
    }

    Path getBlobDirectory() {
        return directory.resolve("blobs");
    }

    Path getTraceFile() {
        return traceFile;
    }

    /** Returns the blob files whose names match {@code pattern}. The node may be running. */
    public List<Path> listBlobs(String pattern) {
        File[] files = getBlobDirectory().toFile().listFiles((_, name) -> name.matches(pattern));
        return files == null
                ? List.of()
                : Arrays.stream(files).map(File::toPath).sorted().toList();
    }

    /** Returns the non-empty files of a stopped coordinator's consensus state. */
    public List<Path> listRaftFiles() throws IOException {
        return listFiles(directory.resolve("raft")).stream()
                .filter(file -> file.toFile().length() > 0)
                .toList();
    }

    /** Returns the names of a coordinator's log directories, of which it has one. */
    public List<String> listClusterIds() {
        return List.of(directory.resolve("raft").toFile().list((_, name) -> name.matches("[-0-9a-f]{36}")));
    }

    /** Hashes the index files, row files and manifests, except those that still have the damage that this object did. */
    public Map<String, String> hashVersionFiles() throws IOException {
        Map<String, String> hashes = new TreeMap<>();
        for (Path file : listBlobs("\\d+-(index|rows|manifest)-.*")) {
            computeHash(file)
                    .filter(hash -> !hash.equals(damagedHashes.get(file)))
                    .ifPresent(hash -> hashes.put(file.getFileName().toString(), hash));
        }
        return hashes;
    }

    /** Inverts one byte at {@code offset}, in place, so that open descriptors see the damage. */
    public void corruptFile(Path file, long offset) throws IOException {
        damageFile(file, channel -> {
            ByteBuffer value = ByteBuffer.allocate(1);
            channel.read(value, offset);
            channel.write(ByteBuffer.wrap(new byte[] {(byte) ~value.get(0)}), offset);
        });
    }

    public void truncateFile(Path file, long size) throws IOException {
        damageFile(file, channel -> channel.truncate(size));
    }

    /** Returns the damaged blobs that the node has neither replaced nor deleted. */
    public List<Path> findDamagedBlobs() throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path file : listBlobs(".*")) {
            if (damagedHashes.containsKey(file) && computeHash(file).equals(Optional.of(damagedHashes.get(file)))) {
                files.add(file);
            }
        }
        return files;
    }

    /** Requires a stopped node. */
    public int discardUnsyncedWrites() throws IOException {
        return WriteTrace.discardUnsyncedWrites(traceFile, directory);
    }

    /** Requires a stopped node. */
    public void eraseFiles() throws IOException {
        FileTrees.deleteTree(directory);
        Files.deleteIfExists(traceFile);
    }

    /** Requires a stopped or paused node. */
    public void saveCopy() throws IOException {
        FileTrees.deleteTree(copyDirectory);
        for (Path file : listFiles(directory)) {
            Path target = copyDirectory.resolve(directory.relativize(file));
            Files.createDirectories(target.getParent());
            Files.copy(file, target);
        }
    }

    /** Requires a stopped node. */
    public void restoreCopy() throws IOException {
        eraseFiles();
        Files.move(copyDirectory, directory);
    }

    void deleteAll() throws IOException {
        eraseFiles();
        FileTrees.deleteTree(copyDirectory);
    }

    private void damageFile(Path file, Damage damage) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            damage.applyTo(channel);
            ByteBuffer contents = ByteBuffer.allocate((int) channel.size());
            channel.read(contents, 0);
            damagedHashes.put(file, computeHash(contents.array()));
        } catch (NoSuchFileException deleted) {
            damagedHashes.remove(file);
        }
    }

    private static Optional<String> computeHash(Path file) throws IOException {
        try {
            return Optional.of(computeHash(Files.readAllBytes(file)));
        } catch (NoSuchFileException deleted) {
            return Optional.empty();
        }
    }

    private static String computeHash(byte[] contents) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(contents));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @FunctionalInterface
    private interface Damage {
        void applyTo(FileChannel channel) throws IOException;
    }
}
