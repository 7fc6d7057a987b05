package org.gngtree.client;

import java.util.List;
import org.gngtree.api.BuildApi;
import org.gngtree.api.BuildProfile;
import org.gngtree.api.BuildRequest;
import org.gngtree.api.BuildStatus;
import org.jspecify.annotations.Nullable;

/** The {@link BuildApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface BuildCalls extends BuildApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default BuildStatus submitBuild(String dataset, BuildRequest request, @Nullable String idempotencyKey) {
        ApiCall call = ApiCall.createForDataset("POST", dataset, "/builds").withJson(request);
        return getConnection().getDatasetCaller().fetchBuild(call.withIdempotencyKey(idempotencyKey));
    }

    @Override
    default BuildStatus getBuild(long buildId) {
        return getConnection().getDatasetCaller().fetchBuild(ApiCall.create("GET", "/v1/builds/" + buildId));
    }

    @Override
    default BuildProfile getBuildProfile(long buildId) {
        return getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/builds/" + buildId + "/profile"), BuildProfile.class);
    }

    @Override
    default List<BuildStatus> listBuilds() {
        record BuildList(List<BuildStatus> builds) {}
        List<BuildStatus> builds = getConnection()
                .fetchRecord(ApiCall.create("GET", "/v1/builds"), BuildList.class)
                .builds();
        builds.forEach(getConnection().getDatasetCaller()::recordBuild);
        return builds;
    }

    @Override
    default BuildStatus cancelBuild(long buildId, @Nullable String idempotencyKey) {
        return getConnection()
                .fetchRecord(
                        ApiCall.create("POST", "/v1/builds/" + buildId + "/cancel")
                                .withIdempotencyKey(idempotencyKey),
                        BuildStatus.class);
    }
}
