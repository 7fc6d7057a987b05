package org.gngtree.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.ingest.ImportSupervisor;
import org.gngtree.cluster.rpc.LoopbackTransport;
import org.gngtree.cluster.rpc.Rpc;
import org.gngtree.cluster.runtime.ClusterIdentity;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The code {@code overloaded} promises that a request had no effect, which an earlier attempt may have had. */
class LeaderCallTest {
    private static final String ADDRESS = "leader:1";

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @ParameterizedTest
    @CsvSource({"0, OVERLOADED", "1, UNAVAILABLE"})
    void onlyARefusedFirstAttemptHadNoEffect(int unknownOutcomeCount, ErrorCode expectedCode, @TempDir Path directory)
            throws IOException {
        Rpc rpc = new Rpc(ADDRESS, new LoopbackTransport(), new Tasks(scheduler), 1L << 30);
        AtomicInteger attemptCount = new AtomicInteger();
        rpc.registerHandler(ImportSupervisor.LIST, _ -> {
            throw new ApiException(
                    attemptCount.getAndIncrement() < unknownOutcomeCount ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED,
                    "no result");
        });
        rpc.startListening("leader", CompletableFuture.completedFuture(true));
        HistoryMarker marker =
                new HistoryMarker(new DirectoryDisk(directory), scheduler, new ClusterIdentity(UUID.randomUUID()));
        CatalogClient client = new CatalogClient("leader", 0, List.of(ADDRESS), scheduler, rpc, marker);

        assertThatThrownBy(() -> client.callLeader(ImportSupervisor.LIST, true))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
