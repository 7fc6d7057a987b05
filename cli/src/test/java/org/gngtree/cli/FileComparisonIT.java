package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.gngtree.api.ChunkColumns;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ImportRequest;
import org.gngtree.api.ImportSession;
import org.gngtree.api.MatchedFile;
import org.gngtree.client.GngTreeClient;
import org.gngtree.cluster.catalog.SequenceDigest;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends files through the API, so that only the commit can recognize a copy. Their rows have one dimension. */
class FileComparisonIT extends ImportFixture {
    /**
     * Each pattern lists the coefficients of a polynomial that vanishes at one of the digest's points, raised to the row count of a block. See
     * journal/K610-linear-vector-digest.md.
     */
    private static final List<String> COLLISION_PATTERNS = List.of(
            "+000+0+0000000000+000-00+0+0+00---00-----+++0000-+--0+0+00+-00-+",
            "+00-000000000000-0+0+-0+00+0-0-+000-00--0-00+-000+-+++--",
            "-0000000000000000++0-0-000+00++00++---+0-0+0-0+--+00-0--",
            "-00+000000000000-0-0000-00++++-0+00+0--00-+0000-000+--00+0-");

    private static final float[] ROWS = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10};

    @AutoClose
    private final GngTreeClient client = createClient();

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 10})
    void reencodedCopyOfAFileWithoutADigestIsSkipped(int chunkRowCount) {
        sendRows(null, ROWS, 4, row -> "label " + row);

        DatasetStatus status = sendRows("copy.parquet", ROWS, chunkRowCount, row -> "label " + row);

        assertThat(status.matchedFiles())
                .containsExactly(new MatchedFile("copy.parquet", MatchedFile.Outcome.SKIPPED, 1));
        assertThat(status.rowCount()).isEqualTo(ROWS.length);
    }

    @Test
    void reencodedCopyWithAnotherLabelIsRefused() {
        sendRows(null, ROWS, 4, row -> "label " + row);

        assertThatThrownBy(() -> sendRows("copy.parquet", ROWS, 3, row -> "label " + Math.min(row, 8)))
                .hasMessageContaining("the same vectors with other labels");
    }

    @Test
    void fileThatDiffersOnlyInItsLastRowIsAppended() {
        sendRows(null, ROWS, 4, null);
        float[] changed = ROWS.clone();
        changed[changed.length - 1]++;

        assertThat(sendRows("other.parquet", changed, 3, null).rowCount()).isEqualTo(2L * ROWS.length);
    }

    @Test
    void constructedFileWithAHeldDigestIsNotSkipped() {
        float[] first = {1};
        float[] second = {2};
        for (String pattern : COLLISION_PATTERNS) {
            FloatBuffer firstRows = FloatBuffer.allocate(pattern.length() * first.length);
            FloatBuffer secondRows = FloatBuffer.allocate(firstRows.capacity());
            for (char coefficient : pattern.toCharArray()) {
                firstRows.put(coefficient == '+' ? second : first);
                secondRows.put(coefficient == '-' ? second : first);
            }
            first = firstRows.array();
            second = secondRows.array();
        }
        float[] constructed = second;
        sendRows("first.fbin", first, Integer.MAX_VALUE, null);
        assertThat(client.listFileIdentities(dataset).getFirst().vectorDigest())
                .isEqualTo(SequenceDigest.digestVectors(constructed, 1));

        assertThatThrownBy(() -> sendRows("second.fbin", constructed, Integer.MAX_VALUE, null))
                .hasMessageContaining("has the vector digest of first.fbin, but other vectors");
    }

    @Test
    @ExpectedToFail(
            value = "K610: the command skips a file whose fingerprint an earlier import has stated for other rows",
            withExceptions = AssertionError.class)
    void commandSkipsNoFileForAStatedFingerprint() throws IOException {
        writeFile("real.csv", "20.5\n21.5\n22.5\n");
        importNewFiles().assertSuccess();
        String fingerprint = client.listFileIdentities(dataset).getFirst().fingerprint();
        client.deleteDataset(dataset, null);
        long importId = client.beginImport(
                        dataset,
                        new ImportRequest(1, 0, false, Map.of("other.csv", String.valueOf(fingerprint)), false),
                        null)
                .id();
        client.uploadChunk(importId, 0, "other.csv", new byte[Float.BYTES]);
        client.commitImport(importId, 1);

        assertRowCount(importNewFiles(), 1 + 3);
    }

    @ParameterizedTest(name = "on workers: {0}")
    @ValueSource(booleans = {false, true})
    void fileWithOtherListLengthsIsRefused(boolean readsOnWorkers) throws IOException {
        String option = "--on-workers=" + readsOnWorkers;
        Path first = writeFile("first.jsonl", "{\"a\": [0.5, 1.5], \"b\": [2.5]}\n");
        Path shifted = writeFile("second.jsonl", "{\"a\": [3.5], \"b\": [4.5, 5.5]}\n");
        String refusal = "1 values in the vector column 'a', but it has 2";
        runImport(first, shifted, "--vector-column=a,b", option).assertFailure(refusal);
        runImport(first, "--vector-column=a,b", option).assertSuccess();

        runImport(shifted, option).assertFailure(refusal);

        runCommand("export", "--output", directory.resolve("export")).assertSuccess();
        client.deleteDataset(dataset, null);
        runCommand("restore", directory.resolve("export")).assertSuccess();
        runImport(shifted, option).assertFailure(refusal);
        assertRowCount(runImport(writeFile("third.jsonl", "{\"b\": [3.5], \"a\": [4.5, 5.5]}\n"), option), 2);
    }

    /** Rows without a {@code fileName} get no digest. */
    private DatasetStatus sendRows(
            @Nullable String fileName,
            float[] rows,
            int maxChunkRowCount,
            @Nullable IntFunction<String> labelFunction) {
        ImportSession session = client.beginImport(
                dataset,
                new ImportRequest(
                        1,
                        0,
                        labelFunction != null,
                        fileName == null ? null : Map.of(fileName, "bytes of " + fileName),
                        false),
                null);
        int chunkRowCount = Math.min(maxChunkRowCount, session.maxChunkRowCount());
        int chunkCount = Math.ceilDiv(rows.length, chunkRowCount);
        for (int index = 0; index < chunkCount; index++) {
            int firstRow = index * chunkRowCount;
            int rowCount = Math.min(chunkRowCount, rows.length - firstRow);
            ByteBuffer bytes = ByteBuffer.allocate(rowCount * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asFloatBuffer().put(rows, firstRow, rowCount);
            client.uploadChunk(session.id(), index, fileName, bytes.array());
            if (labelFunction != null) {
                client.uploadColumns(
                        session.id(),
                        index,
                        new ChunkColumns(
                                IntStream.range(firstRow, firstRow + rowCount)
                                        .mapToObj(labelFunction)
                                        .toList(),
                                null));
            }
        }
        return client.commitImport(session.id(), chunkCount);
    }
}
