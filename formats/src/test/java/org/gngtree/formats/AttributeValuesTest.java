package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gngtree.formats.AttributeColumnsTest.readAttributes;
import static org.gngtree.formats.AttributeColumnsTest.selectAttributes;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.gngtree.formats.reader.AttributeValues;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A value does not depend on its format, and one with two readings is refused. {@code write_value_samples.py} writes the samples. */
class AttributeValuesTest {
    private static final LocalDate NEW_YEAR = LocalDate.of(2020, 1, 1);
    private static final List<Object> ENROLLED = Arrays.asList(NEW_YEAR, null, LocalDate.of(2020, 7, 1));

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"jsonl", "parquet"})
    void typedFormatsNeedNoOption(String extension) throws IOException {
        assertThat(readAttributes(
                        describeSample("values." + extension),
                        selectAttributes("key:string", "person", "flag", "enrolled")))
                .containsExactly(
                        Arrays.asList("1001", null, "7"),
                        Arrays.asList("p1", null, "p3"),
                        List.of("true", "false", "true"),
                        ENROLLED);
    }

    @ParameterizedTest
    @CsvSource({"NA,", "NaN,", "nan,", "NULL,", "#N/A,", "True,true", "FALSE,false", "123.0,123", "-7.0,-7"})
    void unquotedTextWithTwoReadingsNeedsTheOption(String text, String parsedValue) throws IOException {
        InputFile input = writeText("a.csv", "x,key\n0.5,A17\n1.5,\"" + text + "\"\n2.5," + text + "\n");
        ReadOptions attribute = selectAttributes("key");
        ReadOptions label = selectAttributes().toBuilder().setLabelColumn("key").build();

        assertThatThrownBy(() -> readAttributes(input, attribute))
                .hasMessageContainingAll("(line 4)", "'key'", text, "--parse-values");
        assertThatThrownBy(() -> readLabels(input, label)).hasMessageContainingAll("(line 4)", "--parse-values");
        assertThat(readAttributes(input, setParsesValues(attribute, true)).getFirst())
                .containsExactly("A17", text, parsedValue);
        assertThat(readAttributes(input, setParsesValues(attribute, false)).getFirst())
                .containsExactly("A17", text, text);
        assertThat(readLabels(input, setParsesValues(label, true)))
                .containsExactly("A17", text, parsedValue == null ? "" : parsedValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1001.000000", "1001.00", "-7.000", "0.00"})
    void integerWithFixedDecimalsIsRefusedOrKeptAsText(String text) throws IOException {
        InputFile input = writeText("a.csv", "x,key\n0.5,A17\n1.5,\"" + text + "\"\n2.5," + text + "\n");
        ReadOptions attribute = selectAttributes("key");
        ReadOptions label = selectAttributes().toBuilder().setLabelColumn("key").build();

        for (ReadOptions options : List.of(attribute, setParsesValues(attribute, true))) {
            assertThatThrownBy(() -> readAttributes(input, options))
                    .hasMessageContainingAll("(line 4)", "'key'", text, "--parse-values=false");
        }
        for (ReadOptions options : List.of(label, setParsesValues(label, true))) {
            assertThatThrownBy(() -> readLabels(input, options))
                    .hasMessageContainingAll("(line 4)", "--parse-values=false");
        }
        assertThat(readAttributes(input, setParsesValues(attribute, false)).getFirst())
                .containsExactly("A17", text, text);
        assertThat(readLabels(input, setParsesValues(label, false))).containsExactly("A17", text, text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count:integer", "count:string"})
    void groupedThousandsDoNotBecomeUnits(String column) throws IOException {
        InputFile input = writeText("a.csv", "count;x;y\n25.000;5;1\n500;2;7\nNA;9;3\n");
        ReadOptions options = setParsesValues(selectAttributes(column), true).toBuilder()
                .setVectorColumns(List.of("x", "y"))
                .build();

        assertThatThrownBy(() -> readAttributes(input, options)).hasMessageContainingAll("'count'", "25.000");
    }

    @Test
    void nullOfADatabaseDumpIsNoValue() throws IOException {
        unquotedTextWithTwoReadingsNeedsTheOption("\\N", null);
        InputFile input = writeText("b.tsv", "x\tkey\tday\n0.5\t7\t\\N\n1.5\t\\N\t2020-01-01\n");

        assertThat(readAttributes(input, selectAttributes("key", "day")))
                .containsExactly(Arrays.asList(7L, null), Arrays.asList(null, NEW_YEAR));
    }

    @Test
    void fixedDecimalsAmongFractionsNeedNoOption() throws IOException {
        InputFile input = writeText("a.csv", "x,price,person\n0.50,12.00,1001.00\n1.00,12.50,\n");
        ReadOptions price = selectAttributes("price:string");

        assertThat(readAttributes(input, price)).containsExactly(List.of("12.00", "12.50"));
        assertThat(readAttributes(input, setParsesValues(price, true))).containsExactly(List.of("12.00", "12.50"));
        assertThatThrownBy(() -> readAttributes(input, selectAttributes("price:string", "person:string")))
                .hasMessageContainingAll("'person'", "--parse-values");
    }

    @Test
    void thousandsSeparatorIsNoDecimalMark() throws IOException {
        InputFile input = writeText("a.csv", "x;count;key\n0,5;1.000;1,000\n");

        assertThat(readAttributes(input, setParsesValues(selectAttributes("count:string"), true))
                        .getFirst())
                .containsExactly("1.000");
        assertThatThrownBy(() -> readAttributes(input, selectAttributes("key:string")))
                .hasMessageContainingAll("1,000", "--parse-values=false");
    }

    @Test
    void float32ThatMayHaveLostDigitsIsRefused() {
        assertThat(AttributeValues.convertText(16_777_215f)).isEqualTo("16777215");
        assertThat(AttributeValues.convertText(20_000_000d)).isEqualTo("20000000");
        for (float value : new float[] {0x1p24f, -20_000_000f}) {
            assertThatThrownBy(() -> AttributeValues.convertText(value)).hasMessageContaining("2^24");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"9007199254740992.0", "-9123456789012344.0"})
    void floatTextThatMayHaveLostDigitsIsRefused(String text) throws IOException {
        InputFile input = writeText("a.csv", "x,key\n0.5,9007199254740991.0\n1.5," + text + "\n");

        for (ReadOptions options : List.of(
                selectAttributes("key"),
                setParsesValues(selectAttributes("key:integer"), true),
                setParsesValues(selectAttributes("key:string"), true))) {
            assertThatThrownBy(() -> readAttributes(input, options)).hasMessageContainingAll("(line 3)", "2^53");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.2345678901234568e+17",
                "1.2345678901234568E17",
                "-9.123456789012344e+15",
                "1e+16",
                "1.23457E+11",
                "1,23457E+11"
            })
    void exponentTextThatMayHaveLostDigitsIsRefused(String text) throws IOException {
        InputFile input = writeText("a.tsv", "x\tkey\n0.5\tA17\n1.5\t" + text + "\n");
        ReadOptions attribute = selectAttributes("key:string");
        ReadOptions label = selectAttributes().toBuilder().setLabelColumn("key").build();

        for (ReadOptions options : List.of(attribute, setParsesValues(attribute, true))) {
            assertThatThrownBy(() -> readAttributes(input, options))
                    .hasMessageContainingAll("(line 3)", "lost digits", "--parse-values=false");
        }
        assertThatThrownBy(() -> readLabels(input, label)).hasMessageContaining("lost digits");
        assertThat(readLabels(input, setParsesValues(label, false))).containsExactly("A17", text);
    }

    @ParameterizedTest
    @CsvSource({"1.2345678E7,12345678", "3.000000000000000000e+00,3", "0.000000000000000000e+00,0"})
    void exponentTextWithAllDigitsHasTwoReadings(String text, String parsedValue) throws IOException {
        unquotedTextWithTwoReadingsNeedsTheOption(text, parsedValue);
    }

    @ParameterizedTest
    @ValueSource(strings = {"12E5", "1E5", "1e10", "5e1234", "1.25e+01", "1.5e-07"})
    void identifierOrFractionWithAnExponentIsAString(String text) throws IOException {
        otherTextIsAString(text);
    }

    @Test
    void quotesAreTrackedBetweenRunsOfSpaces() throws IOException {
        InputFile input = writeText("a.txt", "x   a   b\n0.5   \"NA\"   NA\n");

        assertThat(readAttributes(input, setParsesValues(selectAttributes("a:string", "b:string"), true)))
                .containsExactly(List.of("NA"), Arrays.asList((Object) null));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Na", "Null", "None", "true", "1.50", "007.0"})
    void otherTextIsAString(String text) throws IOException {
        assertThat(readAttributes(writeText("a.csv", "x,key\n0.5,A17\n1.5," + text + "\n"), selectAttributes("key")))
                .containsExactly(List.of("A17", text));
    }

    @Test
    void partitionValuesAndStringArraysHaveNoTypesEither() throws IOException {
        for (InputFile input : List.of(
                writeText("person=NA/a.jsonl", "{\"x\": 0.5}"),
                describeSample("values.npz"),
                describeSample("values.hdf5"))) {
            assertThatThrownBy(() -> readAttributes(input, selectAttributes("person:string")))
                    .hasMessageContaining("--parse-values");
        }
    }

    @Test
    void jsonNumbersAreConvertedLikeThoseOfParquet() throws IOException {
        ReadOptions label = selectAttributes().toBuilder().setLabelColumn("key").build();

        assertThat(readLabels(writeText("a.jsonl", "{\"x\":0.5,\"key\":1001.0}\n{\"x\":0.5,\"key\":1e3}"), label))
                .containsExactly("1001", "1000");
        assertThatThrownBy(() -> readLabels(writeText("b.jsonl", "{\"x\":0.5,\"key\":NaN}"), label))
                .hasMessageContaining("null or no value");
        assertThatThrownBy(() -> readLabels(writeText("c.jsonl", "{\"x\":0.5,\"key\":1.152921504606847e+18}"), label))
                .hasMessageContaining("may have lost digits");
    }

    /** The Python client's tests read the same cases. */
    @ParameterizedTest
    @CsvFileSource(resources = "/date-cases.txt", delimiter = '|')
    void textIsADateOrIsRefusedUntilItIsDeclaredAString(String text, String expected) throws IOException {
        for (InputFile input : List.of(
                writeText("a.csv", "x,day\n0.5,\"" + text + "\"\n1.5,\n"),
                writeText("a.jsonl", "{\"x\":0.5,\"day\":\"" + text + "\"}"))) {
            if (Character.isDigit(expected.charAt(0))) {
                assertThat(readAttributes(input, selectAttributes("day")).getFirst())
                        .startsWith(LocalDate.parse(expected));
            } else {
                assertThatThrownBy(() -> readAttributes(input, selectAttributes("day")))
                        .hasMessageContainingAll(expected, "'day:string'");
            }
            assertThat(readAttributes(input, selectAttributes("day:string")).getFirst())
                    .startsWith(text);
        }
    }

    @Test
    void wordAmongDatesIsRefusedButAnIdentifierMakesThemStrings() throws IOException {
        InputFile dates = writeText("a.csv", "x,day\n0.5,2020-01-31\n1.5,unknown\n");
        InputFile versions = writeText("b.jsonl", "{\"x\":0.5,\"v\":\"1.2.10\"}\n{\"x\":0.5,\"v\":\"1.2.3\"}");

        assertThatThrownBy(() -> readAttributes(dates, selectAttributes("day")))
                .hasMessageContainingAll("'unknown'", "'day:string'");
        assertThat(readAttributes(versions, selectAttributes("v"))).containsExactly(List.of("1.2.10", "1.2.3"));
    }

    @Test
    void parquetTimestampIsJudgedInItsOwnZone() throws IOException {
        InputFile input = describeSample("values-times.parquet");

        assertThat(readAttributes(input, selectAttributes("visit.day", "evening:string", "noon:string")))
                .containsExactly(List.of(NEW_YEAR), List.of("2020-01-02T00:00:00Z"), List.of("2020-01-01T12:00:00Z"));
        for (String name : List.of("evening", "noon")) {
            assertThatThrownBy(() -> readAttributes(input, selectAttributes(name)))
                    .hasMessageContainingAll("not at midnight", name + ":string");
        }
        assertThat(readAttributes(describeSample("values-int96.parquet"), selectAttributes("enrolled")))
                .containsExactly(ENROLLED);
    }

    @Test
    void stringColumnKeepsTheInstantOfAZonedMidnight() throws IOException {
        assertThat(readAttributes(describeSample("values-times.parquet"), selectAttributes("visit.day:string")))
                .containsExactly(List.of("2019-12-31T18:30:00Z"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"day", "age"})
    void parquetPeriodOrDurationIsNoInteger(String name) throws IOException {
        InputFile input = describeSample("values-periods.parquet");
        ReadOptions label = selectAttributes().toBuilder().setLabelColumn(name).build();

        assertThatThrownBy(() -> readAttributes(input, selectAttributes(name)))
                .hasMessageContainingAll("'" + name + "'", "periods or durations");
        assertThatThrownBy(() -> readLabels(input, label)).hasMessageContaining("periods or durations");
        assertThat(readAttributes(input, selectAttributes("key"))).containsExactly(List.of(7L));
    }

    @Test
    void parquetZoneCanHaveAShortName() throws IOException {
        assertThat(readAttributes(describeSample("values-short-zone.parquet"), selectAttributes("day")))
                .containsExactly(List.of(NEW_YEAR));
    }

    @Test
    void stringArrayOfNumbersOrBooleansNeedsTheOption() throws IOException {
        InputFile input = describeSample("values-text.npz");
        ReadOptions options = selectAttributes("key:string", "flag");

        assertThatThrownBy(() -> readAttributes(input, selectAttributes("flag")))
                .hasMessageContainingAll("'True'", "--parse-values");
        assertThat(readAttributes(input, setParsesValues(options, true)))
                .containsExactly(Arrays.asList("1001", null, "7"), List.of("true", "false", "true"));
        assertThat(readAttributes(input, setParsesValues(options, false)))
                .containsExactly(List.of("1001.0", "nan", "7.0"), List.of("True", "False", "True"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1e-05", "0.0000001", "1.50"})
    void jsonFractionKeepsItsSpelling(String text) throws IOException {
        assertThat(readAttributes(
                        writeText("a.jsonl", "{\"x\":0.5,\"key\":" + text + "}"), selectAttributes("key:string")))
                .containsExactly(List.of(text));
    }

    private static ReadOptions setParsesValues(ReadOptions options, boolean parsesValues) {
        return options.toBuilder().setParsesValues(parsesValues).build();
    }

    private InputFile writeText(String name, String text) throws IOException {
        return SampleRows.writeText(directory.resolve(name), text);
    }

    private static InputFile describeSample(String name) throws IOException {
        return LocalFile.describeFile(SampleRows.getResource(name));
    }

    private static List<String> readLabels(InputFile input, ReadOptions options) throws IOException {
        VectorFile file = VectorFiles.open(List.of(input), options).getFiles().getFirst();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return cursor.readRows(0, (int) file.rowCount(), new float[(int) file.rowCount()], 0);
        }
    }
}
