package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dataset that is read is the one that its path names within the file. */
class Hdf5LinksTest {
    @ParameterizedTest
    @CsvSource({
        "soft,,",
        "soft, Alias/é,",
        "only-matrix,,",
        "group, run/train,",
        "group,, test",
        "external,, train other"
    })
    void followsSoftLinksAndSearchesGroups(String name, String matrix, String ignored) throws IOException {
        assertThat(readValues(name, SampleRows.selectColumns(splitNames(matrix), splitNames(ignored), null)))
                .isEqualTo(SampleRows.readValues(SampleRows.getResource("bytes.npy"), ReadOptions.DEFAULT));
    }

    @ParameterizedTest
    @ValueSource(strings = {"group", "stacked"})
    void secondMatrixAnywhereInTheFileIsAmbiguous(String name) {
        assertThatThrownBy(() -> readValues(name, ReadOptions.DEFAULT))
                .hasMessageContaining("--vector-column must name one of");
    }

    @ParameterizedTest
    @CsvSource({
        ",, is an external link",
        "other/train,, is an external link",
        "indirect,, is an external link",
        "test, other/name, is an external link",
        "cycle,, more than 16 soft links",
        "dangling,, target 'nowhere' does not exist"
    })
    void refusesLinkThatLeavesTheFileOrHasNoTarget(String matrix, String labels, String expectedCause) {
        assertThatThrownBy(
                        () -> readValues("external", SampleRows.selectColumns(splitNames(matrix), List.of(), labels)))
                .hasMessageContaining(expectedCause);
    }

    @Test
    void externalLinkBesideTheOnlyMatrixIsAmbiguous() {
        assertThatThrownBy(() -> readValues("external", SampleRows.selectColumns(List.of(), List.of("train"), null)))
                .hasMessageContainingAll("--vector-column must name one of", "other");
    }

    private static float[] readValues(String name, ReadOptions options) throws IOException {
        return SampleRows.readValues(SampleRows.getResource("links-" + name + ".hdf5"), options);
    }

    private static List<String> splitNames(String names) {
        return names == null ? List.of() : List.of(names.split(" ", -1));
    }
}
