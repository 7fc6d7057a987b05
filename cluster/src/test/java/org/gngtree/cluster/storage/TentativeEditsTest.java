package org.gngtree.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.cluster.runtime.Disk;
import org.gngtree.cluster.system.CombinedDisk;
import org.gngtree.cluster.system.DirectoryDisk;
import org.gngtree.cluster.system.SystemScheduler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TentativeEditsTest {
    private static final String NAME = "7-edit-0";

    /** Whichever directory has the edit file, the loss of the other one must not commit it. */
    @Test
    void eachDataDirectoryHasTheMarkerUntilItsRemoval(@TempDir Path first, @TempDir Path second) throws IOException {
        List<Disk> directories = List.of(new DirectoryDisk(first), new DirectoryDisk(second));
        try (SystemScheduler scheduler = new SystemScheduler()) {
            TentativeEdits edits = new TentativeEdits(CombinedDisk.combineDirectories(directories), scheduler);

            edits.addMarker(NAME);

            for (Disk directory : directories) {
                TentativeEdits restarted = new TentativeEdits(directory, scheduler);
                restarted.loadMarkers(directory.listFiles());
                assertThat(restarted.isTentative(NAME)).isTrue();
            }
            edits.removeMarkers(List.of(NAME));
            assertThat(List.of(first, second))
                    .allSatisfy(path -> assertThat(path).isEmptyDirectory());
        }
    }
}
