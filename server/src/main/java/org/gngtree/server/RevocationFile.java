package org.gngtree.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.gngtree.cluster.config.Revocations;
import org.gngtree.cluster.runtime.Scheduler;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.server.config.VersionedJson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link Revocations} in the data directory, so that a restarted node enforces them before it has the catalog. Thread-safe. */
final class RevocationFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final Path file;
    private final Scheduler scheduler;
    private final Semaphore writePermit = new Semaphore(1);
    private volatile Revocations stored;
    private volatile Revocations latest;

    RevocationFile(Path file, Scheduler scheduler) {
        this.file = file;
        this.scheduler = scheduler;
        stored = readFile(file);
        latest = stored;
    }

    Revocations getStored() {
        return stored;
    }

    /** Stores {@code revocations} in the background, and retries while the disk is full or failing. */
    void startWrite(Revocations revocations) {
        latest = revocations;
        scheduler.startThread(() -> {
            while (!Tasks.tryAction(
                    "Writing " + file,
                    () -> Tasks.runWithPermit(
                            writePermit, () -> scheduler.runWork(Scheduler.WorkClass.DISK, this::writeLatest)))) {
                new Tasks(scheduler).sleep(RETRY_DELAY);
            }
        });
    }

    private boolean writeLatest() throws IOException {
        Revocations revocations = latest;
        if (!revocations.equals(stored)) {
            VersionedJson.writeFile(file, new Contents(FORMAT_VERSION, revocations));
            stored = revocations;
        }
        return true;
    }

    /** A damaged file must not keep a node from starting. The catalog restores it. */
    private static Revocations readFile(Path file) {
        try {
            return Files.exists(file)
                    ? VersionedJson.readFile(file, Contents.class, FORMAT_VERSION)
                            .revocations()
                    : Revocations.NONE;
        } catch (IOException error) {
            LOGGER.warn("Ignoring {}: {}", file, error.toString());
            return Revocations.NONE;
        }
    }

    record Contents(int formatVersion, Revocations revocations) {}
}
