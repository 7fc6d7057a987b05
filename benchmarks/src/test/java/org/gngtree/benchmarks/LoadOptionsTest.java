package org.gngtree.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.gngtree.benchmarks.load.LoadProfile;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LoadOptionsTest {
    @Test
    void defaultsAreTheStandardLoad() {
        assertThat(parseProfile()).isEqualTo(new LoadProfile(60, 50, 0.1, 0.08, 0.02, 100, 1000, 0.3, 0.1, 40, 10, 1));
    }

    @Test
    void rejectsSharesAboveOne() {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        parseProfile("--radius-share", "0.6", "--cube-share", "0.25", "--partial-box-share", "0.25"))
                .withMessageContaining("radius share + cube share + partial box share is 1.1");
    }

    private static LoadProfile parseProfile(String... arguments) {
        return CommandLine.populateCommand(new LoadOptions(), arguments).createProfile();
    }
}
