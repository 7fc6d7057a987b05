package org.gngtree.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubtreeOrderTest {
    @Test
    void eachCentreIsFollowedByTheNearestRemainingOne() {
        float[] centres = {0, 0, 9, 9, 1, 0, 8, 9, 1, 2};

        assertThat(SubtreeOrder.findShortPath(centres, 2)).containsExactly(0, 2, 4, 3, 1);
    }
}
