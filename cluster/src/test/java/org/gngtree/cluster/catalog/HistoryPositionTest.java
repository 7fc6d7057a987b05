package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two logs share a prefix and then continue under different leaders, in the same term and with equal commands. */
class HistoryPositionTest {
    @Test
    void catalogIncludesExactlyThePositionsOfItsOwnHistory() {
        Catalog restored = applyEntries(null, 5L, 9L, 9L, 9L);

        assertThat(restored.includesPosition(Catalog.EMPTY.findPosition())).isTrue();
        assertThat(restored.includesPosition(applyEntries((Long) null).findPosition()))
                .isTrue();
        assertThat(restored.includesPosition(applyEntries(null, 5L).findPosition()))
                .isTrue();
        assertThat(restored.includesPosition(restored.findPosition())).isTrue();

        assertThat(restored.includesPosition(applyEntries(null, null).findPosition()))
                .isFalse();
        assertThat(restored.includesPosition(applyEntries(null, 5L, 5L).findPosition()))
                .isFalse();
        assertThat(restored.includesPosition(applyEntries(null, 5L, 7L).findPosition()))
                .isFalse();
        assertThat(restored.includesPosition(
                        applyEntries(null, 5L, 9L, 9L, 9L, 9L).findPosition()))
                .isFalse();
    }

    @Test
    void positionBeforeTheRememberedLeadersIsAccepted() {
        Catalog catalog = applyEntries(
                LongStream.rangeClosed(1, Catalog.MAX_LEADER_COUNT + 2).boxed().toArray(Long[]::new));

        assertThat(catalog.leaderStarts()).hasSize(Catalog.MAX_LEADER_COUNT);
        assertThat(catalog.includesPosition(new HistoryPosition(2, 2))).isTrue();
        assertThat(catalog.includesPosition(new HistoryPosition(2, 3))).isFalse();
    }

    private static Catalog applyEntries(Long... leaderIds) {
        CatalogStateMachine stateMachine = new CatalogStateMachine();
        for (Long leaderId : leaderIds) {
            stateMachine.applyCommand(1, new LogEntry(1, leaderId, new AgeHistory()).toBytes());
        }
        stateMachine.restoreSnapshot(stateMachine.captureSnapshot().get());
        return stateMachine.getCatalog();
    }
}
