package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayGroupsTest {

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 65, 400, 1000})
    void everyWorkerIsReachedThroughItsOwnGroupOverFewConnections(int workerCount) {
        List<String> workers = IntStream.range(0, workerCount)
                .mapToObj(index -> "worker-" + index)
                .toList();
        int maxGroupSize = (int) Math.ceil(Math.sqrt(workerCount));
        for (String localName : List.of(workers.getFirst(), workers.getLast(), "coordinator-0")) {
            RelayGroups groups = new RelayGroups(workers, workers, localName);
            for (String worker : workers) {
                List<String> relays = groups.getRelays(groups.getGroupIndex(worker));
                assertThat(groups.getGroupIndex(relays.getFirst())).isEqualTo(groups.getGroupIndex(worker));
                assertThat(relays).contains(localName).doesNotHaveDuplicates();
            }
            assertThat(groups.getLocalGroup()).hasSizeLessThanOrEqualTo(maxGroupSize);
            assertThat(groups.listRelays()).hasSizeLessThanOrEqualTo(2 * maxGroupSize + 1);
        }
    }
}
