package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.OpenImport;
import org.gngtree.client.GngTreeClient;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another command commits while a command's import is open, after the selection of its files. */
class ConcurrentImportIT extends ImportFixture {
    @AutoClose
    private final GngTreeClient client = createClient();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"x,y|y,x", "x,y|y,x_mm", "width,height|Hoehe,Breite"})
    void contradictingHeaderIsRefused(String otherHeader, String header) throws IOException {
        Path other = writeFile("1.csv", otherHeader + "\n1.5,2.5\n");
        Path file = writeFile("2.csv", header + "\n4.5,3.5\n");

        assertThatThrownBy(() -> importConcurrently(file, false, other)).hasMessageContaining("vector column 0");
        assertThat(client.getDataset(dataset).rowCount()).isEqualTo(1);
        assertThat(findOpenImport(client)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void independentFileIsAppended(boolean skipsImported) throws IOException {
        Path other = writeFile("1.csv", "x,y\n" + formatRows(0, 100));
        Path file = writeFile("2.csv", "x,y\n" + formatRows(100, 200));

        assertThat(importConcurrently(file, skipsImported, other).rowCount()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void convertedCopyIsSkipped(boolean skipsImported, boolean isOtherOnWorkers) throws IOException {
        Path other = writeFile("1.csv", formatRows(0, 100));
        Path file = writeFile("1.tsv", formatRows(0, 100).replace(',', '\t'));

        assertThat(importConcurrently(file, skipsImported, other, "--on-workers=" + isOtherOnWorkers)
                        .rowCount())
                .isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fileThatAnotherCommandAlsoSelectsIsStoredOnce(boolean skipsImported) throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));
        writeFile("2.csv", formatRows(100, 150));

        assertThat(importConcurrently(file, skipsImported, directory).rowCount())
                .isEqualTo(150);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void identicalCommandsShareOneImport(boolean skipsImported) throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));

        assertThat(importConcurrently(file, skipsImported, file, "--skip-imported=" + skipsImported)
                        .rowCount())
                .isEqualTo(100);
    }

    @Test
    void commandReportsThatItsImportWasAborted() throws IOException {
        Path file = writeFile("1.csv", formatRows(0, 100));

        assertThatThrownBy(() -> importWithAction(file, true, open -> client.abortImport(open.id())))
                .hasMessageContaining("aborted");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void importThatSkipsAHeldFileIsRefusedAfterTheDatasetIsDeleted(boolean recreatesDataset) throws IOException {
        Path held = writeFile("1.csv", formatRows(0, 100));
        Path added = writeFile("2.csv", formatRows(100, 150));
        Path other = writeFile("3.csv", formatRows(150, 160));
        runImport(held).assertSuccess();

        assertThatThrownBy(() -> importWithAction(List.of(LocalFile.describeFile(held)), added, false, _ -> {
                    client.deleteDataset(dataset, null);
                    if (recreatesDataset) {
                        runImport(other).assertSuccess();
                    }
                }))
                .hasMessageContaining("was deleted during the import");

        assertThat(client.listDatasets().stream()
                        .filter(status -> status.name().equals(dataset))
                        .mapToLong(DatasetStatus::rowCount)
                        .sum())
                .isEqualTo(recreatesDataset ? 10 : 0);
        assertThat(findOpenImport(client)).isEmpty();
    }

    private DatasetStatus importConcurrently(Path file, boolean skipsImported, Object... otherArguments)
            throws IOException {
        return importWithAction(
                file, skipsImported, _ -> runImport(otherArguments).assertSuccess());
    }

    /** Runs {@code action} when the command opens {@code file} for its upload. */
    private DatasetStatus importWithAction(Path file, boolean skipsImported, Consumer<OpenImport> action)
            throws IOException {
        return importWithAction(List.of(), file, skipsImported, action);
    }

    private DatasetStatus importWithAction(
            List<InputFile> earlierInputs, Path file, boolean skipsImported, Consumer<OpenImport> action)
            throws IOException {
        AtomicBoolean hasRun = new AtomicBoolean();
        InputFile input = new InterceptedFile(
                LocalFile.describeFile(file),
                () -> findOpenImport(client)
                        .filter(_ -> !hasRun.getAndSet(true))
                        .ifPresent(action));
        DatasetStatus status = importInputs(
                Stream.concat(earlierInputs.stream(), Stream.of(input)).toList(), skipsImported);
        assertThat(hasRun).isTrue();
        return status;
    }
}
