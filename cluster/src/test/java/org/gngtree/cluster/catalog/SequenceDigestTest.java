package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequenceDigestTest {
    /** Datasets store these digests. The expected value was computed independently, with arbitrary-precision integers. */
    @Test
    void definitionIsFixed() {
        assertThat(SequenceDigest.digestVectors(new float[] {1.5f, 2.5f, -3, 4, 0, 6}, 2))
                .isEqualTo("01af702206cc52f113be024b6654e3e113e944d6017c81170fe29780971e870c");
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "3, 7", "64, 100", "2048, 3"})
    void chunkBoundariesDoNotAffectTheDigest(int dimension, int chunkRowCount) {
        float[] values = new float[250 * dimension];
        Random random = new Random(1);
        for (int index = 0; index < values.length; index++) {
            values[index] = random.nextFloat();
        }
        SequenceDigest digest = new SequenceDigest();
        for (int start = 0; start < values.length; start += chunkRowCount * dimension) {
            float[] chunk =
                    Arrays.copyOfRange(values, start, Math.min(values.length, start + chunkRowCount * dimension));
            digest.addRows(SequenceDigest.digestVectors(chunk, dimension), chunk.length / dimension);
        }

        assertThat(digest.formatDigest()).isEqualTo(SequenceDigest.digestVectors(values, dimension));
    }

    @Test
    void orderRepetitionsAndRowBoundariesAffectTheDigest() {
        assertThat(Stream.of(
                                List.of("a", "b"),
                                List.of("b", "a"),
                                List.of("ab", ""),
                                List.of("", "a", "b"),
                                List.of("a", "b", "b"))
                        .map(CatalogFixture::digestLabels))
                .doesNotHaveDuplicates();
    }
}
