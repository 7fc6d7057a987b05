package org.gngtree.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.VerifyReport;
import org.gngtree.server.monitor.AuditEntry.Result;
import org.junit.jupiter.api.Test;

class AuditEntryTest {
    @Test
    void recordsTheVerifiedVersion() {
        VerifyReport report =
                new VerifyReport(true, 3, 100, 2, 64, "digest", List.of(), List.of(), List.of(), List.of(), List.of());

        assertThat(Result.summarizeResult(report)).isEqualTo(new Result(null, null, null, 3L, null));
    }

    @Test
    void recordsTheDatasetOfASchedule() {
        ScheduleStatus schedule = new ScheduleStatus(
                "d",
                "0 * * * *",
                "UTC",
                new BuildRequest(null, null, null),
                60,
                Instant.EPOCH,
                null,
                null,
                false,
                false,
                null);

        assertThat(Result.summarizeResult(schedule)).isEqualTo(new Result(null, null, "d", null, null));
    }

    /** A submission that repeats its idempotency key can return a committed build. */
    @Test
    void recordsTheVersionOfACommittedBuild() {
        BuildStatus build = new BuildStatus(
                7,
                "d",
                1,
                64,
                100,
                1L,
                Instant.EPOCH,
                BuildState.COMMITTED,
                1,
                "done",
                null,
                3L,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);

        assertThat(Result.summarizeResult(build)).isEqualTo(new Result(7L, null, "d", 3L, null));
    }
}
