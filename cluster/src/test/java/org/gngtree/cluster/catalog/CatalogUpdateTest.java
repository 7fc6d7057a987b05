package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CatalogUpdateTest {
    @Test
    void replicaThatLagsByTooManyBytesReceivesASnapshot() {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        // Entries are compressed, so only random contents make a large one.
        byte[] randomBytes = new byte[1 << 20];
        new Random(1).nextBytes(randomBytes);
        byte[] entry = new LogEntry(
                        1, new MemberCommands.RemoveNode(Base64.getEncoder().encodeToString(randomBytes)))
                .toBytes();
        stateMachine.applyCommand(1, entry);
        Catalog lagging = stateMachine.getCatalog();
        for (int index = 0; index < CatalogStateMachine.MAX_RECENT_BYTES / entry.length; index++) {
            stateMachine.applyCommand(1, entry);
        }
        assertThat(stateMachine
                        .createUpdate(lagging.revision(), lagging.historyHash())
                        .snapshot())
                .isNull();

        stateMachine.applyCommand(1, entry);

        CatalogUpdate update = stateMachine.createUpdate(lagging.revision(), lagging.historyHash());
        assertThat(update.entries()).isEmpty();
        assertThat(update.applyTo(lagging, lagging)).isEqualTo(stateMachine.getCatalog());
    }
}
