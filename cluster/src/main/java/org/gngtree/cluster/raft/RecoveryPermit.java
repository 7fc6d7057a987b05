package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.TreeMap;
import org.gngtree.core.io.DurableFiles;

/**
 * Lets the first start after a forced recovery proceed without the other members. The permit holds the inode number and
 * the change time of the term file. Every start replaces that file, and a copy of it has another change time.
 */
final class RecoveryPermit {
    /** After that, the recovery may have been given up, and only the other members can show whether they have continued. */
    static final Duration LIFETIME = Duration.ofMinutes(15);

    private RecoveryPermit() {}

    static void writePermit(StorageLayout layout) throws IOException {
        DurableFiles.writeFile(layout.getRecoveryPermitFile(), identifyTermFile(layout));
    }

    /** Deletes the permit, and returns whether it was valid. */
    static boolean consumePermit(StorageLayout layout) throws IOException {
        boolean valid = Files.exists(layout.getRecoveryPermitFile())
                && Files.exists(layout.getTermFile())
                && !hasExpired(layout)
                && Arrays.equals(Files.readAllBytes(layout.getRecoveryPermitFile()), identifyTermFile(layout));
        Files.deleteIfExists(layout.getRecoveryPermitFile());
        return valid;
    }

    private static boolean hasExpired(StorageLayout layout) throws IOException {
        Instant writeTime =
                Files.getLastModifiedTime(layout.getRecoveryPermitFile()).toInstant();
        return Duration.between(writeTime, Instant.now()).abs().compareTo(LIFETIME) > 0;
    }

    private static byte[] identifyTermFile(StorageLayout layout) throws IOException {
        return new TreeMap<>(Files.readAttributes(layout.getTermFile(), "unix:ino,ctime"))
                .toString()
                .getBytes(StandardCharsets.UTF_8);
    }
}
