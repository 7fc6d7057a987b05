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
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A named column stays on its axis across the files of one import and across imports. */
class ColumnOrderTest {
    private static final List<String> AXIS_NAMES = List.of("x", "y");
    private static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withColumnOrder(AXIS_NAMES);

    @TempDir
    Path directory;

    @Test
    void readsColumnsInTheOrderOfTheDataset() throws IOException {
        assertThat(readValues("a.csv", "Y,X\n2,1\n", OPTIONS)).containsExactly(1, 2);
        assertThat(readValues("a.jsonl", "{\"y\": 2, \"x\": 1}", OPTIONS)).containsExactly(1, 2);
        assertThat(readValues("b.csv", "CO,Co\n2,1\n", OPTIONS.withColumnOrder(List.of("Co", "CO"))))
                .containsExactly(1, 2);
        List<String> reversedNames = List.of("x3", "x2", "x1", "x0");
        VectorFiles parquet = SampleRows.openFile(
                SampleRows.getResource("columns-gzip.parquet"), OPTIONS.withColumnOrder(reversedNames));
        assertThat(SampleRows.readValues(parquet)).startsWith(9, 4, 1, 0);
        assertThat(parquet.getColumnNames()).isEqualTo(reversedNames);
    }

    @Test
    void readsUnrelatedAndUnnamedColumnsByPosition() throws IOException {
        assertThat(readValues("a.csv", "b,a\n2,1\n", OPTIONS)).containsExactly(2, 1);
        assertThat(readValues("b.csv", "5,7\n", OPTIONS.withColumnOrder(List.of("2", "1"))))
                .containsExactly(5, 7);
        assertThat(SampleRows.openFile(directory.resolve("b.csv"), OPTIONS).getColumnNames())
                .isEmpty();
    }

    @Test
    void renamedColumnMustBeListedInTheOrderOfTheDataset() throws IOException {
        assertThatThrownBy(() -> readValues("a.csv", "y,z\n2,1\n", OPTIONS))
                .hasMessageContainingAll("y, z", "x, y", "--vector-column");
        assertThat(readValues("a.csv", "y,z\n2,1\n", selectColumns("z", "y"))).containsExactly(1, 2);
        assertThatThrownBy(() -> readValues("a.csv", "x,y\n1,2\n", selectColumns("y", "x")))
                .hasMessageContaining("dataset's order");
    }

