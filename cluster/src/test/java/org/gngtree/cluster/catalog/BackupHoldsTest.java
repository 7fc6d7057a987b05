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
                2,
                new BackupHolds.Hold(2, 1, new TreeMap<>())
                        .withFiles(Stream.of("1-old"))
                        .fileAges());
        BackupHolds holds = new BackupHolds(new TreeMap<>(Map.of("prints", renewed.withFiles(Stream.of("2-new")))));

        for (int intervalCount = 1; intervalCount <= 6; intervalCount++) {
            holds = holds.advanceAge();
            assertThat(holds.holdsFile("1-old")).isEqualTo(intervalCount <= 4);
            assertThat(holds.holdsFile("2-new")).isTrue();
        }
        assertThat(holds.advanceAge()).isNull();
    }
}
