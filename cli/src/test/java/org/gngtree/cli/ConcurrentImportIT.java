package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.ImportRequest;
import org.gngtree.cli.ingest.FileImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command checks its files against those that another command commits while it runs. */
class ConcurrentImportIT extends ImportFixture {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "x,y|y,x_mm",
                "width,height|height_mm,width_mm",
                "'# sepal length sepal width'|# sepal width sepal length"
            })
    void contradictingHeaderIsRefused(String otherHeader, String header) throws IOException {
        Path other = writeFile("1.csv", otherHeader + "\n1.5,2.5\n");
        Path file = writeFile("2.csv", header + "\n4.5,3.5\n");

        assertThatThrownBy(() -> importConcurrently(file, other, false)).hasMessageContaining("order");
        try (GngTreeClient client = createClient()) {
            assertThat(client.getDataset(dataset).rowCount()).isEqualTo(1);
            assertThat(client.listImports()).noneMatch(open -> open.dataset().equals(dataset));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void independentFileIsAppended(boolean skipsImported) throws IOException {
        Path other = writeFile("1.csv", "x,y\n" + formatRows(0, 100));
        Path file = writeFile("2.csv", "x,y\n" + formatRows(100, 200));

        assertThat(importConcurrently(file, other, skipsImported).status().rowCount())
                .isEqualTo(200);
    }

    @Test
    void convertedCopyIsRefusedAndThenSkipped() throws IOException {
        Path other = writeFile("1.csv", "1.5,2.5\n");
        Path file = writeFile("1.tsv", "1.5\t2.5\n");

        assertThatThrownBy(() -> importConcurrently(file, other, true)).hasMessageContaining("meanwhile added");
        assertRowCount(importNewFiles(), 1);
    }

    @Test
    void copyWithoutItsFirstRowIsRefused() throws IOException {
        Path other = writeFile("1.csv", formatRows(0, 100));
        Path file = writeFile("2.csv", formatRows(1, 100));

        assertThatThrownBy(() -> importConcurrently(file, other, true)).hasMessageContaining("--id 1");
    }

    @Test
    void repetitionWithAnotherReadOptionIsRefused() throws IOException {
        Path file = writeFile("1.csv", "x,y\n1.5,2.5\n");
        importWithoutAcknowledgement(file);

        runImport(file, "--header=true").assertFailure("1.csv", "interrupted");
        assertRowCount(importNewFiles("--header=true"), 1);
    }

    @Test
    void delayedCommitIsRefusedOnlyAfterAFileWithItsContents() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "1.5,2.5\n")), 1);
        try (GngTreeClient client = createClient()) {
            long repeatedId =
                    uploadRow(client, client.listFiles(dataset).getFirst().fingerprint());
            long unrelatedId = uploadRow(client, "unrelated");

            assertRowCount(runImport(writeFile("2.csv", "1.5,2.5\n")), 2);

            assertThatThrownBy(() -> client.commitImport(repeatedId, 1, 1L)).hasMessageContaining("last_file_id");
            assertThat(client.commitImport(unrelatedId, 1, 1L).rowCount()).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionFromAnotherKindOfStorageIsRefused(boolean isRecordedOnS3) throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        InputFile local = LocalFile.describeFile(file);
        InputFile object = new DelegatingFile(local, "s3://bucket/1.csv");
        importInputs(List.of(isRecordedOnS3 ? object : local), false);

        assertThatThrownBy(() -> importInputs(List.of(isRecordedOnS3 ? local : object), false))
                .hasMessageContaining("interrupted");
        assertRowCount(importNewFiles(), 1);
    }

    @Test
    void repetitionIsRefusedIfTheKilledCommandCommitsDuringItsUpload() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "1.5,2.5\n")), 1);
        Path shared = writeFile("2.csv", "3.5,4.5\n");
        Path other = writeFile("3.csv", "5.5,6.5\n");
        AtomicBoolean hasCommitted = new AtomicBoolean();
        try (GngTreeClient client = createClient()) {
            InputFile input = new DelegatingFile(LocalFile.describeFile(shared), shared.toString()) {
                @Override
                public SeekableByteChannel openChannel() throws IOException {
                    if (client.listImports().stream()
                                    .anyMatch(open -> open.dataset().equals(dataset))
                            && !hasCommitted.getAndSet(true)) {
                        importWithoutAcknowledgement(shared, other);
                    }
                    return super.openChannel();
                }
            };

            assertThatThrownBy(() -> importInputs(List.of(input), false)).hasMessageContaining("interrupted");
            assertThat(client.getDataset(dataset).rowCount()).isEqualTo(3);
        }
    }

    @Test
    void fileThatAnIdenticalCommandHasMeanwhileImportedIsSkipped() throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));

        assertThat(importConcurrently(file, file, true).status().rowCount()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commandReportsTheOutcomeOfAnImportThatIsClosedDuringItsUpload(boolean isAborted) throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));
        try (GngTreeClient client = createClient()) {
            InputFile input = new DelegatingFile(LocalFile.describeFile(file), file.toString()) {
                @Override
                public SeekableByteChannel openChannel() throws IOException {
                    client.listImports().stream()
                            .filter(open -> open.dataset().equals(dataset))
                            .forEach(open -> {
                                if (isAborted) {
                                    client.abortImport(open.id());
                                } else {
                                    assertRowCount(importNewFiles(), 100);
                                }
                            });
                    return super.openChannel();
                }
            };

            if (isAborted) {
                assertThatThrownBy(() -> importInputs(List.of(input), true)).hasMessageContaining("aborted");
            } else {
                assertThat(importInputs(List.of(input), true).status().rowCount())
                        .isEqualTo(100);
            }
        }
    }

    @Test
    void repetitionWithSkipImportedAcknowledgesTheImport() throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        importInputs(List.of(LocalFile.describeFile(file)), true);
        assertRowCount(importNewFiles(), 1);

        assertRowCount(runImport(file), 2);
    }

    @Test
    void skipImportedDoesNotAcknowledgeACommandWithoutThatOption() throws IOException {
        Path file = writeFile("1.csv", "1.5,2.5\n");
        importWithoutAcknowledgement(file);
        assertRowCount(importNewFiles(), 1);

        assertRowCount(runImport(file), 1);
    }

    @Test
    void skipImportedAcknowledgesAnImportOnlyWithAllItsFiles() throws IOException {
        Path first = writeFile("1.csv", "1.5,2.5\n");
        Path second = writeFile("2.csv", "3.5,4.5\n");
        importInputs(List.of(LocalFile.describeFile(first), LocalFile.describeFile(second)), true);
        try (GngTreeClient client = createClient()) {
            assertRowCount(runImport(first, "--skip-imported"), 2);
            assertThat(client.listFiles(dataset)).allMatch(file -> file.unacknowledgedImportId() != null);

            writeFile("3.csv", "5.5,6.5\n");
            assertRowCount(importNewFiles(), 3);
            assertThat(client.listFiles(dataset)).allMatch(file -> file.unacknowledgedImportId() == null);
        }
    }

    /** The first of three commands commits the file. The other two share a second import, which one aborts. */
    @Test
    void fileIsSkippedAfterAnIdenticalCommandAbortsTheSharedImport() throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));
        try (GngTreeClient client = createClient()) {
            InputFile input = new DelegatingFile(LocalFile.describeFile(file), file.toString()) {
                @Override
                public SeekableByteChannel openChannel() throws IOException {
                    client.listImports().stream()
                            .filter(open -> open.dataset().equals(dataset))
                            .forEach(open -> {
                                assertRowCount(runImport(file), 100);
                                client.abortImport(open.id());
                            });
                    return super.openChannel();
                }
            };

            assertThat(importInputs(List.of(input), true).status().rowCount()).isEqualTo(100);
        }
    }

    @Test
    void namedImportDoesNotConflictWithLaterUnnamedFiles() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "1.5,2.5\n")), 1);
        try (GngTreeClient client = createClient()) {
            ImportRequest request = new ImportRequest(2, 1, false, Map.of(), true).withSchema(List.of("x", "y"), false);
            long importId = client.beginImport(dataset, request, null).id();
            client.uploadChunk(importId, 0, "3.csv", new byte[2 * Float.BYTES]);
            assertRowCount(runImport(writeFile("2.csv", "3.5,4.5\n")), 2);

            assertThat(client.commitImport(importId, 1, 1L).rowCount()).isEqualTo(3);
        }
    }

    private long uploadRow(GngTreeClient client, String fingerprint) {
        ImportRequest request = new ImportRequest(2, 1, false, Map.of("2.csv", fingerprint), true).withReaderVersion(1);
        long importId = client.beginImport(dataset, request, null).id();
        client.uploadChunk(importId, 0, "2.csv", new byte[2 * Float.BYTES]);
        return importId;
    }

    /** Imports {@code other} after the command for {@code file} has read the dataset, when it first accesses its inputs. */
    private FileImport.Result importConcurrently(Path file, Path other, boolean skipsImported) throws IOException {
        InputFile input = LocalFile.describeFile(file);
        List<InputFile> inputs = new AbstractList<>() {
            private boolean hasImportedOther;

            @Override
            public InputFile get(int index) {
                if (!hasImportedOther) {
                    hasImportedOther = true;
                    runImport(other).assertSuccess();
                }
                return input;
            }

            @Override
            public int size() {
                return 1;
            }
        };
        return importInputs(inputs, skipsImported);
    }

    /** Has the contents of {@code delegate} at {@code location}. */
    private static class DelegatingFile implements InputFile {
        private final InputFile delegate;
        private final String location;

        DelegatingFile(InputFile delegate, String location) {
            this.delegate = delegate;
            this.location = location;
        }

        @Override
        public String getLocation() {
            return location;
        }

        @Override
        public String getAbsoluteLocation() {
            return location;
        }

        @Override
        public String getRevision() {
            return delegate.getRevision();
        }

        @Override
        public boolean isUnchanged() throws IOException {
            return delegate.isUnchanged();
        }

        @Override
        public SeekableByteChannel openChannel() throws IOException {
            return delegate.openChannel();
        }
    }
}
