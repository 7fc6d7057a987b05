package org.gngtree.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterClockTest {
    @Test
    void selectsTheMiddleReading() {
        assertThat(ClusterClock.selectMedian(List.of(9L), 0)).isEqualTo(9);
        assertThat(ClusterClock.selectMedian(List.of(1L, 2L, 9L), 9)).isEqualTo(2);
    }

    @Test
    void expectedTimeBreaksATie() {
        assertThat(ClusterClock.selectMedian(List.of(1L, 9L), 8)).isEqualTo(9);
        assertThat(ClusterClock.selectMedian(List.of(1L, 2L, 8L, 9L), 0)).isEqualTo(2);
    }
}
