package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackupHoldsTest {
    /** The first interval after a backup can be arbitrarily short, so six hours take seven. */
    @Test
    void laterBackupDoesNotProlongTheLifeOfAReplacedFile() {
        BackupHolds.Hold renewed = new BackupHolds.Hold(
                0,
                new BackupHolds.Hold(2, new TreeMap<>())
                        .withFiles(Stream.of("old"))
                        .fileAges());
        BackupHolds holds = new BackupHolds(new TreeMap<>(Map.of("prints", renewed.withFiles(Stream.of("new")))));

        for (int intervalCount = 1; intervalCount <= 6; intervalCount++) {
            holds = holds.advanceAge();
            assertThat(holds.holdsFile("old")).isEqualTo(intervalCount <= 4);
            assertThat(holds.holdsFile("new")).isTrue();
        }
        assertThat(holds.advanceAge()).isNull();
    }
}
