package org.gngtree.system.workload;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gngtree.system.history.Operation;

/** What the clients of one run share. */
record Session(WorkloadOptions options, Recorder recorder, Requests requests, KnownState state, ClientThreads threads)
        implements AutoCloseable {
    /** @param avoidsSilentEndpoints see {@link Recorder#selectEndpoints} */
    static Session open(
            ClusterAccess access, WorkloadOptions options, boolean avoidsSilentEndpoints, Consumer<Operation> listener)
            throws IOException {
        KnownState state = new KnownState(options.dataset());
        return new Session(
                options,
                new Recorder(access, options.dimension(), avoidsSilentEndpoints, listener.andThen(state)),
                new Requests(options.dataset(), options.dimension()),
                state,
                new ClientThreads(options));
    }

    RetryingClient createClient(String name) {
        return new RetryingClient(name, recorder, options);
    }

    /** Divides the endpoints among the clients of one kind, so that each endpoint has at least one. */
    List<String> assignEndpoints(int clientIndex, int clientCount) {
        List<String> endpoints = recorder.getEndpoints();
        return IntStream.iterate(
                        clientIndex % endpoints.size(), index -> index < endpoints.size(), i -> i + clientCount)
                .mapToObj(endpoints::get)
                .toList();
    }

    @Override
    public void close() {
        threads.close();
        recorder.close();
    }
}
