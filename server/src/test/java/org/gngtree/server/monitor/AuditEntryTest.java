package org.gngtree.server.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.gngtree.api.ApiJson;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.CandidateList;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.Deletion;
import org.gngtree.api.ScheduleStatus;
import org.gngtree.api.Update;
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
    void distinguishesAnEditFromItsDryRun() {
        assertThat(formatResult(new Update("d", 4, 7, Deletion.State.DRY_RUN)))
                .isEqualTo("{'dataset':'d','revision':4,'dry_run':true}");
        assertThat(formatResult(new Update("d", 5, 7, Deletion.State.PENDING)))
                .isEqualTo("{'dataset':'d','hit_count':7,'revision':5,'dry_run':false}");
        assertThat(formatResult(new Deletion("d", 5, 7, Deletion.State.DRY_RUN)))
                .isEqualTo("{'dataset':'d','revision':5,'dry_run':true}");
        assertThat(formatResult(new Deletion("d", 6, 7, Deletion.State.COMPLETE)))
                .isEqualTo("{'dataset':'d','hit_count':7,'revision':6,'dry_run':false}");
    }

    @Test
    void recordsTheRowsThatACommitHasReplaced() {
        DatasetStatus status = new DatasetStatus(
                "d", 2, 90, 2, List.of(), false, List.of(), 1, 5, 1, null, List.of(), 0, null, null, 7L, null);

        assertThat(formatResult(status)).isEqualTo("{'dataset':'d','revision':5,'deleted_row_count':7}");
    }

    @Test
    void recordsTheRevisionOfASearch() {
        assertThat(formatResult(new CandidateList(3, 5L, List.of(), 0, null, null)))
                .isEqualTo("{'version':3,'hit_count':0,'revision':5}");
    }

    private static String formatResult(Object reply) {
        return ApiJson.MAPPER.writeValueAsString(Result.summarizeResult(reply)).replace('"', '\'');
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
