package org.gngtree.cluster.query.receiver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** The receiving nodes are evenly spaced among 400 workers, and each calls 20 relays. */
    @ParameterizedTest
    @ValueSource(ints = {20, 40, 60, 100, 400})
    void noWorkerRelaysForMoreThanTwiceItsShareOfTheReceivingNodes(int receiverCount) {
        List<String> workers =
                IntStream.range(0, 400).mapToObj(index -> "worker-" + index).toList();
        Map<String, Integer> receiverCountsByRelay = new HashMap<>();
        for (int index = 0; index < receiverCount; index++) {
            RelayGroups groups = new RelayGroups(workers, workers, workers.get(index * workers.size() / receiverCount));
            IntStream.range(0, 20)
                    .forEach(group ->
                            receiverCountsByRelay.merge(groups.getRelays(group).getFirst(), 1, Integer::sum));
        }

        assertThat(Collections.max(receiverCountsByRelay.values())).isLessThanOrEqualTo(2 * receiverCount / 20 + 1);
    }
}
