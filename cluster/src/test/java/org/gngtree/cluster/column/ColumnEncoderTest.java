package org.gngtree.cluster.column;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.gngtree.api.ApiException;
import org.gngtree.api.AttributeDefinition;
import org.junit.jupiter.api.Test;

class ColumnEncoderTest {
    private final ColumnEncoder encoder = new ColumnEncoder(4);

    @Test
    void namesTheInvalidLabel() {
        assertThatThrownBy(() -> encoder.addLabels(List.of("a", "é".repeat(513))))
                .isInstanceOf(ApiException.class)
                .hasMessage("label 1 of chunk 4 has 1026 bytes; the limit is 1024");
        assertThatThrownBy(() -> encoder.addLabels(List.of("\uD83D"))).hasMessageContaining("unpaired surrogate");
        assertThatThrownBy(() -> encoder.addLabels(Arrays.asList("a", null)))
                .hasMessageStartingWith("label 1 of chunk 4 is null");
    }

    @Test
    void namesTheInvalidAttribute() {
        AttributeDefinition finger = new AttributeDefinition("Finger", AttributeDefinition.Type.INTEGER);
        assertThatThrownBy(() -> encoder.addAttribute(finger, Arrays.asList("1", null, "1.5")))
                .isInstanceOf(ApiException.class)
                .hasMessage("attribute 'Finger' in row 2 of chunk 4 is '1.5', expected a 64-bit integer");
    }
}
