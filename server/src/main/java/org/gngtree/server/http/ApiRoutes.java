package org.gngtree.server.http;

import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ClusterApi;

/** Maps each route to its method of {@link ClusterApi}. */
final class ApiRoutes {
    private ApiRoutes() {}

    static List<Route> createRoutes(ClusterApi api) {
        return Stream.of(
                        ImportRoutes.createRoutes(api),
                        DatasetRoutes.createRoutes(api),
                        DeletionRoutes.createRoutes(api),
                        ExportRoutes.createRoutes(api),
                        BuildRoutes.createRoutes(api),
                        ScheduleRoutes.createRoutes(api),
                        QueryRoutes.createRoutes(api),
                        CandidatesRoutes.createRoutes(api),
                        OrphanRoutes.createRoutes(api),
                        UpgradeRoutes.createRoutes(api),
                        TokenRoutes.createRoutes(api),
                        RecoveryRoutes.createRoutes(api),
                        VectorFileRoutes.createRoutes(api),
                        MemberRoutes.createRoutes(api))
                .flatMap(List::stream)
                .toList();
    }
}
