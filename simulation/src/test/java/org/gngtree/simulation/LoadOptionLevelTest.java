package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.gngtree.api.ApiJson;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.LoadRequest;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.simulation.cluster.NodeFactory;
import org.junit.jupiter.api.Test;

/** A worker of release 0.5.0 cannot decode a task with a later read option. */
class LoadOptionLevelTest {
    private final ScriptedCluster scripted =
            new ScriptedCluster(NodeFactory.createWithLevels(() -> FeatureLevels.INITIAL));

    @Test
    void parseValuesIsRefusedBeforeTheUpgradeIsFinalized() {
        LoadRequest load = ApiJson.MAPPER.convertValue(
                Map.of("files", List.of(new LoadRequest.SourceFile("a", "/a.csv", null, 1)), "parse_values", true),
                LoadRequest.class);
        scripted.runScenario(() -> {
            scripted.importer.uploadFiles(10, false);
            long importId = scripted.client
                    .callWithRetries("begin", api -> api.beginImport("loaded", new ImportRequest(1, 1), "key"))
                    .id();

            assertThatThrownBy(() -> scripted.client.runWithRetries("load", api -> api.loadFiles(importId, load)))
                    .hasMessageContainingAll("finalize-upgrade", "--on-workers");
        });
    }
}
