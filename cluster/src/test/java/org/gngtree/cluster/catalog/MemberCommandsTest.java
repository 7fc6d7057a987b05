package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.NodeDescriptor;
import org.junit.jupiter.api.Test;

class MemberCommandsTest {
    private final CatalogFixture fixture = new CatalogFixture();

    /** A node can compute {@code minWorkerCount} before the catalog has a replica count. */
    @Test
    void drainKeepsTheReplicaCountOfTheCatalogDespiteALowerMinWorkerCount() {
        fixture.applyCommand(new MemberCommands.RegisterNodes(Stream.of("a", "b", "c")
                .map(name ->
                        new Registration(new NodeDescriptor(name, NodeRole.WORKER, "z", "h:1", "http://h"), 1, null))
                .toList()));
        fixture.applyCommand(new MemberCommands.InitializeReplicaCount(3));

        assertThatThrownBy(() -> fixture.applyCommand(new MemberCommands.SetDraining("key", "a", true, 1)))
                .hasMessageContaining("would leave 2 workers for 3 replicas");
    }
}
