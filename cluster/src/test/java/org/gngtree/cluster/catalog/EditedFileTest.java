package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gngtree.api.FileIdentity;
import org.junit.jupiter.api.Test;

class EditedFileTest {
    /** A restored export brings such names to feature level 1, where nodes of release 0.5.0 apply the same commands. */
    @Test
    void erasureAtFeatureLevel1DropsAPathDigestAsThePreviousReleaseDoes() {
        String name = FileIdentity.formatErasedName("/data/a.csv");
        EditedFile file = new EditedFile(new FileIdentity(1, name, false, "fingerprint", List.of(), null, null), 0);

        assertThat(file.eraseName(/* keepsPathDigest= */ false).identity().name())
                .isEqualTo("(deleted rows)");
        assertThat(file.eraseName(/* keepsPathDigest= */ true)).isEqualTo(file);
    }
}
