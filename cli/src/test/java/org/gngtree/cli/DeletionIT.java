package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.Answer;
import org.gngtree.api.Filter;
import org.gngtree.api.QueryRequest;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Deletes a person with the command and with the Java client, and repeats the nightly import afterwards. */
class DeletionIT extends ImportFixture {
    private static final String PERSON_FILTER = "{\"person\": {\"eq\": \"p1\"}}";

    @Test
    void deletedRowsLeaveAnswersAndNoImportRestoresThem() throws Exception {
        Path file = writeRows("night.csv", 0);
        assertRowCount(runImport(file, "--vector-column=x", "--attribute-column=person"), 300);
        buildIndex();

        assertThat(runCommand("delete-rows", "--filter", PERSON_FILTER, "--dry-run")
                        .parseJson()
                        .get("deleted_row_count")
                        .asLong())
                .isEqualTo(100);
        assertRowCount(runCommand("status"), 300);
        JsonNode deletion = runCommand("delete-rows", "--filter", PERSON_FILTER).parseJson();
        assertThat(deletion.get("deleted_row_count").asLong()).isEqualTo(100);
        assertThat(deletion.get("state").asString()).isEqualTo("complete");

        assertRowCount(runImport(file), 200);
        assertRowCount(runImport(file, writeRows("next.csv", 300), "--skip-imported"), 500);
        runImport(writeRows("night.csv", 600), "--replace").assertFailure("--replace could restore", "remove-file");
        try (GngTreeClient client = createClient()) {
            assertThat(client.deleteRows(dataset, Filter.createEqual("person", "p0"))
                            .deletedRowCount())
                    .isEqualTo(200);
            Answer answer = client.runQuery(dataset, QueryRequest.createKnn(new float[1], 3));
            assertThat(answer.ids()).containsExactly(2, 5, 8);
            assertThat(answer.revision()).isEqualTo(deletion.get("revision").asLong() + 2);
        }
    }

    @Test
    void invalidFilterIsRefused() throws IOException {
        assertRowCount(runImport(writeRows("a.csv", 0), "--vector-column=x", "--attribute-column=person"), 300);

        runCommand("delete-rows", "--filter", "{}").assertFailure("filter is empty", "dataset delete");
        runCommand("delete-rows", "--filter", "person=p1").assertFailure("filter is invalid JSON");
        runCommand("delete-rows", "--filter", "{\"person\": {\"eq\": 1}}").assertFailure("filter.person.eq is 1");
        assertRowCount(runCommand("status"), 300);
    }

    private Path writeRows(String fileName, int firstRow) throws IOException {
        return writeFile(
                fileName,
                IntStream.range(firstRow, firstRow + 300)
                        .mapToObj(row -> row + ".5,p" + row % 3)
                        .collect(Collectors.joining("\n", "x,person\n", "\n")));
    }
}
