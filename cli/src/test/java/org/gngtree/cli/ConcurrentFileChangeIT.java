package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gngtree.api.DatasetStatus;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Another command adds or removes a file after {@code --skip-imported} has selected its files. */
class ConcurrentFileChangeIT extends ImportFixture {
    @BeforeEach
    void importHeldFiles() throws IOException {
        writeFile("1.csv", formatRows(0, 100));
        writeFile("2.csv", formatRows(100, 300));
        assertRowCount(importNewFiles(), 300);
    }

    @Test
    void fileOfAnIdenticalCommandIsNotReportedAsChanged() throws IOException {
        Path file = writeFile("3.csv", formatRows(300, 600));

        DatasetStatus result = importWithAction(file, "appendFiles", () -> assertRowCount(importNewFiles(), 600));

        assertThat(result.rowCount()).isEqualTo(600);

        assertRowCount(importNewFiles(), 600);
    }

    @Test
    void fileIsAppendedDuringARemoval() throws IOException {
        Path file = writeFile("3.csv", formatRows(300, 600));

        assertThat(importWithAction(file, "appendFiles", this::removeFirstFile).rowCount())
                .isEqualTo(500);
    }

    private void removeFirstFile() {
        runCommand("remove-file", "--id", 1).assertSuccess();
    }

    /** Runs {@code action} when the method {@code callerName} first accesses {@code file}, directly or indirectly. */
    private DatasetStatus importWithAction(Path file, String callerName, Runnable action) throws IOException {
        InputFile delegate = LocalFile.describeFile(file);
        AtomicBoolean hasRun = new AtomicBoolean();
        InputFile input = (InputFile) Proxy.newProxyInstance(
                InputFile.class.getClassLoader(), new Class<?>[] {InputFile.class}, (_, method, arguments) -> {
                    boolean isInCaller = StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getMethodName().equals(callerName)));
                    if (isInCaller && !hasRun.getAndSet(true)) {
                        action.run();
                    }
                    return method.invoke(delegate, arguments);
                });
        return importInputs(List.of(input), true);
    }
}