    @Test
    void newNameDoesNotPermitAnotherOrderOfTheKnownOnes() throws IOException {
        List<String> axisNames = List.of("x", "y", "z");
        String text = "x,y,z,w\n1,2,3,4\n";

        for (ReadOptions options : List.of(selectColumns("y", "x", "w"), selectColumns("y", "w", "z"))) {
            assertThatThrownBy(() -> readValues("a.csv", text, options.withColumnOrder(axisNames)))
                    .hasMessageContaining("dataset's order");
        }
        assertThat(readValues("a.csv", text, selectColumns("y", "z", "w").withColumnOrder(axisNames)))
                .containsExactly(2, 3, 4);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"area,t1,t2|area,t2,t3", "V1,V2,V3|V1,V3,V4", "Co,Ni,gas|Co,Ni,CO"})
    void listedColumnsMayReplaceAxesBesideFixedOnes(String axisNames, String header) throws IOException {
        ReadOptions options = selectColumns(header.split(",", -1)).withColumnOrder(List.of(axisNames.split(",", -1)));

        assertThat(readValues("a.csv", header + "\n1,2,3\n", options)).containsExactly(1, 2, 3);
    }

    @Test
    @ExpectedToFail("K249: swapped columns beside a new name resemble a sliding window")
    void listedColumnsDoNotSwapARenamedAxis() {
        ReadOptions options = selectColumns("height", "width_mm").withColumnOrder(List.of("width", "height"));

        assertThatThrownBy(() -> readValues("a.csv", "height,width_mm\n2,1\n", options))
                .hasMessageContaining("order");
    }

    @Test
    void columnCannotBeBothSelectedAndIgnored() throws IOException {
        ReadOptions options = new ReadOptions(List.of("x", "y"), List.of("Y"), null, null, null);

        assertThatThrownBy(() -> readValues("a.csv", "x,y\n1,2\n", options))
                .hasMessageContainingAll("'y'", "--vector-column", "--ignore-column");
        assertThat(readValues("a.csv", "x,y,Y\n1,2,3\n", options)).containsExactly(1, 2);
    }

    @Test
    void renamedColumnsThatResembleOtherAxesMustBeListed() throws IOException {
        assertThatThrownBy(() -> readValues("a.csv", "y_mm,X (mm)\n2,1\n", OPTIONS))
                .hasMessageContaining("--vector-column");
        assertThat(readValues("a.csv", "y_mm,x_mm\n2,1\n", selectColumns("x_mm", "y_mm")))
                .containsExactly(1, 2);
        assertThat(readValues("a.csv", "x_mm,y_mm\n1,2\n", OPTIONS)).containsExactly(1, 2);
        assertThat(readValues("a.csv", "v_1,v_2\n1,2\n", OPTIONS.withColumnOrder(List.of("d_0", "d_1"))))
                .containsExactly(1, 2);
    }

    @Test
    void refusesDisplacedCompoundNamesInAnyNotation() throws IOException {
        List<String> axisNames = List.of("sepal_length", "sepal_width", "petal_length", "petal_width");
        ReadOptions options = OPTIONS.withColumnOrder(axisNames);
        for (String format : List.of("%s %s (cm)", "%s_%s_cm", "%s%s", "%s%sCm")) {
            String sepal = format.formatted("Sepal", "Length") + "," + format.formatted("Sepal", "Width");
            String petal = sepal.replace("Sepal", "Petal");
            assertThatThrownBy(() -> readValues("a.csv", petal + "," + sepal + "\n3,4,1,2\n", options))
                    .hasMessageContaining("dataset's order");
            assertThat(ColumnOrder.compareNames(axisNames, List.of((petal + "," + sepal).split(",", -1))))
                    .isEqualTo(ColumnOrder.OVERLAPPING);
            assertThat(readValues("a.csv", sepal + "," + petal + "\n1,2,3,4\n", options))
                    .containsExactly(1, 2, 3, 4);
        }
        assertThat(ColumnOrder.compareNames(
                        List.of("petallength", "petalwidth", "sepallength", "sepalwidth"), axisNames))
                .isEqualTo(ColumnOrder.OVERLAPPING);
    }

    @Test
    void refusesDisplacedNumberedNamesInAnyNotation() throws IOException {
        ReadOptions options = OPTIONS.withColumnOrder(List.of("PC 1", "PC 2"));
        for (String format : List.of("PC%d", "PC.%d", "pc_%d", "PC %d (mm)")) {
            String header = format + "," + format + "\n";
            assertThatThrownBy(() -> readValues("a.csv", header.formatted(2, 1) + "2,1\n", options))
                    .hasMessageContaining("dataset's order");
            assertThat(readValues("a.csv", header.formatted(1, 2) + "1,2\n", options))
                    .containsExactly(1, 2);
        }
    }

    @Test
    void findsDisplacedWavelengthsAndInitials() {
        assertThat(ColumnOrder.compareNames(List.of("500nm", "400nm"), List.of("400 nm", "500 nm")))
                .isEqualTo(ColumnOrder.OVERLAPPING);
        assertThat(ColumnOrder.compareNames(List.of("YPos", "XPos"), List.of("x", "y")))
                .isEqualTo(ColumnOrder.OVERLAPPING);
        assertThat(ColumnOrder.compareNames(List.of("XPos", "YPos"), List.of("x", "y")))
                .isEqualTo(ColumnOrder.POSITIONAL);
    }

    @Test
    void comparesNumbersInNamesByValue() {
        List<String> axisNames = List.of("400", "500");
        for (String format : List.of("%s.0", "X%s", "%s nm", "f0%s", "%s,00", "%s cm-1")) {
            List<String> names =
                    axisNames.stream().map(name -> format.formatted(name)).toList();
            assertThat(ColumnOrder.compareNames(names, axisNames)).isEqualTo(ColumnOrder.POSITIONAL);
            assertThat(ColumnOrder.compareNames(names.reversed(), axisNames)).isEqualTo(ColumnOrder.OVERLAPPING);
        }
        assertThat(ColumnOrder.compareNames(List.of("10.0", "-0.0", "-10.0"), List.of("-10", "0", "10")))
                .isEqualTo(ColumnOrder.OVERLAPPING);
        assertThat(ColumnOrder.compareNames(List.of("V1", "V2"), List.of("0", "1")))
                .isEqualTo(ColumnOrder.POSITIONAL);
    }

    @Test
    void readsJoinedLevelsIntoAxesNamedByTheFirstLevel() throws IOException {
        ReadOptions options = OPTIONS.withColumnOrder(List.of("w", "w", "h", "age"));
        assertThat(readValues("a.csv", "w.mean,w.std,h.max,age\n1,2,3,4\n", options))
                .containsExactly(1, 2, 3, 4);
        assertThatThrownBy(() -> readValues("a.csv", "w.mean,h.max,w.std,age\n1,3,2,4\n", options))
                .hasMessageContaining("dataset's order");
        assertThatThrownBy(() -> readValues("a.csv", "x.std,y\n1,2\n", OPTIONS))
                .hasMessageContaining("dataset's order");
    }

    @Test
    void refusesConflictingHeadersInOneImport() throws IOException {
        Path first = Files.writeString(directory.resolve("a.csv"), "x,y\n1,2\n");
        for (String header : List.of("Y,X", "y,z")) {
            Path second = Files.writeString(directory.resolve("b.csv"), header + "\n2,1\n");
            assertThatThrownBy(() -> VectorFiles.open(List.of(first, second)))
                    .hasMessageContainingAll("a.csv", "b.csv", "--vector-column");
        }
    }

    private static ReadOptions selectColumns(String... names) {
        return new ReadOptions(List.of(names), List.of(), null, null, null).withColumnOrder(AXIS_NAMES);
    }

    private float[] readValues(String name, String text, ReadOptions options) throws IOException {
        return SampleRows.readValues(SampleRows.openFile(Files.writeString(directory.resolve(name), text), options));
    }
}
