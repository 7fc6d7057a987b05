package org.gngtree.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.FileIdentity;
import org.gngtree.api.FileState;
import org.gngtree.api.Filter;
import org.gngtree.cli.FileModel.Contents;
import org.gngtree.cli.FileModel.Entry;
import org.gngtree.client.GngTreeClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Imports, repeats, replaces, removes, corrects and deletes files at random, while the leader merges and erases them. Each message must be
 * true in the {@link FileModel}, and its advice must work. The property {@code gngtree.history.seeds} sets the number of histories.
 */
class FileHistoryIT extends ImportFixture {
    private static final Pattern REMOVAL_ADVICE = Pattern.compile("remove-file \\S+ --id (\\d+)");
    private static final Pattern REPLACED_FILE = Pattern.compile("has replaced file (\\d+)");

    /** Enough for a merge. */
    private static final int INITIAL_FILE_COUNT = 70;

    private static final int ACTIVE_FILE_COUNT = 12;
    private static final int STEP_COUNT = 120;
    private static final int LONG_FILE_ROW_COUNT = 40_000;

    private final FileModel model = new FileModel();
    private final Map<Path, Contents> contentsByPath = new HashMap<>();
    private final Random random = new Random();
    private int nameCount;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("gngtree.history.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyMessageIsTrueAndItsAdviceWorks(int seed) throws IOException {
        random.setSeed(seed);
        for (int index = 0; index < INITIAL_FILE_COUNT; index++) {
            Contents contents = createContents(index < ACTIVE_FILE_COUNT ? drawPerson() : "other");
            model.appendFile(writeContents(index, contents), contents);
        }
        runImport(directory.resolve("input"), "--attribute-column=person").assertSuccess();
        try (GngTreeClient client = createClient()) {
            for (int step = 0; step < STEP_COUNT; step++) {
                applyRandomStep();
                assertThat(client.listFileIdentities(dataset))
                        .as("the states after step %d", step)
                        .map(FileIdentity::state)
                        .isEqualTo(
                                model.getEntries().stream().map(Entry::getState).toList());
                assertRowCount(runCommand("status"), model.listRows().size());
            }
            model.listRows()
                    .forEach((id, person) ->
                            assertThat(client.getRow(dataset, id).attributes()).containsEntry("person", person));

            runCommand("export", "--output", directory.resolve("export")).assertSuccess();
            client.deleteDataset(dataset, null);
            runCommand("restore", directory.resolve("export")).assertSuccess();
            assertThat(client.listFileIdentities(dataset))
                    .map(FileIdentity::state)
                    .isEqualTo(model.getEntries().stream().map(Entry::getState).toList());
        }
    }

    /** The file has several chunks. */
    @Test
    void removedFileReturnsOnlyWithItsCorrectedValues() throws IOException {
        String rows = IntStream.range(0, LONG_FILE_ROW_COUNT)
                .mapToObj(row -> row + ".5,0.25,name" + row + ",person" + row + "," + row + "\n")
                .collect(Collectors.joining("", "x,y,label,person,age\n", ""));
        String lastPerson = "person" + (LONG_FILE_ROW_COUNT - 1);
        runImport(
                        writeFile("rows.csv", rows),
                        "--label-column=label",
                        "--attribute-column=person",
                        "--attribute-column=age")
                .assertSuccess();
        try (GngTreeClient client = createClient()) {
            assertThat(client.listFileIdentities(dataset).getFirst().chunks()).hasSizeGreaterThan(1);
        }
        runCommand(
                        "update-rows",
                        "--filter",
                        Filter.createEqual("person", lastPerson),
                        "--set",
                        "{\"person\": \"new\"}")
                .assertSuccess();
        runCommand("remove-file", "--id", 1).assertSuccess();

        runImport(writeFile("rows.csv", rows.replace(",person0,", ",Person0,")))
                .assertFailure("removed after a correction", FileIdentity.FORCED_IMPORT_ADVICE);
        runImport(writeFile("rows.csv", rows.replace(lastPerson, "new"))).assertSuccess();
        assertRowCount(runCommand("status"), LONG_FILE_ROW_COUNT);

        runCommand("update-rows", "--filter", Filter.createEqual("person", "new"), "--set", "{\"person\": \"newer\"}")
                .assertSuccess();
        runCommand("remove-file", "--id", 2).assertSuccess();
        runImport(writeFile("rows.csv", rows.replace(lastPerson, "newer"))).assertSuccess();
        assertRowCount(runCommand("status"), LONG_FILE_ROW_COUNT);
    }

    private void applyRandomStep() throws IOException {
        int index = random.nextInt(ACTIVE_FILE_COUNT);
        Path path = resolveInput(index);
        Contents contents = contentsByPath.get(path);
        String person = contents.persons().get(random.nextInt(FileModel.FILE_ROW_COUNT));
        String filter = Filter.createEqual("person", person).toString();
        switch (random.nextInt(9)) {
            case 0 -> {
                runCommand("delete-rows", "--filter", filter).assertSuccess();
                model.deletePerson(person);
            }
            case 1, 2 -> {
                String newPerson = createName();
                runCommand("update-rows", "--filter", filter, "--set", "{\"person\": \"" + newPerson + "\"}")
                        .assertSuccess();
                model.renamePerson(person, newPerson);
            }
            case 3 -> {
                for (Entry entry : selectEntries(entry -> entry.path.equals(path) && !entry.isRemoved)) {
                    removeFile(model.getEntries().indexOf(entry) + 1);
                }
            }
            case 4 -> importFile(writeContents(index, createContents(drawPerson())), random.nextBoolean());
            case 5 ->
                importFile(
                        writeContents(index, new Contents(contents.vectorKey(), List.of(createName(), person))),
                        random.nextBoolean());
            case 6 -> importRetake(path, person);
            default -> importFile(path, random.nextBoolean());
        }
    }

