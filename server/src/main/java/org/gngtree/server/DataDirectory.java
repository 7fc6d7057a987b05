package org.gngtree.server;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.server.config.PrivateFiles;
import org.gngtree.server.config.VersionedJson;

/** The data directory of a node. It belongs to one node of one cluster, and one process at a time can open it. */
public final class DataDirectory implements Closeable {
    private static final int FORMAT_VERSION = 1;
    private static final String IDENTITY_FILE = "identity.json";
    private static final String LOCK_FILE = "node.lock";
    private static final String ID_PREFIX = "id-";
    private static final String STAMP_PREFIX = "stamp-";

    private final Path path;
    private final FileChannel lockChannel;

    private DataDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    /** Locks the directory and checks its identity. A missing or unused directory is initialized. */
    static DataDirectory open(Path path, UUID clusterId, String nodeName) throws IOException {
        PrivateFiles.createDirectories(path);
        var directory = new DataDirectory(
                path, FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            directory.acquireLock();
            directory.ensureIdentity(new Identity(FORMAT_VERSION, clusterId, nodeName));
            PrivateFiles.createDirectories(directory.getBlobDirectory());
            PrivateFiles.createDirectories(directory.getRaftDirectory());
            PrivateFiles.createDirectories(directory.getAuditDirectory());
        } catch (IOException exception) {
            directory.close();
            throw exception;
        }
        return directory;
    }

    /** Returns whether another process has the directory open. A node that starts during the call fails. */
    public static boolean isInUse(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
            return channel.tryLock() == null;
        } catch (NoSuchFileException exception) {
            return false;
        }
    }

    /**
     * Throws if this process would replace the files of another user in {@code path} with files of root. A temporary file
     * shows the owner of new files, because a file system may map user ids.
     */
    static void checkFileOwner(Path path) throws IOException {
        Path identityFile = path.resolve(IDENTITY_FILE);
        if (!Files.exists(identityFile) || isOwnedByRoot(identityFile)) {
            return;
        }
        Path temporaryFile = Files.createTempFile(path, "owner-", ".tmp");
        try {
            if (isOwnedByRoot(temporaryFile)) {
                throw new IOException(
                        "the files in data directory %s belong to user %s, who could not use files of root; run this command as that user or, if the node runs as root, first change their owner"
                                .formatted(path, Files.getOwner(identityFile).getName()));
            }
        } finally {
            Files.delete(temporaryFile);
        }
    }

    /** Returns the {@code cluster_id} of the configuration to which the directory belongs. */
    static UUID readConfiguredId(Path path) throws IOException {
        return VersionedJson.readFile(path.resolve(IDENTITY_FILE), Identity.class, FORMAT_VERSION)
                .clusterId();
    }

    void writeIdentity(UUID configuredId, String nodeName) throws IOException {
        VersionedJson.writeFile(path.resolve(IDENTITY_FILE), new Identity(FORMAT_VERSION, configuredId, nodeName));
    }

    /** Returns a durable id that is none of {@code usedIds}. It is the name of an empty file, which also fits a full disk. */
    String ensureId(Set<String> usedIds) throws IOException {
        Optional<Path> found = DurableFiles.listDirectory(path).stream()
                .filter(file -> file.getFileName().toString().startsWith(ID_PREFIX))
                .min(Comparator.naturalOrder());
        Path file = path.resolve(ID_PREFIX + UUID.randomUUID());
        if (found.isEmpty()) {
            Files.createFile(file);
        } else if (usedIds.contains(parseId(found.get()))) {
            Files.move(found.get(), file);
        } else {
            file = found.get();
        }
        DurableFiles.syncPath(path);
        return parseId(file);
    }

    /**
     * Returns the empty file that {@link #writeStamp} creates. Its name has the inode and the creation time of the lock file, which a copy
     * of the directory does not keep, and the {@code directoryCount} of the node.
     */
    Path computeStampFile(int directoryCount) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(path.resolve(LOCK_FILE), "unix:ino,creationTime");
        return path.resolve(STAMP_PREFIX
                + Integer.toHexString(Objects.hash(
                        attributes.get("ino"), String.valueOf(attributes.get("creationTime")), directoryCount)));
    }

    /** Replaces all stamps with the {@link #computeStampFile}. */
    void writeStamp(int directoryCount) throws IOException {
        for (Path file : DurableFiles.listDirectory(path)) {
            if (file.getFileName().toString().startsWith(STAMP_PREFIX)) {
                Files.delete(file);
            }
        }
        Files.createFile(computeStampFile(directoryCount));
        DurableFiles.syncPath(path);
    }

    private static String parseId(Path file) {
        return file.getFileName().toString().substring(ID_PREFIX.length());
    }

    Path getPath() {
        return path;
    }

    Path getBlobDirectory() {
        return path.resolve("blobs");
    }

    Path getRaftDirectory() {
        return path.resolve("raft");
    }

    Path getRevocationFile() {
        return path.resolve("revocations.json");
    }

    Path getAuditDirectory() {
        return path.resolve("audit");
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private void acquireLock() throws IOException {
        String message = "data directory %s is in use by a running node".formatted(path);
        try {
            if (lockChannel.tryLock() == null) {
                throw new IOException(message);
            }
        } catch (OverlappingFileLockException lockedByThisProcess) {
            throw new IOException(message, lockedByThisProcess);
        }
    }

    private void ensureIdentity(Identity expected) throws IOException {
        Path file = path.resolve(IDENTITY_FILE);
        if (Files.exists(file)) {
            Identity actual = VersionedJson.readFile(file, Identity.class, FORMAT_VERSION);
            if (!actual.equals(expected)) {
                throw new IOException("data directory %s belongs to %s of cluster %s, not to %s of cluster %s"
                        .formatted(
                                path,
                                actual.nodeName(),
                                actual.clusterId(),
                                expected.nodeName(),
                                expected.clusterId()));
            }
        } else if (hasEntries(getBlobDirectory()) || hasEntries(getRaftDirectory())) {
            throw new IOException(
                    "data directory %s contains data but no %s; restore that file, or use an empty directory"
                            .formatted(path, IDENTITY_FILE));
        } else {
            VersionedJson.writeFile(file, expected);
        }
    }

    private static boolean isOwnedByRoot(Path file) throws IOException {
        return Files.getAttribute(file, "unix:uid").equals(0);
    }

    private static boolean hasEntries(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.findAny().isPresent();
        }
    }

    record Identity(int formatVersion, UUID clusterId, String nodeName) {}
}
