package org.gngtree.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "the copy is deleted: {0}")
    @ValueSource(booleans = {false, true})
    void readRestoresTheCopy(boolean isDeleted) throws IOException {
        RecordFile<LogPosition> record = new RecordFile<>(directory.resolve("position"), LogPosition.class);
        LogPosition expected = new LogPosition(3, 7);
        record.writeValue(expected);
        Path copyFile = Files.write(directory.resolve("position.copy"), new byte[9]);
        if (isDeleted) {
            Files.delete(copyFile);
        }
        assertThat(record.readValue()).contains(expected);

        Files.write(record.file(), new byte[9]);

        assertThat(record.readValue()).contains(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"position", "position.copy"})
    void unreadableFileIsRewrittenUnlessTheOtherIsDamaged(String name) throws IOException {
        RecordFile<LogPosition> record = new RecordFile<>(directory.resolve("position"), LogPosition.class);
        LogPosition expected = new LogPosition(3, 7);
        record.writeValue(expected);
        Path file = directory.resolve(name);
        makeUnreadable(file);

        assertThat(record.readValue()).contains(expected);
        assertThat(file).isRegularFile();

        Files.write(record.file(), new byte[9]);
        Files.write(directory.resolve("position.copy"), new byte[9]);
        makeUnreadable(file);
        assertThatThrownBy(record::readValue).hasMessageContaining("cannot read " + file);
    }

    /** Reading a link to a directory fails, but a rename replaces it. */
    private void makeUnreadable(Path file) throws IOException {
        Files.delete(file);
        Files.createSymbolicLink(file, directory);
    }
}
