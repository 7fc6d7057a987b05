package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;

/** The operator's commands on a {@link LoopbackGroup}. */
record GroupOperator(LoopbackGroup group) {
    /** Makes running members voters, as {@code node add} does. */
    void addVoters(int... indexes) {
        for (int index : indexes) {
            LoopbackGroup.waitUntil("member " + index + " is added", () -> tryAddVoter(index));
        }
    }

    boolean tryAddVoter(int index) {
        return group.getLog(group.awaitLeader())
                .addMember(group.createOptions(index).name())
                .handle((_, error) -> error == null)
                .join();
    }

    /** Repeats the call on the current leader, as a node does. */
    void removeMember(int index) {
        LoopbackGroup.waitUntil(
                "member " + index + " is removed",
                () -> group.getLog(group.awaitLeader())
                        .removeMember(group.createOptions(index).name())
                        .handle((_, error) -> error == null)
                        .join());
    }

    void startVoters(int... indexes) {
        group.startMembers(indexes);
        addVoters(indexes);
    }

    void forceRecovery(int index) throws IOException {
        LogRecovery.forceRecovery(group.createOptions(index));
    }

    /** Sends the cluster id of member {@code recoveredIndex} to member {@code index}, and returns whether that accepts it. */
    boolean adoptCluster(int index, int recoveredIndex) {
        AtomicReference<Boolean> result = new AtomicReference<>();
        LoopbackGroup.waitUntil("member " + index + " has opened its storage", () -> {
            result.set(group.getLog(index)
                    .adoptCluster(group.getLayout(recoveredIndex).getClusterId())
                    .exceptionally(_ -> null)
                    .join());
            return result.get() != null;
        });
        return result.get();
    }

    /** Starts the member on which a recovery was forced, and lets it lead. */
    void startRecoveredMember(int index) {
        group.startMembers(index);
        assertThat(adoptCluster(index, index)).isTrue();
    }

    /** Follows the manual's steps for the other, stopped coordinators after a recovery. */
    void joinRecoveredCluster(int recoveredIndex, int... indexes) throws IOException {
        for (int index : indexes) {
            group.eraseDisk(index);
            group.startMembers(index);
            assertThat(adoptCluster(index, recoveredIndex)).isTrue();
        }
        addVoters(indexes);
    }
}
