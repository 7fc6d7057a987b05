package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;

/**
 * Chooses the workers that hold the replicas of a file, from a small number of copysets.
 *
 * <p>The workers are sorted by zone and name and cut into one stratum per replica. A copyset takes one worker from each
 * stratum, so it spans zones and never consists of neighbouring names. Each of several shuffles of
 * the strata puts a worker into one copyset. See journal/catalog-and-placement.md for the loss probability.
 *
 * <p>A write is <em>sufficient</em> in two zones, so that it succeeds while one is down, or in one if only a single worker is
 * outside it. A file is <em>spread</em> once each
 * replica has its own zone, as far as the zones allow; repair adds the missing ones. See journal/zone-spread.md.
 */
public final class Placement {
    public static final int MAX_REPLICA_COUNT = Catalog.MAX_REPLICA_COUNT;

    private static final int PERMUTATION_COUNT = 2;

    /** The most copysets that a worker uses for its shards. See {@link IndexCopysetSelector}. */
    private static final int INDEX_PERMUTATION_COUNT = 8;

    /** The multiple of the average number of replicas that the spread may put on the workers of a small zone. */
    static final int MAX_LOAD_FACTOR = 3;

    /** The workers that a new file tries for a missing zone. Each costs a straggler timeout if that zone is unreachable. */
    private static final int MAX_SPREAD_CANDIDATE_COUNT = 2;

    private final Map<String, String> zones = new HashMap<>();
    private final List<List<String>> permutations = new ArrayList<>();
    private final int replicaCount;
    private final int minZoneCount;
    private final int spreadZoneCount;

    /** Creates the placement over those of {@code members} that accept data. */
    public Placement(Collection<Member> members, int minReplicaCount) {
        this(
                members,
                minReplicaCount,
                IntStream.range(0, PERMUTATION_COUNT)
                        .mapToObj(seed -> new StrataOrder(seed, 0))
                        .toList());
    }

    private Placement(Collection<Member> members, int minReplicaCount, List<StrataOrder> orders) {
        members.forEach(member ->
                zones.put(member.descriptor().name(), member.descriptor().zone()));
        List<String> workers = members.stream()
                .filter(Member::acceptsData)
                .map(Member::descriptor)
                .sorted(Comparator.comparing(NodeDescriptor::zone)
                        .thenComparingInt(descriptor -> descriptor.name().length())
                        .thenComparing(NodeDescriptor::name))
                .map(NodeDescriptor::name)
                .toList();
        replicaCount = Math.clamp(Math.max(minReplicaCount, workers.size()), 1, MAX_REPLICA_COUNT);
        Map<String, Integer> zoneSizes = new HashMap<>();
        workers.forEach(worker -> zoneSizes.merge(zones.get(worker), 1, Integer::sum));
        int largestZoneSize = zoneSizes.values().stream().max(Integer::compare).orElse(0);
        // Every write would depend on the only worker outside the largest zone.
        minZoneCount = Math.min(workers.size() - largestZoneSize > 1 ? 2 : 1, zoneSizes.size());
        spreadZoneCount =
                Math.clamp(countAttainableZones(zoneSizes.values(), workers.size()), minZoneCount, replicaCount);
        for (StrataOrder order : orders) {
            permutations.add(interleaveStrata(workers, order));
        }
    }

