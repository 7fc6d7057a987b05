package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.gngtree.api.ImportRequest;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The names of later files, and the lines of the first file that can be its header, protect the order of the axes. */
class ColumnAliasIT extends ImportFixture {
    private static final String REFUSAL = "in another order";

    @Test
    void refusesQueryThatPermutesTheNamesOfALaterImport() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", ",0,1\n0,7.5,8.5\n")), 1);
        Path second = writeFile("2.csv", "width,height\n1.5,2.5\n");
        assertRowCount(runImport(second), 2);
        buildIndex();
        Path reordered = writeFile("q.csv", "height,width\n2.5,1.5\n");

        runQuery(reordered).assertFailure(REFUSAL, "--query-column");
        assertThat(runQuery(second).parseJson().get("ids")).hasToString("[1]");
        assertThat(runQuery(reordered, "--query-column=width,height")
                        .parseJson()
                        .get("ids"))
                .hasToString("[1]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# %s %s\n# checked twice\n1.5 2.5\n",
                "%s %s\nchecked twice\n1.5 2.5\n",
                "%s,%s\n\nGroup,Control\n1.5,2.5\n",
                "# %s,%s\n1.5 2.5\n"
            })
    void refusesPermutationOfALineThatWasNotTakenForTheHeader(String template) throws IOException {
        String text = template.formatted("height_mm", "width_mm");
        Path first = writeFile("1.csv", text);
        assertRowCount(runImport(first), 1);
        Files.delete(first);
        buildIndex();

        for (String reordered : List.of(template.formatted("width_mm", "height_mm"), "width_mm,height_mm\n2.5,1.5\n")) {
            Path file = writeFile("2.csv", reordered);
            runQuery(file).assertFailure(REFUSAL);
            runImport(file).assertFailure(REFUSAL);
        }
        for (String ordered : List.of(text, "height_mm,width_mm\n3.5,4.5\n")) {
            Path file = writeFile("3.csv", ordered);
            runQuery(file).assertSuccess();
            runImport(file).assertSuccess();
        }
    }

    @Test
    void removalOfTheFirstFileRemovesItsTitles() throws IOException {
        assertRowCount(runImport(writeFile("1.csv", "# width height\n# checked twice\n2.5 1.5\n")), 1);
        runCommand("remove-file", "--id", 1).assertSuccess();

        CommandResult result = runImport(writeFile("1.csv", "# height width\n# checked twice\n1.5 2.5\n"));

        assertThat(result.parseJson().get("column_aliases")).hasToString("[[\"height\",\"width\"]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"x,y\ns,V|y,x\nV,s", "# y x\n# x,y|x,y", "# a to b\n# b to a|# a to b\n# b to a"})
    void acceptsFileThatAgreesWithTheFirst(String headers) throws IOException {
        String[] parts = headers.split("\\|", -1);
        assertRowCount(runImport(writeFile("1.csv", parts[0] + "\n1.5,2.5\n")), 1);

        assertRowCount(runImport(writeFile("2.csv", parts[1] + "\n3.5,4.5\n")), 2);
    }

    @Test
    void clientOmitsTitlesThatTheClusterRefuses() {
        try (GngTreeClient client = createClient()) {
            for (List<List<String>> titles : List.of(
                    Collections.nCopies(ImportRequest.MAX_TITLE_COUNT + 1, List.of("x", "y")),
                    List.of(List.of("x", "y".repeat(ImportRequest.MAX_TITLE_LENGTH))))) {
                ImportRequest request = new ImportRequest(2, 1, null, null, null, null, null, null, null, titles);

                assertThatThrownBy(() -> client.beginImport(dataset, request, null))
                        .hasMessageContaining("title_words");
                client.abortImport(client.beginImport(dataset, request.withTitleWords(titles), null)
                        .id());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"width,height", "breite,hoehe"})
    void localCommandsRefusePermutedAliases(String header) throws IOException {
        Path first = writeFile("1.csv", "# height width\n# checked twice\n1.5 2.5\n");
        Path second = writeFile("2.csv", "hoehe,breite\n3.5,4.5\n");
        Path index = directory.resolve("index");
        Path queries = writeFile("q.csv", header + "\n2.5,1.5\n");
        CommandResult.runInProcess("local", "build", first, second, "--output", index)
                .assertSuccess();

        CommandResult.runInProcess("local", "query", index, "--k=1", "--file", second)
                .assertSuccess();
        CommandResult.runInProcess("local", "query", index, "--k=1", "--file", queries)
                .assertFailure(REFUSAL);
        CommandResult.runInProcess("local", "scan", first, second, "--k=1", "--file", queries)
                .assertFailure(REFUSAL);
    }

    private CommandResult runQuery(Path file, Object... options) {
        return CommandResult.runInProcess(Stream.concat(
                        Stream.of("query", dataset, "--k=1", "--file", file, "--endpoint", getEndpoint()),
                        Arrays.stream(options))
                .toArray());
    }
}