    private void importFile(Path path, boolean replacesFile) {
        Contents contents = contentsByPath.get(path);
        CommandResult result = runImport(path, "--replace=" + replacesFile);
        String message = result.err();
        if (result.exitStatus() != 0) {
            assertThat(selectEntries(entry -> (entry.path.equals(path) && !entry.isRemoved)
                            || (entry.contents.vectorKey() == contents.vectorKey()
                                    && blocksOtherColumns(entry, contents))
                            || (entry.contents.equals(contents) && entry.getState() == FileState.REMOVED_BEFORE_EDIT)))
                    .as(message)
                    .isNotEmpty();
            followAdvice(path, message);
            return;
        }
        Matcher replaced = REPLACED_FILE.matcher(message);
        if (replaced.find()) {
            Entry entry = model.getEntries().get(Integer.parseInt(replaced.group(1)) - 1);
            assertThat(entry.getState()).as(message).isEqualTo(FileState.PRESENT);
            entry.isRemoved = true;
        }
        List<FileState> copyStates = selectEntries(entry -> entry.contents.equals(contents)).stream()
                .map(Entry::getState)
                .filter(state -> state != FileState.REMOVED && state != FileState.REMOVED_BEFORE_EDIT)
                .toList();
        if (message.contains("already holds")) {
            assertThat(copyStates).as(message).contains(FileState.PRESENT);
        } else if (message.contains("keeps the others")) {
            assertThat(copyStates).as(message).containsAnyOf(FileState.CORRECTED, FileState.PARTLY_DELETED);
        } else if (message.contains("skipped")) {
            assertThat(copyStates)
                    .as(message)
                    .noneMatch(FileState::hasRows)
                    .anyMatch(state -> message.contains(state.formatPredicate()));
            followAdvice(path, message);
        } else {
            assertThat(copyStates).as("the copies of an appended file").isEmpty();
            assertThat(selectEntries(entry -> entry.contents.equals(contents)).reversed().stream()
                            .limit(1))
                    .noneMatch(entry -> entry.hasMissedEdit);
            assertThat(selectEntries(entry -> entry.contents.vectorKey() == contents.vectorKey()))
                    .noneMatch(entry -> blocksOtherColumns(entry, contents));
            model.appendFile(path, contents);
        }
    }

    /** A removal must resolve its own conflict, after which the import may name one with another file. */
    private void followAdvice(Path path, String message) {
        Matcher removal = REMOVAL_ADVICE.matcher(message);
        if (removal.find()) {
            int fileId = Integer.parseInt(removal.group(1));
            assertThat(model.getEntries().get(fileId - 1).isRemoved).as(message).isFalse();
            removeFile(fileId);
        } else {
            assertThat(message).contains(FileIdentity.FORCED_IMPORT_ADVICE);
        }
        if (message.contains(FileIdentity.FORCED_IMPORT_ADVICE)) {
            runImport(path, "--allow-duplicates").assertSuccess();
            model.appendFile(path, contentsByPath.get(path));
            assertThat(runImport(path).assertSuccess().err()).contains("already holds");
        } else {
            importFile(path, false);
        }
    }

    /** Lists the file at {@code heldPath}, which is skipped, beside a retake of {@code person}. */
    private void importRetake(Path heldPath, String person) throws IOException {
        importFile(heldPath, false);
        Contents retake = createContents(person);
        Path path = writeContents(INITIAL_FILE_COUNT + nameCount, retake);
        List<Object> arguments = new ArrayList<>(List.of(heldPath, path, "--replace-by=person"));
        if (!selectEntries(entry -> entry.contents.equals(contentsByPath.get(heldPath)) && entry.hasPerson(person))
                .isEmpty()) {
            arguments.add("--replace-skipped-rows");
            runImport(heldPath, path, "--replace-by=person")
                    .assertFailure("would delete rows of", "--replace-skipped-rows");
        }
        runImport(arguments.toArray()).assertSuccess();
        model.deletePerson(person);
        model.appendFile(path, retake);
    }

    private static boolean blocksOtherColumns(Entry entry, Contents contents) {
        return entry.getState() == FileState.REMOVED_AFTER_CORRECTION
                ? !List.copyOf(entry.personsByRow.values()).equals(contents.persons())
                : entry.getState().hasRows() || entry.getState() == FileState.DELETED;
    }

    private void removeFile(int fileId) {
        runCommand("remove-file", "--id", fileId).assertSuccess();
        model.getEntries().get(fileId - 1).isRemoved = true;
    }

    private List<Entry> selectEntries(Predicate<Entry> condition) {
        return model.getEntries().stream().filter(condition).toList();
    }

    private Contents createContents(String person) {
        return new Contents(nameCount, List.of(person, createName()));
    }

    private String drawPerson() {
        return "shared" + random.nextInt(ACTIVE_FILE_COUNT);
    }

    private String createName() {
        return "p" + nameCount++;
    }

    private Path resolveInput(int index) {
        return directory.resolve("input").resolve(1000 + index + ".csv");
    }

    private Path writeContents(int index, Contents contents) throws IOException {
        contentsByPath.put(resolveInput(index), contents);
        return writeFile(resolveInput(index).toString(), contents.formatCsv());
    }
}
