package org.gngtree.cluster.query.receiver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.catalog.Catalog;

/**
 * Divides the workers into about as many groups as each has members. A node always uses the same relay for a group, so
 * it talks to two square roots of the workers, over connections that stay in use. Immutable.
 */
final class RelayGroups {
    private static final int RELAY_CANDIDATE_COUNT = 2;

    /** Its multiples are spread evenly modulo 1, also those at every n-th node, to which a client may send its queries. */
    private static final double GOLDEN_RATIO = (Math.sqrt(5) + 1) / 2;

    private final List<String> workers;
    private final List<String> localGroup = new ArrayList<>();
    private final Map<String, Integer> groupIndexes = new HashMap<>();
    private final List<List<String>> relaysByGroup = new ArrayList<>();

    /** @param nodes all members, in an order on which the nodes agree */
    RelayGroups(List<String> workers, List<String> nodes, String localName) {
        this.workers = workers;
        int workerCount = workers.size();
        int groupCount = (int) Math.ceil(Math.sqrt(workerCount));
        double relayFraction = nodes.indexOf(localName) * GOLDEN_RATIO % 1;
        for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
            List<String> group =
                    workers.subList(groupIndex * workerCount / groupCount, (groupIndex + 1) * workerCount / groupCount);
            for (String worker : group) {
                groupIndexes.put(worker, groupIndex);
            }
            if (group.contains(localName)) {
                localGroup.addAll(group);
            }
            int firstIndex =
                    group.contains(localName) ? group.indexOf(localName) : (int) (relayFraction * group.size());
            relaysByGroup.add(Stream.concat(
                            IntStream.range(0, RELAY_CANDIDATE_COUNT)
                                    .mapToObj(step -> group.get(Math.floorMod(firstIndex + step, group.size()))),
                            Stream.of(localName))
                    .distinct()
                    .toList());
        }
    }

    static RelayGroups create(Catalog catalog, String localName) {
        List<String> workers = catalog.members().values().stream()
                .filter(member -> member.descriptor().role() == NodeRole.WORKER)
                .map(member -> member.descriptor().name())
                .toList();
        return new RelayGroups(workers, List.copyOf(catalog.members().keySet()), localName);
    }

    List<String> getWorkers() {
        return workers;
    }

    /** Returns the workers that the local node calls as a relay. */
    List<String> getLocalGroup() {
        return localGroup;
    }

    /** Returns the relays of all groups. */
    List<String> listRelays() {
        return relaysByGroup.stream().flatMap(List::stream).distinct().toList();
    }

    boolean isWorker(String name) {
        return groupIndexes.containsKey(name);
    }

    /** Returns 0 for an unknown worker, since any relay can call any worker. */
    int getGroupIndex(String worker) {
        return groupIndexes.getOrDefault(worker, 0);
    }

    /** Returns the relays in order of preference. They include the local node, so no query fails for lack of a relay. */
    List<String> getRelays(int groupIndex) {
        return relaysByGroup.get(groupIndex);
    }
}
