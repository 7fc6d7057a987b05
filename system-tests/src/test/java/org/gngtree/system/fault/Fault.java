package org.gngtree.system.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.gngtree.system.harness.NodeDisk;
import org.gngtree.system.harness.NodeProcess;
import org.gngtree.system.harness.ProcessCluster;
import org.gngtree.system.harness.Waiting;

/** A fault on one node, worker or coordinator, which the rest of the cluster must mask. */
enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    PARTITION,
    INBOUND_PARTITION,
    OUTBOUND_PARTITION,
    PACKET_LOSS,
    CLOCK_JUMP,
    SLOW_DISK,
    FULL_DISK,
    DAMAGED_FILES,
    EMPTY_DISK,
    OLD_DISK;

    /** Does what must precede the moment of the fault. */
    void prepareFault(Scenario scenario, NodeProcess node) throws Exception {
        if (this == OLD_DISK) {
            // A copy from the node's current run is the hardest to recognize as old.
            node.pauseProcess();
            node.getDisk().saveCopy();
            node.resumeProcess();
            scenario.awaitWrites();
        }
        if (destroysFiles()) {
            scenario.allowDamagedFiles();
        }
    }

    void injectFault(ProcessCluster cluster, NodeProcess node, Moment moment) throws Exception {
        List<NodeProcess> side = List.of(node);
        switch (this) {
            case KILL -> node.killProcess();
            case POWER_LOSS -> {
                node.killProcess();
                node.getDisk().discardUnsyncedWrites();
            }
            case PAUSE -> node.pauseProcess();
            case PARTITION -> cluster.isolateNodes(side);
            case INBOUND_PARTITION -> cluster.getNetwork().blockTraffic(cluster.getNodesExcept(side), side);
            case OUTBOUND_PARTITION -> cluster.getNetwork().blockTraffic(side, cluster.getNodesExcept(side));
            case PACKET_LOSS -> cluster.getNetwork().setLossRate(node, 0.1);
            case CLOCK_JUMP -> node.getFaults().setClockOffset(Duration.ofHours(moment.ordinal() % 2 == 0 ? 5 : -5));
            case SLOW_DISK -> node.getFaults().setSyncDelay(Duration.ofMillis(500));
            case FULL_DISK -> node.getFaults().setDiskFull(true);
            case DAMAGED_FILES -> damageFiles(node, moment.ordinal() % 2 == 0);
            case EMPTY_DISK -> {
                node.killProcess();
                node.getDisk().eraseFiles();
                node.startProcess();
            }
            case OLD_DISK -> {
                node.killProcess();
                node.getDisk().restoreCopy();
                node.startProcess();
            }
        }
    }

    /** Ends the fault, and waits until the cluster can tolerate the next one. */
    void endFault(Scenario scenario, NodeProcess node) throws Exception {
        ProcessCluster cluster = scenario.getCluster();
        if (this == PAUSE) {
            node.resumeProcess();
        }
        cluster.getNetwork().healNetwork();
        node.getFaults().clearFaults();
        if (this == FULL_DISK && node.isCoordinator()) {
            // A coordinator may exit when it cannot write its log; its supervisor restarts it.
            node.killProcess();
        }
        assertThat(node.hasExitedByItself()).as("%s has exited by itself", node).isFalse();
        cluster.startNodes(List.of(node));
        if (destroysFiles()) {
            Waiting.waitUntil(
                    node + " to replace or delete its damaged files",
                    () -> node.getDisk().findDamagedBlobs().isEmpty());
            scenario.awaitRepair();
        }
    }

    private boolean destroysFiles() {
        return this == DAMAGED_FILES || this == EMPTY_DISK || this == OLD_DISK;
    }

    /** Damages all blobs of a running worker, or the whole consensus state of a coordinator across a restart. */
    private static void damageFiles(NodeProcess node, boolean truncate) throws Exception {
        NodeDisk disk = node.getDisk();
        if (node.isCoordinator()) {
            node.killProcess();
        }
        Random random = new Random(1);
        for (Path file :
                node.isCoordinator() ? disk.listRaftFiles() : disk.listBlobs("\\d+-(chunk|index|rows|manifest)-.*")) {
            // A log segment is preallocated, so only its beginning holds entries.
            long offset = random.nextLong(Math.clamp(file.toFile().length(), 1, node.isCoordinator() ? 4096 : 1 << 30));
            if (truncate) {
                disk.truncateFile(file, offset);
            } else {
                disk.corruptFile(file, offset);
            }
        }
        node.startProcess();
    }
}
