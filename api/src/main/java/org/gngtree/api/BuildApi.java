package org.gngtree.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations that submit, describe and cancel builds. The contract of {@link ClusterApi} applies. */
public interface BuildApi {
    /** {@code POST /v1/datasets/{name}/builds}: queues a build durably and replies 202. */
    BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey);

    /** {@code GET /v1/builds/{id}}: reads linearizably. */
    BuildStatus getBuild(long buildId);

    /** {@code GET /v1/builds/{id}/profile}: what each node did during a running or recent build. */
    BuildProfile getBuildProfile(long buildId);

    /** {@code GET /v1/builds}: returns {@code {"builds": [...]}} in submission order. */
    List<BuildStatus> listBuilds();

    /** {@code POST /v1/builds/{id}/cancel}: refused once the build has published its version or failed. */
    BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey);

    default BuildStatus cancelBuild(long buildId) {
        return cancelBuild(buildId, null);
    }
}
