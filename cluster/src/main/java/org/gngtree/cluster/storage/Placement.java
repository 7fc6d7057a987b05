package org.gngtree.cluster.storage;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.Member;
import org.gngtree.cluster.config.NodeDescriptor;

/**
 * Chooses the workers that hold the replicas of a file, from a small number of copysets.
 *
 * <p>The workers are sorted by zone and name and cut into one stratum per replica. A copyset takes one worker from each
 * stratum, so it spans zones and never consists of neighbouring names. Each of {@link #PERMUTATION_COUNT} shuffles of
 * the strata puts a worker into one copyset. See journal/catalog-and-placement.md for the loss probability.
 */
public final class Placement {
    public static final int MAX_REPLICA_COUNT = 3;

    private static final int PERMUTATION_COUNT = 2;

    private final Map<String, String> zones = new HashMap<>();
    private final List<List<String>> permutations = new ArrayList<>();
    private final int replicaCount;
    private final boolean hasSeveralZones;

    /** Creates the placement over those of {@code members} that accept data. */
    public Placement(Collection<Member> members, int initialWorkerCount) {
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
        replicaCount = Math.clamp(Math.max(initialWorkerCount, workers.size()), 1, MAX_REPLICA_COUNT);
        hasSeveralZones = spansZones(workers);
        for (int seed = 0; seed < PERMUTATION_COUNT; seed++) {
            permutations.add(interleaveStrata(workers, new Random(seed)));
        }
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    /** Returns whether {@code holders} are enough replicas, in two zones if the cluster has two. */
    public boolean isSufficient(Collection<String> holders) {
        return holders.size() >= replicaCount && (!hasSeveralZones || spansZones(holders));
    }

    /**
     * Returns a worker to add to the insufficient {@code holders}: a copyset peer of the first holder if one is
     * eligible, and otherwise a substitute that {@code sequenceNumber} spreads over the cluster.
     *
     * @param sequenceNumber consecutive values alternate between the copysets of a worker
     */
    public Optional<String> chooseTarget(List<String> holders, int sequenceNumber, Predicate<String> isEligible) {
        List<String> permutation = permutations.get(Math.floorMod(sequenceNumber, PERMUTATION_COUNT));
        int anchor = holders.isEmpty() ? -1 : permutation.indexOf(holders.getFirst());
        long offset = Integer.toUnsignedLong((sequenceNumber + 31 * holders.hashCode()) * 0x9E3779B9) >>> 8;
        Stream<String> substitutes = IntStream.range(0, permutation.size())
                .mapToObj(index -> permutation.get((int) ((offset + index) % permutation.size())));
        boolean needsNewZone = holders.size() >= replicaCount - 1 && hasSeveralZones && !spansZones(holders);
        return Stream.concat(listCopysetPeers(permutation, anchor), substitutes)
                .filter(worker -> !holders.contains(worker) && isEligible.test(worker))
                .filter(worker -> !needsNewZone
                        || holders.stream().noneMatch(holder -> Objects.equals(zones.get(holder), zones.get(worker))))
                .findFirst();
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

    private List<String> interleaveStrata(List<String> workers, Random random) {
        String[] interleaved = new String[workers.size()];
        int start = 0;
        for (int stratumIndex = 0; stratumIndex < replicaCount; stratumIndex++) {
            int size = Math.ceilDiv(workers.size() - stratumIndex, replicaCount);
            List<String> stratum = new ArrayList<>(workers.subList(start, start + size));
            Collections.shuffle(stratum, random);
            for (int index = 0; index < size; index++) {
                interleaved[index * replicaCount + stratumIndex] = stratum.get(index);
            }
            start += size;
        }
        return List.of(interleaved);
    }

    /** Returns whether the members among {@code workers} are in at least two zones. */
    private boolean spansZones(Collection<String> workers) {
        String firstZone = null;
        for (String worker : workers) {
            String zone = zones.get(worker);
            if (firstZone == null) {
                firstZone = zone;
            } else if (zone != null && !zone.equals(firstZone)) {
                return true;
            }
        }
        return false;
    }
}
