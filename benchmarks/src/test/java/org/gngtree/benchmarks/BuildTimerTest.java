package org.gngtree.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.gngtree.api.Answer;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildState;
import org.gngtree.api.BuildStatus;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.QueryRequest;
import org.gngtree.benchmarks.report.RebuildReport;
import org.junit.jupiter.api.Test;

class BuildTimerTest {
    private final List<Object> idempotencyKeys = new ArrayList<>();
    private final List<QueryRequest> queries = new ArrayList<>();

    @Test
    void retriesSubmissionWithOneKeyAndQueriesTheNewVersion() throws InterruptedException {
        Iterator<BuildState> states =
                List.of(BuildState.RUNNING, BuildState.COMMITTED).iterator();
        RebuildReport report = timeBuild(states::next, Duration.ofMinutes(5));

        assertThat(report.wallSeconds()).isPositive();
        assertThat(idempotencyKeys).hasSize(2).containsOnly(idempotencyKeys.getFirst());
        assertThat(queries).extracting(QueryRequest::minVersion).containsExactly(7L);
    }

    @Test
    void reportsNoTimeForFailedBuild() throws InterruptedException {
        RebuildReport report = timeBuild(() -> BuildState.FAILED, Duration.ofMinutes(5));

        assertThat(report.wallSeconds()).isNull();
        assertThat(report.build().state()).isEqualTo(BuildState.FAILED);
    }

    @Test
    void reportsNoTimeAfterTimeout() throws InterruptedException {
        RebuildReport report = timeBuild(() -> BuildState.RUNNING, Duration.ofSeconds(2));

        assertThat(report.wallSeconds()).isNull();
        assertThat(queries).isEmpty();
    }

    /** Times a build whose first submission fails with a retryable error. */
    private RebuildReport timeBuild(Supplier<BuildState> states, Duration timeout) throws InterruptedException {
        ClusterApi api = FakeApi.createApi(Map.of(
                "getDataset", _ -> new DatasetStatus("prints", 2, 10, 2, List.of(), false, List.of(), 1, 1),
                "submitBuild",
                        arguments -> {
                            idempotencyKeys.add(arguments[2]);
                            if (idempotencyKeys.size() == 1) {
                                throw new ApiException(ErrorCode.UNAVAILABLE, "no leader");
                            }
                            return createStatus(BuildState.QUEUED);
                        },
                "getBuild", _ -> createStatus(states.get()),
                "runQuery",
                        arguments -> {
                            queries.add((QueryRequest) arguments[1]);
                            return new Answer(7, new long[0], null, 0);
                        }));
        return new BuildTimer(api, timeout, _ -> {}).timeBuild("prints", new BuildRequest(null, null, null));
    }

    private static BuildStatus createStatus(BuildState state) {
        Long version = state == BuildState.COMMITTED ? 7L : null;
        return new BuildStatus(
                3,
                "prints",
                1,
                1024,
                10,
                1L,
                Instant.EPOCH,
                state,
                0,
                "scan",
                null,
                version,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }
}
