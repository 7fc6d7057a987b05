package org.gngtree.client;

import org.gngtree.api.OrphanApi;
import org.gngtree.api.OrphanList;
import org.gngtree.api.OrphanedRows;

/** The {@link OrphanApi} over HTTP, as a part of {@link GngTreeClient}. */
public sealed interface OrphanCalls extends OrphanApi permits GngTreeClient {
    ClusterConnection getConnection();

    @Override
    default OrphanList listOrphanedFiles() {
        return getConnection().fetchRecord(ApiCall.create("GET", "/v1/orphans"), OrphanList.class);
    }

    @Override
    default OrphanedRows readOrphanedRows(String nodeName, String fileName, int firstRow) {
        ApiCall call = ApiCall.create(
                "GET", "/v1/nodes/" + ApiCall.encodeName(nodeName) + "/orphans/" + ApiCall.encodeName(fileName));
        return getConnection().fetchRecord(call.withParameter("first_row", (long) firstRow), OrphanedRows.class);
    }

    @Override
    default OrphanList purgeOrphanedFiles(long ownerId) {
        return getConnection().fetchRecord(ApiCall.create("DELETE", "/v1/orphans/" + ownerId), OrphanList.class);
    }
}