    /**
     * Returns the placement of index files. Its copysets differ from those of the input, so that the queries and the partitions of a lost
     * worker go to different peers. It has more of them, because an index file that loses all replicas is rebuilt.
     */
    static Placement createForIndexFiles(Collection<Member> members, int minReplicaCount) {
        return new Placement(
                members,
                minReplicaCount,
                IntStream.rangeClosed(1, INDEX_PERMUTATION_COUNT)
                        .mapToObj(rotation -> new StrataOrder(0, rotation))
                        .toList());
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    /** Returns whether {@code holders} are enough replicas, in enough zones. */
    public boolean isSufficient(Collection<String> holders) {
        return holders.size() >= replicaCount && hasRequiredZones(holders);
    }

    boolean hasRequiredZones(Collection<String> holders) {
        return collectZones(holders).size() >= minZoneCount;
    }

    /** Returns whether {@code holders} are in as many zones as the replicas of a file should be. */
    public boolean isSpread(Collection<String> holders) {
        return collectZones(holders).size() >= spreadZoneCount;
    }

    /**
     * Returns a worker to add to the insufficient {@code holders}: a copyset peer of the first holder if one is
     * eligible, and otherwise a substitute that {@code sequenceNumber} spreads over the cluster. It prefers a worker that
     * keeps the spread attainable.
     *
     * @param sequenceNumber consecutive values alternate between the copysets of a worker
     */
    public Optional<String> chooseTarget(List<String> holders, int sequenceNumber, Predicate<String> isEligible) {
        // These substitutes depend on the permutation alone, so that uneven zones add few copysets.
        Stream<String> spreadCandidates = streamCandidates(
                        holders, sequenceNumber % permutations.size(), spreadZoneCount)
                .distinct()
                .limit(holders.isEmpty() ? 0 : MAX_SPREAD_CANDIDATE_COUNT);
        return Stream.concat(spreadCandidates, streamCandidates(holders, sequenceNumber, minZoneCount))
                .filter(isEligible)
                .findFirst();
    }

    /** Returns {@code targets}, given in the order of their choice, in the order of failover. The peers of a copyset come first in turn. */
    List<String> orderTargets(List<String> targets, int sequenceNumber) {
        return sequenceNumber / permutations.size() % 2 == 0 ? targets : targets.reversed();
    }

    /** Returns, by sequence number, the other replicas that {@code builder} chooses, in the order of failover. Higher numbers repeat them. */
    List<List<String>> listFailoverOrders(String builder) {
        return IntStream.range(0, 2 * permutations.size())
                .mapToObj(sequenceNumber -> {
                    List<String> holders = new ArrayList<>(List.of(builder));
                    for (int index = 1; index < replicaCount; index++) {
                        chooseTarget(holders, sequenceNumber, _ -> true).ifPresent(holders::add);
                    }
                    return orderTargets(holders.subList(1, holders.size()), sequenceNumber);
                })
                .toList();
    }

    /** Returns the zones of the members among {@code workers}. */
    Set<String> collectZones(Collection<String> workers) {
        Set<String> workerZones = new HashSet<>();
        for (String worker : workers) {
            String zone = zones.get(worker);
            if (zone != null) {
                workerZones.add(zone);
            }
        }
        return workerZones;
    }

    /** Returns, in order of preference, the further workers with which {@code holders} can still reach {@code zoneCount} zones. */
    private Stream<String> streamCandidates(List<String> holders, int sequenceNumber, int zoneCount) {
        List<String> permutation = permutations.get(Math.floorMod(sequenceNumber, permutations.size()));
        int anchor = holders.isEmpty() ? -1 : permutation.indexOf(holders.getFirst());
        long offset = Integer.toUnsignedLong((sequenceNumber + 31 * holders.hashCode()) * 0x9E3779B9) >>> 8;
        Stream<String> substitutes = IntStream.range(0, permutation.size())
                .mapToObj(index -> permutation.get((int) ((offset + index) % permutation.size())));
        Set<String> holderZones = collectZones(holders);
        boolean needsNewZone = zoneCount - holderZones.size() >= Math.max(1, replicaCount - holders.size());
        return Stream.concat(listCopysetPeers(permutation, anchor), substitutes)
                .filter(worker -> !holders.contains(worker))
                .filter(worker -> !needsNewZone || !holderZones.contains(zones.get(worker)));
    }

    /** The last copyset absorbs the remainder of the workers and is used as a ring, which keeps the load even. */
    private Stream<String> listCopysetPeers(List<String> permutation, int anchor) {
        if (anchor < 0) {
            return Stream.empty();
        }
        int lastStart = Math.max(0, permutation.size() / replicaCount - 1) * replicaCount;
        int start = Math.min(anchor - anchor % replicaCount, lastStart);
        int size = start == lastStart ? permutation.size() - start : replicaCount;
        return IntStream.range(1, size).mapToObj(step -> permutation.get(start + (anchor - start + step) % size));
    }

    private List<String> interleaveStrata(List<String> workers, StrataOrder order) {
        Random random = new Random(order.seed);
        String[] interleaved = new String[workers.size()];
        int start = 0;
        for (int stratumIndex = 0; stratumIndex < replicaCount; stratumIndex++) {
            int size = Math.ceilDiv(workers.size() - stratumIndex, replicaCount);
            List<String> stratum = new ArrayList<>(workers.subList(start, start + size));
            Collections.shuffle(stratum, random);
            Collections.rotate(stratum, order.rotation * (stratumIndex + 1));
            for (int index = 0; index < size; index++) {
                interleaved[index * replicaCount + stratumIndex] = stratum.get(index);
            }
            start += size;
        }
        if (spreadZoneCount == MAX_REPLICA_COUNT) {
            separateZones(Arrays.asList(interleaved));
        }
        return List.of(interleaved);
    }

    /** A zone that lies in two strata can occur twice in a copyset. Exchanges such a worker with another of its stratum. */
    private void separateZones(List<String> permutation) {
        int end = permutation.size() - permutation.size() % replicaCount;
        for (int index = 0; index < end; index++) {
            for (int other = index % replicaCount;
                    other < end && repeatsZone(permutation, index, index);
                    other += replicaCount) {
                if (!repeatsZone(permutation, index, other) && !repeatsZone(permutation, other, index)) {
                    Collections.swap(permutation, index, other);
                }
            }
        }
    }

    /** Returns whether the worker at {@code sourceIndex} would share its zone with a copyset peer at {@code targetIndex}. */
    private boolean repeatsZone(List<String> permutation, int sourceIndex, int targetIndex) {
        int start = targetIndex - targetIndex % replicaCount;
        List<String> peers = new ArrayList<>(permutation.subList(start, start + replicaCount));
        peers.remove(targetIndex - start);
        return collectZones(peers).contains(zones.get(permutation.get(sourceIndex)));
    }

    /** Sums, over the zones, the fraction of all files that a zone can hold within {@link #MAX_LOAD_FACTOR}. */
    private long countAttainableZones(Collection<Integer> zoneSizes, int workerCount) {
        return zoneSizes.stream()
                        .mapToLong(zoneSize -> Math.min(workerCount, MAX_LOAD_FACTOR * replicaCount * zoneSize))
                        .sum()
                / Math.max(1, workerCount);
    }

    /** Each stratum is shuffled, and then rotated by its own multiple of {@code rotation}, so orders with one seed repeat few pairs of workers. */
    private record StrataOrder(int seed, int rotation) {}
}
