package org.gngtree.cli.loopback;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterStarterTest {
    @ParameterizedTest
    @CsvSource({"8, 6, 1024", "24, 6, 2048", "128, 6, 4096", "128, 100, 1024"})
    void heapIsNeverBelowTheDocumentedMinimum(long memoryGibibytes, int nodeCount, long expectedMebibytes) {
        assertThat(ClusterStarter.computeHeapMebibytes(memoryGibibytes << 30, nodeCount))
                .isEqualTo(expectedMebibytes);
    }
}
