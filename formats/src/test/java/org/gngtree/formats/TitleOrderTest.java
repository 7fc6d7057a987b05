package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A header that does not split into one name per column still protects the order of the axes. */
class TitleOrderTest {
    private static final String ROW = "\n1.5 2.5\n";

    @TempDir
    Path directory;

    /** A bar separates the headers of the two files. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "# sepal length sepal width|# sepal width sepal length",
                "# Time (s), Voltage (V)|# Voltage (V), Time (s)",
                "# PC 1 PC 2|# PC 2 PC 1",
                "# x,y|# y,x",
                "# col1=x, col2=y, clip=True|# col1=y, col2=x, clip=False",
                "# 1=NO, 2=NO2, 3=O3|# 1=NO2, 2=NO, 3=O3",
                "x,y|y,x",
                "# turbidity salinity\nNTU PSU|# salinity turbidity\nFNU ppt",
                "# height width\n# ch1 ch2|# width height\n# ch1 ch2",
                "# sensor A, sensor B\n# mm mm|# sensor B, sensor A\n# mm mm",
                "# sensor A, sensor B\n# C C|# sensor B, sensor A\n# C C",
                "# sensor A, sensor B\n# checked twice|# sensor B, sensor A\n# checked twice",
                "height width\nchecked twice|width height\nchecked twice",
                "Glass Oslo\nm s|s m",
                "# x,y|y x",
                "y x|# x,y",
                "# Iris data\n# sepal length sepal width|# Iris data\n# sepal width sepal length"
            })
    void refusesTheSameWordsInAnotherOrder(String headers) throws IOException {
        assertThatThrownBy(() -> openFiles(headers, ReadOptions.DEFAULT)).hasMessageContaining("in another order");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# sepal length sepal width|# sepal length sepal width",
                "# scan of 2024-01-02|# scan of 2024-02-01",
                "# tile row 1 column 2|# tile row 2 column 1",
                "# smooth=True, clip=False\n# x y|# smooth=False, clip=True\n# x y",
                "# smooth = on, clip = off|# smooth = off, clip = on",
                "# scan in Oslo|# scan in Bergen",
                "# Oslo to Bergen\nx y|# Bergen to Oslo\nx y",
                "# y,x\n# x y|# y,x\n# x y",
                "# a to b\n# b to a|# a to b\n# b to a"
            })
    void acceptsOtherTitles(String headers) throws IOException {
        assertThat(openFiles(headers, ReadOptions.DEFAULT).getRowCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# width,height\n# operator,Smith|# height,width\n# operator,Smith",
                "# x: width, y: height\n# x,y|# x: height, y: width\n# x,y",
                "Glass,Oslo\nm,s|Glass,Oslo\ns,m",
                "Glass,Oslo\n# items,x|x,# items",
                "width,height\n\nGroup,Control|height,width\n\nGroup,Control"
            })
    void refusesReorderedLineThatWasNotTakenForTheHeader(String headers) {
        assertThatThrownBy(() -> openFiles(headers, "\n1.5,2.5\n", ReadOptions.DEFAULT))
                .hasMessageContaining("in another order");
    }

    @Test
    @ExpectedToFail("K182: a comment with swapped words has the form of a reordered header")
    void acceptsSwappedWordsAboveADelimitedComment() throws IOException {
        String headers = "# Subject A, condition B\n# height,width|# Subject B, condition A\n# height,width";

        assertThat(openFiles(headers, "\n1.5,2.5\n", ReadOptions.DEFAULT).getRowCount())
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail("K182: swapped words above a commented header have the form of a reordered header above a remark")
    void acceptsSwappedWordsAboveACommentOfWords() throws IOException {
        String headers = "# Subject A, condition B\n# height width|# Subject B, condition A\n# height width";

        assertThat(openFiles(headers, ReadOptions.DEFAULT).getRowCount()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail("K182: a comment with swapped words has the form of a reordered header")
    void acceptsSwappedWordsAboveACommentedHeader() throws IOException {
        String headers = "# Subject A, condition B\n# x y|# Subject B, condition A\n# x y";

        assertThat(openFiles(headers, ReadOptions.DEFAULT).getRowCount()).isEqualTo(2);
    }

    @Test
    void ignoredColumnCanMoveWithItsUnit() throws IOException {
        String texts = "time,voltage,mass\ns,V,g\n9,1,2|voltage,mass,time\nV,g,s\n3,4,9";
        ReadOptions options = new ReadOptions(List.of(), List.of("time"), null, null, null);

        assertThat(SampleRows.readValues(openFiles(texts, "\n", options))).containsExactly(1, 2, 3, 4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "time,Channel A,Channel B\n(s),(V),(mA)\n9,1,2|time,Channel A,Channel B\n(s),(mA),(V)\n9,4,3",
                "# time,a,b\n# a=width, b=height\n9,1,2|# time,a,b\n# a=height, b=width\n9,4,3"
            })
    void refusesReorderedUnitsBesideAnIgnoredColumn(String texts) {
        ReadOptions options = new ReadOptions(List.of(), List.of("time"), null, null, null);

        assertThatThrownBy(() -> openFiles(texts, "\n", options)).hasMessageContaining("in another order");
    }

    @Test
    void suggestsHeaderOptionOnlyIfItDiscardsNoNames() {
        assertThatThrownBy(() -> openFiles("# Oslo Bergen\nlat lon|# Bergen Oslo\nlat lon", ReadOptions.DEFAULT))
                .hasMessageContaining("--vector-column")
                .hasMessageNotContaining("--header=false");
        assertThatThrownBy(() -> openFiles("# Oslo to Bergen|# Bergen to Oslo", ReadOptions.DEFAULT))
                .hasMessageContaining("--header=false");
    }

    @Test
    void comparesTitlesWithTheAxesUnlessAnOptionDecides() throws IOException {
        String headers = "# x,y|# y,x";
        List<String> axisNames = List.of("x", "y");

        assertThatThrownBy(() -> openFiles("# y,x|# y,x", ReadOptions.DEFAULT.withColumnOrder(axisNames)))
                .hasMessageContaining("in another order");
        for (ReadOptions options : List.of(
                new ReadOptions(List.of("2", "1"), List.of(), null, null, null),
                new ReadOptions(List.of(), List.of(), null, false, null))) {
            assertThat(openFiles(headers, options.withColumnOrder(axisNames)).getRowCount())
                    .isEqualTo(2);
        }
    }

    @Test
    @ExpectedToFail("K7: with --header=true, the first row below such a line has the form of a header of numbers")
    void headerOptionKeepsTheFirstRow() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "# sepal length sepal width" + ROW + "3.5 4.5\n");

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of(), null, true, null)))
                .hasSize(4);
    }

    private VectorFiles openFiles(String headers, ReadOptions options) throws IOException {
        return openFiles(headers, ROW, options);
    }

    private VectorFiles openFiles(String headers, String row, ReadOptions options) throws IOException {
        String[] parts = headers.split("\\|", -1);
        return VectorFiles.open(
                List.of(
                        LocalFile.describeFile(Files.writeString(directory.resolve("1.csv"), parts[0] + row)),
                        LocalFile.describeFile(Files.writeString(directory.resolve("2.csv"), parts[1] + row))),
                options);
    }
}
