package org.gngtree.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.gngtree.core.io.DurableFiles;

/**
 * The cluster that a member has left by a forced recovery or a restore, and the end of its log there. Until the recovery is adopted, the
 * member answers that cluster's polls, so that the others can restart if the recovery is abandoned. It stores nothing that such
 * a poll contains. See journal/K270-abandoned-recovery-blocks-restart.md.
 */
record FormerCluster(UUID id, LogPosition position) {
    static Optional<FormerCluster> readFile(StorageLayout layout) throws IOException {
        return openFile(layout).readValue().filter(former -> !former.id.equals(layout.getClusterId()));
    }

    static void deleteFile(StorageLayout layout) throws IOException {
        if (Files.deleteIfExists(layout.getFormerClusterFile())) {
            DurableFiles.syncPath(layout.groupDirectory().resolveSibling("."));
        }
    }

    void writeFile(StorageLayout layout) throws IOException {
        openFile(layout).writeValue(this);
    }

    /** A member that never votes or acknowledges in this cluster again satisfies the fence of any {@code minTerm}. */
    MemberState createState(long minTerm) {
        return new MemberState(
                minTerm, position, List.of(), List.of(), MemberState.Integrity.DEPARTED, List.of(), List.of());
    }

    private static RecordFile<FormerCluster> openFile(StorageLayout layout) {
        return new RecordFile<>(layout.getFormerClusterFile(), FormerCluster.class);
    }
}
