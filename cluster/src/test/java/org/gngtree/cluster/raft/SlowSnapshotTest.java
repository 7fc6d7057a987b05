package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The decoding of a large snapshot takes longer than the watchdog allows a hung disk. */
class SlowSnapshotTest {
    private static final Duration DECODING_DURATION =
            MemberWatchdog.CHECK_INTERVAL.multipliedBy(MemberWatchdog.FAILURE_CHECK_COUNT * 5 / 4);

    @Test
    void emptyMemberRejoinsAfterASlowDecoding(@TempDir Path root) throws IOException {
        try (LoopbackGroup group = new LoopbackGroup(root, 3)) {
            int erased = (group.startGroup(1) + 1) % 3;
            group.commitCommands((int) RatisSettings.SNAPSHOT_ENTRY_COUNT, 1000);
            for (int index : group.listOthers(erased)) {
                File logDirectory = group.getLayout(index).getLogDirectory().toFile();
                LoopbackGroup.waitUntil(
                        "the first segment is purged",
                        () -> Stream.of(logDirectory.list()).noneMatch(name -> name.startsWith("log_0-")));
            }
            group.stopMembers(erased);
            group.eraseDisk(erased);
            group.isolateMember(erased);
            group.startMembers(erased);

            CompletableFuture<Void> decoding = group.getStateMachine(erased).blockDecoding();
            try {
                group.healLinks();
                LoopbackGroup.waitUntil("the member decodes a snapshot", () -> decoding.getNumberOfDependents() > 0);
                LoopbackGroup.sleepMillis(DECODING_DURATION.toMillis());
                assertThat(group.hasFailed(erased)).isFalse();
            } finally {
                decoding.complete(null);
            }

            group.awaitConvergence();
        }
    }
}
