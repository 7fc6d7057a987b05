package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The default vector is never chosen beside, or within, data that cannot be read. */
class VectorCandidatesTest {
    @Test
    void refusesPandasStoreUnlessAMatrixInItIsNamed() throws IOException {
        Path file = SampleRows.getResource("candidates-pandas.hdf5");

        for (ReadOptions options : List.of(ReadOptions.DEFAULT, selectVector("df"))) {
            assertThatThrownBy(() -> SampleRows.readValues(file, options))
                    .hasMessageContaining("'df' was written by pandas");
        }
        assertThat(SampleRows.readValues(file, selectVector("df/block0_values")))
                .containsExactly(0.5f, 0.25f, 1.5f, 1.25f);
    }

    private static ReadOptions selectVector(String column) {
        return new ReadOptions(List.of(column), List.of(), null, null, null);
    }
}
