package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shell writes the files, so that their names do not depend on the locale of the test. */
class LocaleIT {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LC_TIME=xx_XX.UTF-8"})
    void readsUtf8NameInAnyLocale(String assignment) throws IOException, InterruptedException {
        CommandResult result = buildIndex(assignment, "m\\303\\274nchen.csv");

        assertThat(result.exitStatus()).as(result.err()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"m\\374nchen.csv", "m\\374nchen.xlsx", "m\\374nchen.txt"})
    void refusesUndecodableNameOfADataFile(String escapedName) throws IOException, InterruptedException {
        assertThat(buildIndex("LANG=C.UTF-8", escapedName).err()).contains("the path is not valid UTF-8");
    }

    private CommandResult buildIndex(String assignment, String escapedName) throws IOException, InterruptedException {
        String script = """
                trap 'rm -r input' EXIT
                mkdir input && echo 0.5,1.5 | tee input/a.csv >"input/$(printf "$2")"
                env -u LC_ALL -u LC_CTYPE LANG=C.UTF-8 "$1" "$0" local build input --output index
                """;
        return new Launcher(Path.of("bash"), directory, Map.of())
                .runCommand("-c", script, Launcher.create(directory).script(), assignment, escapedName);
    }
}
