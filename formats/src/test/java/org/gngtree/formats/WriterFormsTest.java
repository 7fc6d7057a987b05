package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Delimited text as data frames, R, spreadsheets and instruments write it is read with its names, or refused with the cause. */
class WriterFormsTest {
    private static final String ROW = "1.5,2.5,3.5,4.5\n";
    private static final String JOINED_NAMES = "w.mean,w.std,h.mean,h.std";

    @TempDir
    Path directory;

    /** Each text has the values of {@link #ROW}. The second argument lists the expected names. */
    static Stream<Arguments> listReadableFiles() {
        return Stream.of(
                // pandas
                Arguments.of(",a,b,c,d\n2024-01-01 00:00:00," + ROW, "a,b,c,d"),
                Arguments.of(",,a,b,c,d\n0,1," + ROW, "a,b,c,d"),
                Arguments.of(",Unnamed: 0,a,b,c,d\n0,0," + ROW, "a,b,c,d"),
                Arguments.of(",0,1,0,1\n0," + ROW, "0,1,0,1"),
                Arguments.of("name,25%,50%,75%,max\np," + ROW, "25%,50%,75%,max"),
                Arguments.of(",w,w,h,h\n,mean,std,mean,std\nname,,,,\np," + ROW, JOINED_NAMES),
                Arguments.of(",name,w,w,h,h\n,,mean,std,mean,std\n0,p," + ROW, JOINED_NAMES),
                Arguments.of(",w,w,h,h\nstatistic,mean,std,mean,std\nname,,,,\np," + ROW, JOINED_NAMES),
                // R and NumPy
                Arguments.of("\"\",\"V1\",\"V2\",\"V3\",\"V4\"\n\"1\"," + ROW, "V1,V2,V3,V4"),
                Arguments.of("\"\";\"a\";\"b\"\n\"1\";1,5;2,5\n\"2\";3,5;4,5\n", "a,b"),
                Arguments.of("\"PC 1\" \"PC 2\"\n1.5 2.5\n3.5 4.5\n", "PC 1,PC 2"),
                Arguments.of("# Run 7\n# a,b,c,d\n" + ROW + "# end\n", "a,b,c,d"),
                // Merged cells
                Arguments.of("w,,h,\nmean,std,mean,std\n" + ROW, JOINED_NAMES),
                Arguments.of("Results,,,\nw,,h,\nmean,std,mean,std\n" + ROW, JOINED_NAMES),
                Arguments.of("name,w,,h,\n,mean,std,mean,std\np," + ROW, JOINED_NAMES),
                Arguments.of(",w,,h,\nname,mean,std,mean,std\np," + ROW, JOINED_NAMES),
                Arguments.of(",w,,h,\n,mean,std,mean,std\nname,,,,\np," + ROW, JOINED_NAMES),
                Arguments.of("Glass,Oslo,,\nw,w,h,h\nmean,std,mean,std\n" + ROW, JOINED_NAMES),
                Arguments.of("w,,h,,\nmean,std,mean,std,name\n1.5,2.5,3.5,4.5,p\n", JOINED_NAMES),
                Arguments.of("Sample,w,,h,\nname,mean,std,mean,std\np," + ROW, JOINED_NAMES),
                Arguments.of("Size,,Mass,\na,b,c,d\n" + ROW, "a,b,c,d"),
                // Titles, metadata and units
                Arguments.of("Results,\n,\nPC 1,PC 2\n1.5,2.5\n3.5,4.5\n", "PC 1,PC 2"),
                Arguments.of("PC 1,PC 2\nmm,\n1.5,2.5\n3.5,4.5\n", "PC 1,PC 2"),
                Arguments.of("PC 1,PC 2,name\n1.5,2.5,\n3.5,4.5,p\n", "PC 1,PC 2"),
                Arguments.of("Operator,Smith\nDate,2024-01-05\n\nx,y\n1.5,2.5\n3.5,4.5\n", "x,y"),
                Arguments.of("a,b,c,d\nrpm,psi,mmHg,degC\n" + ROW, "a,b,c,d"),
                Arguments.of("a,b,c,d\nVolts,Seconds,Amps,millimetres\n" + ROW, "a,b,c,d"),
                Arguments.of("x,y\ncm-1,mm2\n1.5,2.5\n3.5,4.5\n", "x,y"),
                Arguments.of("Operator,Smith\na,b,c,,d\n1.5,2.5,3.5,,4.5\n", "a,b,c,d"),
                Arguments.of("Operator,Smith\n\nw,,h,\nmean,std,mean,std\n" + ROW, JOINED_NAMES),
                Arguments.of("Operator,Smith\n\n# of items,x\n1.5,2.5\n3.5,4.5\n", "of items,x"),
                Arguments.of("# of items,x\ncount,mm\n1.5,2.5\n3.5,4.5\n", "of items,x"),
                Arguments.of("x,y\n# of the run, raw\n1.5,2.5\n3.5,4.5\n", "x,y"),
                Arguments.of("# of rows,2\nx,y\n1.5,2.5\n3.5,4.5\n", "x,y"),
                Arguments.of("name,x,y\nunit,furlong,furlong\nunit 1,1.5,2.5\nunit 2,3.5,4.5\n", "x,y"),
                Arguments.of("name,x,y\n-,furlong,furlong\np,1.5,2.5\n-,3.5,4.5\n", "x,y"),
                Arguments.of("name,x,y\ns,mm,kg\nr,1.5,2.5\ns,3.5,4.5\n", "x,y"),
                Arguments.of("time,signal\nmin,mAU\n1.5,2.5\n3.5,4.5\n", "time,signal"),
                Arguments.of("time,temp\nmin,C\n1.5,2.5\n3.5,4.5\n", "time,temp"),
                Arguments.of("name,<0.5,<2\np,1.5,2.5\nq,3.5,4.5\n", "<0.5,<2"),
                Arguments.of("<2,2-63\n1.5,2.5\n3.5,4.5\n", "<2,2-63"),
                Arguments.of("ND,x\nmm,kg\n1.5,2.5\n3.5,4.5\n", "ND,x"),
                Arguments.of("Nd,Na\n1.5,2.5\n3.5,4.5\n", "Nd,Na"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listReadableFiles")
    void readsValuesAndNames(String text, String expectedNames) throws IOException {
        VectorFiles files = openText(text);

        assertThat(String.join(",", files.getColumnNames())).isEqualTo(expectedNames);
        assertThat(SampleRows.readValues(files)).containsExactly(1.5f, 2.5f, 3.5f, 4.5f);
    }

    static Stream<Arguments> listRefusals() {
        return Stream.of(
                // An unnamed level of the row index, from groupby and rolling
                Arguments.of("name,,x,y\np,0,17,3\np,2,14,6\n", "--ignore-column 2"),
                // Levels that cannot be joined
                Arguments.of("# w,w,h,h\n# mean,std,mean,std\n" + ROW, "another header line distinguishes"),
                Arguments.of(
                        "w w h h\nmean std mean std\n" + ROW.replace(',', ' '), "another header line distinguishes"),
                Arguments.of("w,,,h,\nmean,std,,mean,std\n1.5,2.5,,3.5,4.5\n", "another header line distinguishes"),
                Arguments.of("w,,h,\n,,,\nmean,std,mean,std\n" + ROW, "another header line distinguishes"),
                // Headers of numbers
                Arguments.of("<2,<63\n1.5,2.5\n", "--header=true"),
                Arguments.of("0\n" + "1.5\n".repeat(30), "--header=true"),
                Arguments.of("400,450\n" + "1.5,2.5\n".repeat(30), "--header=true"),
                Arguments.of("0,1,0,1\n" + ROW, "--header=true"),
                Arguments.of(",400,450\n0,1.5,2.5\n", "--header=true"),
                // A first row that has the form of a header or units
                Arguments.of("1 234,5;2 345,5\n999,5;12,5\n", "thousands separators"),
                Arguments.of("x;y\n1\u00a0234,5;1\u00a0234,5\n999,5;12,5\n", "thousands separators"),
                Arguments.of("name;x;y\np;1\u202f234;2\u202f345\nq;999;12\n", "thousands separators"),
                Arguments.of("name;x;y\np;1 234,5;2 345,5\n", "thousands separators"),
                Arguments.of("name,x,y\np,1'234.5,2'345.5\nq,999.5,12.5\n", "thousands separators"),
                Arguments.of("name,x,y\np,<LOD,n.d.\nq,1.5,2.5\n", "has no value"),
                Arguments.of("name,x,y\np,<0.01,ND\nq,1.5,2.5\n", "has no value"),
                Arguments.of("name,x,y\nS9,failed,failed\nS10,1.5,2.5\n", "(line 2) has no number"),
                Arguments.of("x,y,name\nerror,,p\n1.5,2.5,q\n3.5,4.5,p\n", "(line 2) has no number"),
                Arguments.of(",x,y\n,mm,mm\n2024-01-01,off,off\n2024-01-02,1.5,2.5\n", "(line 3) has no number"),
                // A title above names, or names above units
                Arguments.of("Glass,Oslo\n# of items,x\n1.5,2.5\n", "two lines"),
                Arguments.of("# of items,x\nAnzahl,Breite\n1.5,2.5\n", "two lines"),
                Arguments.of("Glass,Oslo\nmin,max\n1.5,2.5\n", "two lines"),
                Arguments.of("Glass,Oslo\n\nA,B\n1.5,2.5\n", "two lines"),
                // No blank line separates these two headers.
                Arguments.of("x,y\r\r\nBreite,Hoehe\r\r\n1.5,2.5\r\r\n", "two lines"),
                Arguments.of("\"x\nraw\",y\nBreite,Hoehe\n1.5,2.5\n", "two lines"),
                Arguments.of("\"x\" \"y\"\n\"1\" 1.5 2.5\n", "row names"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listRefusals")
    void refusesTextWithTheCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> SampleRows.readValues(openText(text)))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<5", "<.01", "< 1E-3", ">100", "\u22641.0", "<DL", "<MDL", "nd", "1.5*"})
    void refusesFirstRowOfCensoredValues(String value) {
        assertThatThrownBy(() -> openText("x,y\n" + value + "," + value + "\n1.5,2.5\n"))
                .hasMessageContaining("has no value");
    }

    @Test
    void optionsConfirmAHeaderOfBounds() throws IOException {
        Path file = writeFile("<0.5,<2\n1.5,2.5\n");
        List<String> names = List.of("<0.5", "<2");

        for (ReadOptions options : List.of(
                new ReadOptions(List.of(), List.of(), null, true, null),
                new ReadOptions(names, List.of(), null, null, null),
                ReadOptions.DEFAULT.withColumnOrder(names))) {
            assertThat(SampleRows.readValues(file, options)).containsExactly(1.5f, 2.5f);
        }
    }

    @Test
    void optionsDecideWhetherAnUnnamedColumnIsACoordinate() throws IOException {
        Path file = writeFile("name,,x\np,0,1.5\n");

        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of("2"), "name", null, null)))
                .containsExactly(1.5f);
        assertThat(SampleRows.readValues(file, new ReadOptions(List.of("2", "x"), List.of(), "name", null, null)))
                .containsExactly(0, 1.5f);
    }

    @Test
    void spaceBetweenDecimalCommasIsNoThousandsSeparator() throws IOException {
        assertThat(SampleRows.readValues(openText("1,5 200,5\n2,5 300,5\n")))
                .containsExactly(1.5f, 200.5f, 2.5f, 300.5f);
    }

    @Test
    @ExpectedToFail("K97: a title above names that resemble units has the form of names above units")
    void findsNamesThatResembleUnitsBelowATitle() throws IOException {
        assertThat(openText("Glass,Oslo\nm,s\n1.5,2.5\n").getColumnNames()).containsExactly("m", "s");
    }

    @Test
    @ExpectedToFail("K97: a title above a name that starts with # has the form of names above a comment")
    void findsNameThatStartsWithACommentMarkBelowATitle() throws IOException {
        assertThat(openText("Glass,Oslo\n# items,x\n1.5,2.5\n").getColumnNames())
                .containsExactly("items", "x");
    }

    @Test
    @ExpectedToFail("K7: a first row of unknown words without a telling label has the form of units")
    void refusesFirstRowOfUnknownWords() {
        assertThatThrownBy(() -> SampleRows.readValues(openText("x,y\noffline,offline\n1.5,2.5\n")))
                .isInstanceOf(InvalidVectorFileException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PC 1,PC 2\n", "PM 2.5;PM 10\n", "PC 1\tPC 2"})
    void reportsThatAHeaderHasNoRows(String text) {
        assertThatThrownBy(() -> openText(text)).hasMessageContaining("has no rows");
    }

    @Test
    @ExpectedToFail("K97: a header above a blank line and a heading has the form of metadata above a header")
    void findsHeaderAboveAHeading() throws IOException {
        assertThat(openText("width,height\n\nGroup,Control\n1.5,2.5\n").getColumnNames())
                .containsExactly("width", "height");
    }

    @Test
    void optionSelectsANameWithItsNumberSign() throws IOException {
        assertThat(SampleRows.readValues(writeFile("x,# of items\n1.5,7\n"), SampleRows.selectLabels("# of items")))
                .containsExactly(1.5f);
    }

    @Test
    void emptyListBesideScalarsIsRefusedWithItsName() throws IOException {
        Path file = Files.writeString(directory.resolve("a.jsonl"), "{\"x\": 1.5, \"y\": 2.5, \"tags\": []}\n");

        assertThatThrownBy(() -> SampleRows.readValues(file, ReadOptions.DEFAULT))
                .hasMessageContainingAll("an empty list in field 'tags'", "--ignore-column");
        assertThat(SampleRows.readValues(file, new ReadOptions(List.of(), List.of("tags"), null, null, null)))
                .containsExactly(1.5f, 2.5f);
    }

    @Test
    void readsSingleRowWhoseLabelHasASeparator() throws IOException {
        assertThat(SampleRows.readValues(writeFile("p,q 1.5 2.5\n"), SampleRows.selectLabels("1")))
                .containsExactly(1.5f, 2.5f);
    }

    @Test
    void emptyLastFieldOfAHeaderlessFileCanBeTheLabel() throws IOException {
        ReadOptions options = SampleRows.selectLabels("3");

        assertThat(SampleRows.readValues(writeFile("1.5\t2.5\t\n3.5\t4.5\tp\n"), options))
                .containsExactly(1.5f, 2.5f, 3.5f, 4.5f);
        assertThatThrownBy(() -> SampleRows.readValues(writeFile("1.5\t7\n3.5\t4.5\t8\n"), options))
                .hasMessageContaining("has no column '3'");
    }

    /** A column with the name {@code name} holds the labels. */
    private VectorFiles openText(String text) throws IOException {
        return SampleRows.openFile(
                writeFile(text), SampleRows.selectLabels(text.matches("(?s).*\\bname\\b.*") ? "name" : null));
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("a.csv"), text);
    }
}
