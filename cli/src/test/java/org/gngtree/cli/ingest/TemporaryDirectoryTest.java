package org.gngtree.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link NewRows} cannot write to its temporary directory. */
class TemporaryDirectoryTest {
    private static final int ROW_COUNT = 9_000_000;

    @TempDir
    Path directory;

    @Test
    void hashesStayInMemoryUpToTheHeapLimit() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(2 * Integer.BYTES + ROW_COUNT * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(ROW_COUNT)
                .putInt(1);
        List<VectorFile> files = VectorFiles.inspectFiles(
                List.of(LocalFile.describeFile(Files.write(directory.resolve("1.fbin"), buffer.array()))),
                ReadOptions.DEFAULT);
        Path missingDirectory = directory.resolve("missing");

        try (NewRows newRows = new NewRows(missingDirectory)) {
            newRows.addFiles(files, VectorFile::rowCount, false);

            assertThat(newRows.getFiles().getFirst().countHashes()).isEqualTo(ROW_COUNT);
            assertThat(newRows.getFiles().getFirst().hashes().isMapped()).isFalse();
            assertThatThrownBy(() ->
                            newRows.addFiles(files, _ -> Runtime.getRuntime().maxMemory(), false))
                    .hasMessageContainingAll(missingDirectory.toString(), "-Djava.io.tmpdir");
        }
    }
}
