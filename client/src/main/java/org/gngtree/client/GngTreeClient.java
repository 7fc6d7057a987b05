package org.gngtree.client;

import java.net.URI;
import java.util.List;
import org.gngtree.api.ClusterApi;

/**
 * The {@link ClusterApi} over HTTP, with failover between endpoints. Thread-safe.
 *
 * <p>A call that gets a 503 or no reply is repeated at the next endpoint until {@link ClientOptions#retryTimeout} has
 * passed. All attempts of a write share one idempotency key, which is generated unless the caller passes one.
 *
 * {@snippet :
 * try (GngTreeClient client = new GngTreeClient(ClientOptions.create(List.of("http://127.0.0.1:7400")))) {
 *     Answer answer = client.runQuery("prints", QueryRequest.createKnn(probe, 10));
 * }
 * }
 */
public final class GngTreeClient
        implements ClusterApi,
                ImportCalls,
                DatasetCalls,
                DeletionCalls,
                ExportCalls,
                BuildCalls,
                ScheduleCalls,
                VectorFileCalls,
                UpgradeCalls,
                TokenCalls,
                QueryCalls,
                CandidatesCalls,
                MemberCalls,
                RecoveryCalls,
                OrphanCalls,
                AutoCloseable {
    private final HttpSender sender;
    private final ClusterConnection connection;

    public GngTreeClient(ClientOptions options) {
        sender = new HttpSender(options);
        connection = new ClusterConnection(new FailoverCaller(options, sender));
    }

    private GngTreeClient(HttpSender sender, ClusterConnection connection) {
        this.sender = sender;
        this.connection = connection;
    }

    /**
     * Returns a view that starts at endpoint {@code endpointIndex}, modulo the endpoint count, and stays there
     * until it fails, also for queries. Views fail over by themselves. They share this client's connections and end when it is closed.
     */
    public ClusterApi withFirstEndpoint(int endpointIndex) {
        return createView(endpointIndex);
    }

    GngTreeClient createView(int endpointIndex) {
        return new GngTreeClient(sender, connection.withFirstEndpoint(endpointIndex));
    }

    List<URI> getEndpoints() {
        return connection.getEndpoints();
    }

    @Override
    public ClusterConnection getConnection() {
        return connection;
    }

    /** Closes the connections. Calls in progress fail. */
    @Override
    public void close() {
        sender.close();
    }
}
