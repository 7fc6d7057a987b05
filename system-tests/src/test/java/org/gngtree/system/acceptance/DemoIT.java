package org.gngtree.system.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import org.gngtree.system.harness.Cli;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The demo of the README. */
class DemoIT {
    @Test
    void answersEqualFullScan() throws Exception {
        JsonNode result = Cli.DEFAULT.runJsonCommand("demo");
        assertThat(result.required("answers_equal_scan").asBoolean()).isTrue();
        assertThat(result.required("hit_count").asLong()).isPositive();
    }
}
