package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual number types, attributes and labels are read exactly or refused. */
class RareFormsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"twelve_bits,", "shifted,", "biased,", "train, shifted_labels"})
    void refusesHdf5NumbersWithCustomBitLayout(String matrix, String labels) {
        assertThatThrownBy(() -> readHdf5(matrix, labels)).hasMessageContaining("custom precision or bit layout");
    }

    @ParameterizedTest
    @ValueSource(strings = {"array", "padded", "group/rows"})
    void findsEveryFormOfTheDistanceAttribute(String matrix) {
        assertThatThrownBy(() -> readHdf5(matrix, null)).hasMessageContainingAll("distance=angular", "--normalize");
    }

    @ParameterizedTest
    @ValueSource(strings = {"layout-version-1.hdf5", "layout-version-2.hdf5"})
    void readsOldHdf5LayoutMessages(String name) throws IOException {
        assertThat(SampleRows.readValues(SampleRows.getResource(name), ReadOptions.DEFAULT))
                .isEqualTo(SampleRows.readValues(SampleRows.getResource("bytes.npy"), ReadOptions.DEFAULT));
    }

    @Test
    void findsTheDistanceAttributeAmongManyOthers() throws IOException {
        Path file = SampleRows.getResource("layouts-latest.hdf5");

        assertThatThrownBy(() -> SampleRows.openFile(file, SampleRows.selectColumns(List.of("lzf"), List.of(), null)))
                .hasMessageContaining("distance=angular");
        assertThat(SampleRows.readValues(file, SampleRows.selectColumns(List.of("gzip"), List.of(), null)))
                .hasSize(SampleRows.ROW_COUNT * SampleRows.DIMENSION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fixed-pages", "extensible-pages"})
    void readsHdf5ChunkIndexWithUnwrittenPages(String dataset) throws IOException {
        Hdf5LayoutsTest.assertLastRows(SampleRows.getResource("layouts-latest.hdf5"), dataset);
    }

    @ParameterizedTest
    @CsvSource({"rare-labels.npz, little", "rare-labels.npz, big", "rare-labels.parquet, name"})
    void labelKeepsLeadingByteOrderMark(String name, String column) throws IOException {
        assertThat(readLabels(SampleRows.getResource(name), column))
                .containsExactly("\ufeffa\u00a0b", Character.toString(0x1f600));
    }

    @Test
    void byteOrderMarksOfAppendedGzipMembersAreNoPartOfLabels() throws IOException {
        Path file = Files.createFile(directory.resolve("a.csv.gz"));
        for (String lines : List.of("name,x\na,0.5\n", "b,1.5\r\n", "", "\"c\",2.5\n", "\"\ufeffd\",3.5\n", "")) {
            try (OutputStream member = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                member.write(("\ufeff" + lines).getBytes(StandardCharsets.UTF_8));
            }
        }

        assertThat(readLabels(file, "name")).containsExactly("a", "b", "c", "\ufeffd");
    }

    @ParameterizedTest
    @ValueSource(strings = {"410,400", "400.1,410.1", "\"410\",\"400\"", "# y,x"})
    void headerAfterALaterByteOrderMarkIsRefused(String header) throws IOException {
        Path file = Files.writeString(
                directory.resolve("a.csv"), "\ufeff400,410\n1.5,2.5\n\ufeff" + header + "\n4.5,3.5\n");
        ReadOptions options = ReadOptions.DEFAULT.toBuilder().setHasHeader(true).build();

        assertThatThrownBy(() -> SampleRows.readValues(file, options))
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining("row 1 ");
    }

    @Test
    void csvLabelKeepsInnerNoBreakSpace() throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "name,x\n\u00a0 a\u00a0b\u00a0,0.5\n\u00a0,1.5\n");

        assertThat(readLabels(file, "name")).containsExactly("a\u00a0b", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void csvLabelMayHoldTheReplacementCharacter(Charset charset) throws IOException {
        Path file = Files.writeString(directory.resolve("a.csv"), "\ufeffname,x\na\ufffd,0.5\n", charset);

        assertThat(readLabels(file, "name")).containsExactly("a\ufffd");
    }

    @Test
    void refusesMalformedBytesOnlyInACsvLabel() throws IOException {
        Path file = Files.writeString(
                directory.resolve("a.csv"), "name,city,vector\na,Besançon,[0.5]\n", StandardCharsets.ISO_8859_1);

        assertThat(readLabels(file, "name")).containsExactly("a");
        assertThatThrownBy(() -> readLabels(file, "city")).hasMessageContainingAll("row 0 ", "not valid UTF-8");
    }

    @Test
    void refusesParquetLabelThatIsNotUtf8() {
        assertThatThrownBy(() -> readLabels(SampleRows.getResource("rare-labels.parquet"), "raw"))
                .hasMessageContainingAll("row 1 ", "not valid UTF-8");
    }

    private static void readHdf5(String matrix, String labels) throws IOException {
        SampleRows.readValues(
                SampleRows.getResource("rare-types.hdf5"),
                SampleRows.selectColumns(List.of(matrix), List.of(), labels));
    }

    private static List<String> readLabels(Path path, String column) throws IOException {
        VectorFile file = SampleRows.openFile(path, SampleRows.selectLabels(column))
                .getFiles()
                .getFirst();
        try (VectorFile.RowCursor cursor = file.openCursor()) {
            return new FileChunks(0, file.rowCount(), 100)
                    .readChunk(cursor, 0, 100)
                    .labels();
        }
    }
}
