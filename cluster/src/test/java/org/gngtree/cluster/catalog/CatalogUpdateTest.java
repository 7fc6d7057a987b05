package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.NodeDescriptor;
import org.junit.jupiter.api.Test;

class CatalogUpdateTest {
    @Test
    void startingNodesShareOneSnapshotUntilTheLaterEntriesAreLarge() {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        IntStream.range(0, 500).forEach(index -> registerWorker(stateMachine, index));
        CatalogUpdate first = stateMachine.createUpdate(0, 0, Supplier::get);

        registerWorker(stateMachine, 500);
        CatalogUpdate second = stateMachine.createUpdate(0, 0, Supplier::get);
        assertThat(second.snapshot()).isSameAs(first.snapshot());
        assertThat(second.applyTo(Catalog.EMPTY)).isEqualTo(stateMachine.getCatalog());

        IntStream.range(501, 600).forEach(index -> registerWorker(stateMachine, index));
        assertThat(stateMachine.createUpdate(0, 0, Supplier::get).entries()).isEmpty();
    }

    @Test
    void replicaThatLagsByTooManyBytesReceivesASnapshot() {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        // Entries are compressed, so only random contents make a large one.
        byte[] randomBytes = new byte[1 << 20];
        new Random(1).nextBytes(randomBytes);
        byte[] entry = new LogEntry(
                        1,
                        1L,
                        new MemberCommands.RemoveNode("key", Base64.getEncoder().encodeToString(randomBytes)))
                .toBytes();
        stateMachine.applyCommand(1, entry);
        Catalog lagging = stateMachine.getCatalog();
        for (int index = 0; index < CatalogStateMachine.MAX_RECENT_BYTES / entry.length; index++) {
            stateMachine.applyCommand(1, entry);
        }
        assertThat(stateMachine
                        .createUpdate(lagging.revision(), lagging.historyHash(), Supplier::get)
                        .snapshot())
                .isNull();

        stateMachine.applyCommand(1, entry);

        CatalogUpdate update = stateMachine.createUpdate(lagging.revision(), lagging.historyHash(), Supplier::get);
        assertThat(update.entries()).isEmpty();
        assertThat(update.applyTo(lagging)).isEqualTo(stateMachine.getCatalog());
    }

    @Test
    void commandsAreAppliedWhileASnapshotIsEncoded() {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        registerWorker(stateMachine, 0);
        Catalog requested = stateMachine.getCatalog();
        Supplier<byte[]> logEncoder = stateMachine.captureSnapshot();

        CatalogUpdate update = stateMachine.createUpdate(0, 0, encoder -> {
            assertThat(CompletableFuture.runAsync(() -> registerWorker(stateMachine, 1)))
                    .succeedsWithin(Duration.ofMinutes(1));
            return encoder.get();
        });

        assertThat(update.applyTo(Catalog.EMPTY)).isEqualTo(requested);
        assertThat(logEncoder.get()).isEqualTo(update.snapshot());
    }

    @Test
    void decodedCatalogsShareEqualStrings() {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        registerWorker(stateMachine, 0);

        Catalog replica = stateMachine.createUpdate(0, 0, Supplier::get).applyTo(Catalog.EMPTY);

        assertThat(replica.members().firstKey())
                .isSameAs(replica.requireMember("worker-0").descriptor().name())
                .isSameAs(stateMachine.getCatalog().members().firstKey());
    }

    private static void registerWorker(CatalogStateMachine stateMachine, int index) {
        var descriptor = new NodeDescriptor("worker-" + index, NodeRole.WORKER, "zone", "host:1", "http://host");
        stateMachine.applyCommand(
                1,
                new LogEntry(1, 1L, new MemberCommands.RegisterNodes(List.of(new Registration(descriptor, 1, null))))
                        .toBytes());
    }
}
