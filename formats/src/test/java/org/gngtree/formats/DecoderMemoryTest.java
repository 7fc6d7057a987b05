package org.gngtree.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.gngtree.formats.reader.DecoderLimit;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.gngtree.formats.storage.SourceException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of a decoder is known from the file's metadata, and a limit is enforced before it is allocated. */
class DecoderMemoryTest {
    /** The large page has 64 MiB of values, of each kind of level and of decompressed bytes. An HDF5 chunk has 1,680 bytes. */
    @ParameterizedTest
    @CsvSource({
        "large-page.parquet, 268435456, 280000000",
        "lists.parquet, 5000, 50000",
        "chunked-gzip.hdf5, 6720, 6720",
        "contiguous.hdf5, 0, 0",
        "int32.npy, 0, 0"
    })
    void estimatesTheLargestPagesAndChunks(String name, long minBytes, long maxBytes) throws IOException {
        assertThat(VectorFile.estimateDecoderBytes(describeFile(name), SampleRows.INTEGER_OPTIONS, DecoderLimit.NONE))
                .isBetween(minBytes, maxBytes);
    }

    @ParameterizedTest
    @CsvSource({"large-page.parquet, 100000000", "lists.parquet, 1000", "chunked-gzip.hdf5, 6000"})
    void estimateAndCursorRefuseWhatExceedsTheLimit(String name, long maxBytes) throws IOException {
        DecoderLimit limit = new DecoderLimit(maxBytes, "the test allows less");
        VectorFile file = VectorFiles.inspectFiles(List.of(describeFile(name)), SampleRows.INTEGER_OPTIONS)
                .getFirst();

        assertThatThrownBy(() -> VectorFile.estimateDecoderBytes(file.input(), file.options(), limit))
                .hasMessageContainingAll(name, "MiB of memory", "the test allows less");
        assertThatThrownBy(() -> {
                    try (VectorFile.RowCursor cursor = file.openCursor(limit)) {
                        cursor.readRows(file.rowCount() - 1, 1, new float[file.dimension()], 0);
                    }
                })
                .isInstanceOf(InvalidVectorFileException.class)
                .hasMessageContaining("the test allows less");
    }

    @Test
    void pageWhoseMemoryIsInUseFailsLikeASourceAndNotLikeADamagedFile() throws IOException {
        DecoderLimit limit = DecoderLimit.NONE.withReserver(byteCount -> byteCount < 100_000_000);
        VectorFile file = VectorFiles.inspectFiles(
                        List.of(describeFile("large-page.parquet")), SampleRows.INTEGER_OPTIONS)
                .getFirst();

        assertThatThrownBy(() -> {
                    try (VectorFile.RowCursor cursor = file.openCursor(limit)) {
                        cursor.readRows(file.rowCount() - 1, 1, new float[file.dimension()], 0);
                    }
                })
                .isInstanceOf(SourceException.class)
                .hasMessageContaining("retry later");
    }

    /** The footer has 1 MiB of zeros, which no parser accepts. */
    @Test
    void footerIsEstimatedAndRefusedBeforeItIsParsed(@TempDir Path directory) throws IOException {
        byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
        ByteBuffer bytes = ByteBuffer.allocate((1 << 20) + 12).order(ByteOrder.LITTLE_ENDIAN);
        bytes.put(magic).position((1 << 20) + 4).putInt(1 << 20).put(magic);
        InputFile input = LocalFile.describeFile(Files.write(directory.resolve("a.parquet"), bytes.array()));
        DecoderLimit limit = new DecoderLimit(4 << 20, "the test allows less");

        assertThat(ParquetFooter.estimateBytes(input, DecoderLimit.NONE)).isEqualTo(8 << 20);
        assertThatThrownBy(() -> VectorFile.estimateDecoderBytes(input, SampleRows.INTEGER_OPTIONS, limit))
                .hasMessageContaining("the test allows less");
    }

    /** The invalid last row shows whether the whole chunk was read first. */
    @Test
    void overlongLabelIsRefusedBeforeItsChunkIsComplete(@TempDir Path directory) throws IOException {
        String line = "{\"text\": \"too long\", \"vector\": [0.5]}\n";
        Path path = Files.writeString(
                directory.resolve("a.jsonl"), String.join("", Collections.nCopies(2000, line)) + "{}");
        VectorFile file = SampleRows.openFile(path, SampleRows.selectLabels("text"))
                .getFiles()
                .getFirst();

        try (VectorFile.RowCursor cursor = file.openCursor()) {
            assertThatThrownBy(() -> FileChunks.planChunks(List.of(file.rowCount()), 4000)
                            .getFirst()
                            .readChunk(cursor, 0, 4))
                    .hasMessageContaining("row 0 has a label of 8 bytes");
        }
    }

    private static InputFile describeFile(String name) throws IOException {
        return LocalFile.describeFile(SampleRows.getResource(name));
    }
}
