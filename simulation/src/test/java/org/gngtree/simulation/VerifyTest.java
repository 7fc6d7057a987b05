package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.api.VerifyReport;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.simulation.cluster.SimulatedNode;
import org.gngtree.simulation.runtime.SimulatedDisk;
import org.gngtree.simulation.runtime.SimulatedFile;
import org.gngtree.simulation.workload.DatasetClient;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verification takes the rows from the input chunks where it cannot read a row file. */
class VerifyTest {
    @ParameterizedTest(name = "row files are deleted: {0}")
    @ValueSource(booleans = {false, true})
    void versionWithoutIntactRowFilesIsValid(boolean deletesFiles) {
        ScriptedCluster scripted = new ScriptedCluster();
        DatasetClient datasets = new DatasetClient(scripted.cluster, scripted.dataset);
        scripted.runScenario(() -> {
            scripted.importer.appendRows(1000);
            scripted.builds.awaitBuild(scripted.builds.submitBuildWithRowFiles(scripted.dataset));
            List<String> rowFileNames = new ArrayList<>();
            for (SimulatedNode node : scripted.cluster.getNodes()) {
                SimulatedDisk disk = node.getMachine().getDisk();
                for (String name : disk.getFiles().keySet().stream()
                        .filter(BlobKind.ROWS::matchesName)
                        .toList()) {
                    rowFileNames.add(name);
                    SimulatedFile file = disk.getFiles().get(name);
                    file.invertByte(file.getSize() / 2);
                    if (deletesFiles) {
                        disk.destroyFile(name);
                    }
                }
            }
            assertThat(rowFileNames).isNotEmpty();

            VerifyReport report = datasets.verifyVersion(
                            datasets.getStatus().versions().getFirst())
                    .orElseThrow();
            assertThat(report.problems()).isEmpty();
            assertThat(report.damagedReplicas()).isEmpty();
        });
    }
}
