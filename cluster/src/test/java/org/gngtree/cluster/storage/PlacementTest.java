package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 8, 40, 400})
    void givesEveryWorkerTheSameNumberOfReplicas(int workerCount) {
        Map<String, Long> replicaCounts = placeTwoBlobsPerWorker(workerCount, 1).stream()
                .flatMap(Set::stream)
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));

        assertThat(replicaCounts).hasSize(workerCount);
        assertThat(replicaCounts.values()).containsOnly(2L * Math.min(3, workerCount));
    }

    @Test
    void spreadsTheFirstReplicaOfACoordinatorsFilesOverAllWorkers() {
        Placement placement = new Placement(createWorkers(40, 3), 40);

        assertThat(IntStream.range(0, 1000)
                        .mapToObj(number -> placement
                                .chooseTarget(List.of(), number, _ -> true)
                                .orElseThrow())
                        .distinct())
                .hasSize(40);
    }

    @Test
    void usesFewCopysetsAndNoneWithinARangeOfNeighbouringNames() {
        Set<Set<String>> copysets = new HashSet<>(placeTwoBlobsPerWorker(400, 1));

        assertThat(copysets).hasSizeLessThanOrEqualTo(272);
        assertThat(copysets).allSatisfy(copyset -> {
            List<Integer> indexes =
                    copyset.stream().map(PlacementTest::parseIndex).sorted().toList();
            assertThat(indexes.getLast() - indexes.getFirst()).isGreaterThan(20);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 7})
    void spansAtLeastTwoZones(int zoneCount) {
        assertThat(placeTwoBlobsPerWorker(20, zoneCount))
                .allSatisfy(copyset -> assertThat(copyset.stream()
                                .map(name -> parseIndex(name) % zoneCount)
                                .distinct())
                        .hasSizeGreaterThanOrEqualTo(2));
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "7, 3", "8, 3", "20, 4", "20, 7", "400, 3", "400, 4", "400, 5"})
    void givesEachReplicaItsOwnZoneWithFewCopysets(int workerCount, int zoneCount) {
        Set<Set<String>> copysets = new HashSet<>(placeTwoBlobsPerWorker(workerCount, zoneCount));

        assertThat(copysets)
                .allSatisfy(copyset -> assertThat(copyset)
                        .extracting(name -> parseIndex(name) % zoneCount)
                        .doesNotHaveDuplicates());
        // In each of two permutations, the last copyset is a ring of up to five triples.
        assertThat(copysets).hasSizeLessThanOrEqualTo(2 * (workerCount / 3 + 4));
    }

    @ParameterizedTest
    @CsvSource({"8, false", "9, true"})
    void requiresNoReplicaInAZoneWithLessThanANinthOfTheWorkers(int otherWorkerCount, boolean expectedSpread) {
        List<Member> members = new ArrayList<>(createWorkers(otherWorkerCount, 2));
        members.add(new Member(
                new NodeDescriptor("worker-99", NodeRole.WORKER, "small", "", ""), 1, null, false, null, null));

        assertThat(new Placement(members, 3).isSpread(List.of("worker-0", "worker-1", "worker-2")))
                .isEqualTo(expectedSpread);
    }

    @Test
    void triesAnotherWorkerOfTheMissingZoneAndThenAcceptsTwoZones() {
        Placement placement = new Placement(createWorkers(6, 3), 6);
        List<String> holders = List.of("worker-0", "worker-1");

        for (int sequenceNumber = 0; sequenceNumber < 20; sequenceNumber++) {
            assertThat(placement.chooseTarget(holders, sequenceNumber, name -> !name.equals("worker-2")))
                    .contains("worker-5");
            assertThat(placement.chooseTarget(holders, sequenceNumber, name -> parseIndex(name) % 3 != 2))
                    .get()
                    .isIn("worker-3", "worker-4");
        }
    }

    @Test
    void findsNoTargetWhenOnlyOneOfTwoZonesIsEligible() {
        Placement placement = new Placement(createWorkers(8, 2), 8);

        assertThat(placement.chooseTarget(List.of("worker-0", "worker-2"), 0, name -> parseIndex(name) % 2 == 0))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"39, 3", "40, 1", "40, 3", "400, 1", "400, 3"})
    void spreadsTheSecondReplicasOfEightIndexFilesOverAtLeastSixWorkers(int workerCount, int zoneCount) {
        Placement placement = Placement.createForIndexFiles(createWorkers(workerCount, zoneCount), workerCount);

        for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
            Set<String> secondReplicas = new HashSet<>();
            for (int number = 0; number < 8; number++) {
                List<String> holders = placeBlob(placement, "worker-" + workerIndex, number);
                secondReplicas.add(
                        placement.orderTargets(holders.subList(1, 3), number).getFirst());
            }
            assertThat(secondReplicas).hasSizeGreaterThanOrEqualTo(6);
        }
    }

    private static List<String> placeBlob(Placement placement, String firstHolder, int sequenceNumber) {
        List<String> holders = new ArrayList<>(List.of(firstHolder));
        while (!placement.isSufficient(holders)) {
            holders.add(placement
                    .chooseTarget(holders, sequenceNumber, name -> true)
                    .orElseThrow());
        }
        return holders;
    }

    private static List<Set<String>> placeTwoBlobsPerWorker(int workerCount, int zoneCount) {
        Placement placement = new Placement(createWorkers(workerCount, zoneCount), workerCount);
        List<Set<String>> copysets = new ArrayList<>();
        for (int blobIndex = 0; blobIndex < 2 * workerCount; blobIndex++) {
            copysets.add(Set.copyOf(placeBlob(placement, "worker-" + blobIndex / 2, blobIndex)));
        }
        return copysets;
    }

    static List<Member> createWorkers(int workerCount, int zoneCount) {
        return IntStream.range(0, workerCount)
                .mapToObj(index ->
                        new NodeDescriptor("worker-" + index, NodeRole.WORKER, "zone-" + index % zoneCount, "", ""))
                .map(descriptor -> new Member(descriptor, 1, null, false, null, null))
                .toList();
    }

    private static int parseIndex(String name) {
        return Integer.parseInt(name.substring("worker-".length()));
    }
}
