package org.gngtree.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewRowsTest {
    private static final int MAX_MEMORY_ROW_COUNT = (64 << 20) / Long.BYTES;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void hashesAboveTheMemoryLimitAreStoredInAFile(int excessRowCount, boolean isMapped) throws IOException {
        int rowCount = MAX_MEMORY_ROW_COUNT + excessRowCount;
        List<VectorFile> files =
                VectorFiles.inspectFiles(List.of(writeRows(0, 1500), writeRows(1500, rowCount)), ReadOptions.DEFAULT);

        try (NewRows newRows = new NewRows()) {
            newRows.addFiles(files, VectorFile::rowCount, false);

            long hashCount = 0;
            for (NewRows.HashedFile hashed : newRows.getFiles()) {
                long firstRow = hashCount;
                assertThat(hashed.hashes().isMapped()).isEqualTo(isMapped);
                assertThat(LongStream.range(0, hashed.countHashes())
                                .filter(row -> hashed.getHash(row)
                                        != RowHashes.hashRow(new float[] {(float) (firstRow + row)}))
                                .findFirst())
                        .isEmpty();
                hashCount += hashed.countHashes();
            }
            assertThat(hashCount).isEqualTo(rowCount);
        }
    }

    /** Writes rows of dimension 1 whose value is their index. */
    private InputFile writeRows(int firstRow, int endRow) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(2 * Integer.BYTES + (endRow - firstRow) * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(endRow - firstRow)
                .putInt(1);
        for (int row = firstRow; row < endRow; row++) {
            buffer.putFloat((float) row);
        }
        return LocalFile.describeFile(Files.write(directory.resolve(firstRow + ".fbin"), buffer.array()));
    }
}
