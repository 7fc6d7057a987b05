package org.gngtree.cluster.membership;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Supplier;
import org.gngtree.api.ApiException;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.rpc.RpcMethod;
import org.gngtree.cluster.runtime.Tasks;

/** Tells the leader the size of a file that an import has failed to store, which the catalog does not show. */
public final class ImportWrites {
    /** Needs feature level 2. */
    public static final RpcMethod<LeaderRequest<Failure>, Boolean> REPORT_FAILURE = LeaderRequest.defineMethod(
            "leader.report-import-failure", Duration.ofSeconds(10), Failure.class, Boolean.class);

    private ImportWrites() {}

    /** Returns the result of {@code write}, which stores or replicates a file of {@code fileBytes} for import {@code importId}. */
    public static <T> T runReportingFailure(NodeContext node, long importId, long fileBytes, Supplier<T> write) {
        try {
            return write.get();
        } catch (ApiException | UncheckedIOException error) {
            if (node.getCatalog().resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                node.scheduler()
                        .startThread(() -> Tasks.tryAction(
                                "Reporting a failed write of import " + importId,
                                () -> node.catalogClient()
                                        .callLeader(REPORT_FAILURE, new Failure(importId, fileBytes))));
            }
            throw error;
        }
    }

    /** A file that was not stored, for any reason. */
    public record Failure(long importId, long fileBytes) {}
}
