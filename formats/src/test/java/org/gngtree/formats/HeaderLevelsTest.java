package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An option that names a column must not reduce a header of several levels to repeated names. */
class HeaderLevelsTest {
    private static final ReadOptions LABEL_OPTIONS = SampleRows.selectLabels("name");

    @TempDir
    Path directory;

    /** The last level has distinct names, is empty in the last column, or also names the label column. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,w,w\n,std,mean\na,2,1.5\n",
                ",name,w,w\n,,std,mean\n0,a,2,1.5\n",
                "w,w,name\nstd,mean,\n2,1.5,a\n",
                ",w,w,name\n,std,mean,\n0,2,1.5,a\n",
                "Name,w,w\nfirst,std,mean\na,2,1.5\n"
            })
    void joinsLevelsBesideALabelColumn(String text) throws IOException {
        assertThat(SampleRows.readValues(writeFile(text), LABEL_OPTIONS.withColumnOrder(List.of("w.mean", "w.std"))))
                .containsExactly(1.5f, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name,w,w,h\n,mean,std,\n", ",w,w,h\n,mean,std,\nname,,,\n"})
    void joinsLevelsBesideACoordinateWithOneLevel(String header) throws IOException {
        assertThat(SampleRows.openFile(writeFile(header + "a,1.5,2.5,3.5\n"), LABEL_OPTIONS)
                        .getColumnNames())
                .containsExactly("w.mean", "w.std", "h");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,w,w\n# note\n,mean,std\na,1.5,2\n",
                ",w,h\nname,mean,mean\na,1.5,2\n",
                "name w w\nkey mean std\na 1.5 2\n"
            })
    void refusesRepeatedNamesThatAnotherLineDistinguishes(String text) {
        assertThatThrownBy(() -> SampleRows.readValues(writeFile(text), LABEL_OPTIONS))
                .hasMessageContaining("another header line distinguishes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,w,w\n",
                "name,w,w\n,mm,mm\n",
                "Glass, Oslo, raw\nname,w,w\n",
                "Glass,Oslo,2026-01-05\nname,w,w\n"
            })
    void readsOtherRepeatedNamesByPosition(String header) throws IOException {
        assertThat(SampleRows.readValues(writeFile(header + "a,1.5,2\n"), LABEL_OPTIONS))
                .containsExactly(1.5f, 2);
    }

    @Test
    void refusesARowWithoutValuesBelowTheLevels() {
        assertThatThrownBy(() -> SampleRows.readValues(writeFile("name,w,w\n,mean,std\na,,\nb,1.5,2\n"), LABEL_OPTIONS))
                .hasMessageContaining("has no value");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x,y,note,note\n,,a,b\n1.5,2,c,d\n", "x,note,note,y\n,a,b,\n1.5,c,d,2\n"})
    void refusesARowWithOnlyTextBelowRepeatedNames(String text) {
        ReadOptions options = new ReadOptions(List.of("x", "y"), List.of(), null, null, null);

        assertThatThrownBy(() -> SampleRows.readValues(writeFile(text), options))
                .hasMessageContaining("has no value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ",w,h\n,mean,max\nname,,\n",
                ",w,h\n,mean,mean\nname,,\n",
                "variable,w,w\nmethod,p,q\nname,,\n",
                "name,P,P\n,x,y\n,mm,-\n"
            })
    void readsIndexNamesAndUnitsBelowTheLevels(String header) throws IOException {
        assertThat(SampleRows.readValues(writeFile(header + "a,1.5,2\n"), LABEL_OPTIONS))
                .containsExactly(1.5f, 2);
    }

    /** Merged cells, numbered blocks of unequal width with and without keys, and units in capitals. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,w,,h\n,mean,std,max\na,1.5,2.5,3.5\n",
                "p,p,q,q,q\n0,1,0,1,2\n1.5,2.5,3.5,4.5,5.5\n",
                "0,1,2,0,1\n1.5,2.5,3.5,4.5,5.5\n",
                "rpm, voltage, current\n,V,A\n17,1.5,2.5\n4,3.5,4.5\n"
            })
    void refusesAnAmbiguousHeader(String text) {
        ReadOptions options = text.startsWith("name") ? LABEL_OPTIONS : ReadOptions.DEFAULT;

        assertThatThrownBy(() -> SampleRows.readValues(writeFile(text), options))
                .hasMessageContaining("header");
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("a.csv"), text);
    }
}
