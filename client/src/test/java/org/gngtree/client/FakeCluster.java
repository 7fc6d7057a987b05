package org.gngtree.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Creates fake nodes and clients, and closes them together. */
final class FakeCluster implements AutoCloseable {
    private final List<FakeNode> nodes = new ArrayList<>();
    private final List<GngTreeClient> clients = new ArrayList<>();

    FakeNode addNode(FakeNode.Handler handler) throws IOException {
        nodes.add(new FakeNode(handler));
        return nodes.get(nodes.size() - 1);
    }

    /** Returns a client for all nodes, in the order of their creation. */
    GngTreeClient createClient(UnaryOperator<ClientOptions> customizer) {
        clients.add(new GngTreeClient(customizer.apply(
                ClientOptions.create(nodes.stream().map(FakeNode::getEndpoint).toList()))));
        return clients.get(clients.size() - 1);
    }

    GngTreeClient createClient() {
        return createClient(UnaryOperator.identity());
    }

    @Override
    public void close() {
        clients.forEach(GngTreeClient::close);
        nodes.forEach(FakeNode::close);
    }
}
