package org.gngtree.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.api.Answer;
import org.gngtree.api.DatasetStatus;
import org.jspecify.annotations.Nullable;

/** The live rows of a dataset and the files of its versions, as its clients may expect them across restores. */
final class RestoreModel {
    /** The rows that are not deleted, by id. It includes those of removed files, which an earlier version can have. */
    private final SortedMap<Long, Row> rows = new TreeMap<>();

    private final Set<Long> issuedIds = new HashSet<>();
    private final Set<String> presentFiles = new HashSet<>();
    private final Map<Long, Set<String>> filesByVersion = new HashMap<>();

    /**
     * @param person null if an edit has matched the row while no version had its removed file
     * @param possiblePersons the values that the row can have, which is only {@code person} unless that is null
     * @param isOptional whether a lost history may have erased the row with its removed file
     */
    private record Row(
            String fileName, String label, @Nullable String person, Set<String> possiblePersons, boolean isOptional) {

        /** An edit may or may not change a row unless it {@code isReached}. */
        Row applyEdit(String oldPerson, @Nullable String newPerson, boolean isReached) {
            Set<String> persons = new HashSet<>(possiblePersons);
            if (isReached) {
                persons.remove(oldPerson);
            }
            if (newPerson != null) {
                persons.add(newPerson);
            }
            return new Row(
                    fileName, label, isReached && person != null ? newPerson : null, persons, isOptional || !isReached);
        }
    }

    record Backup(SortedMap<Long, Row> rows, Set<String> presentFiles) {}

    void addRow(long id, String fileName, String label, String person) {
        assertThat(issuedIds.add(id)).as("id %d is new", id).isTrue();
        rows.put(id, new Row(fileName, label, person, Set.of(person), false));
        presentFiles.add(fileName);
    }

    void removeFile(String fileName) {
        presentFiles.remove(fileName);
    }

    void recordVersion(long version) {
        assertThat(filesByVersion.put(version, Set.copyOf(presentFiles)))
                .as("earlier files of version %d", version)
                .isNull();
    }

    /** Deletes the rows of {@code person} if {@code newPerson} is null. {@code versions} are those retained after the edit. */
    void editPerson(String person, @Nullable String newPerson, List<DatasetStatus.Version> versions) {
        Set<String> reachedFiles = new HashSet<>(presentFiles);
        versions.forEach(version -> reachedFiles.addAll(filesByVersion.getOrDefault(version.version(), Set.of())));
        rows.values()
                .removeIf(row -> newPerson == null && person.equals(row.person) && reachedFiles.contains(row.fileName));
        rows.replaceAll((_, row) -> row.possiblePersons.contains(person)
                ? row.applyEdit(person, newPerson, reachedFiles.contains(row.fileName))
                : row);
    }

    List<String> listPersons() {
        return rows.values().stream()
                .map(Row::person)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    Backup createBackup() {
        return new Backup(new TreeMap<>(rows), Set.copyOf(presentFiles));
    }

    /** Undoes the later imports and removals, and keeps the edits. */
    void restoreWithEdits(Backup backup) {
        rows.keySet().retainAll(backup.rows.keySet());
        rows.replaceAll((_, row) -> new Row(
                row.fileName,
                row.label,
                row.person,
                row.possiblePersons,
                row.isOptional || !presentFiles.contains(row.fileName)));
        presentFiles.clear();
        presentFiles.addAll(backup.presentFiles);
    }

    /** Undoes all later changes. A pinned version must have kept the present files of {@code backup} from being erased. */
    void restoreWithoutEdits(Backup backup) {
        rows.clear();
        rows.putAll(backup.rows);
        presentFiles.clear();
        presentFiles.addAll(backup.presentFiles);
    }

    /** Checks the result of a deletion's dry run, which also counts the removed files that are not erased. */
    void checkRowCount(String person, long rowCount) {
        long minCount = rows.values().stream()
                .filter(row -> person.equals(row.person) && !row.isOptional && presentFiles.contains(row.fileName))
                .count();
        long maxCount = rows.values().stream()
                .filter(row -> row.possiblePersons.contains(person))
                .count();
        assertThat(rowCount).as("rows of " + person).isBetween(minCount, maxCount);
    }

    /** Checks an answer with all rows. A version that the cluster has built by itself may have any files, but each of them whole. */
    void checkAnswer(Answer answer, boolean includesUnindexed) {
        Set<String> files = new HashSet<>(filesByVersion.getOrDefault(answer.version(), Set.of()));
        if (!filesByVersion.containsKey(answer.version())) {
            files.addAll(collectRows(answer).keySet().stream()
                    .filter(rows::containsKey)
                    .map(id -> rows.get(id).fileName)
                    .toList());
        }
        if (includesUnindexed) {
            files.addAll(presentFiles);
        }
        checkRows(answer, files);
    }

    /** Checks an answer with all rows of a restored export. */
    void checkExport(Answer answer) {
        checkRows(answer, presentFiles);
    }

    private void checkRows(Answer answer, Set<String> files) {
        SortedMap<Long, String> actual = collectRows(answer);
        SortedMap<Long, String> expected = new TreeMap<>();
        rows.forEach((id, row) -> {
            if (files.contains(row.fileName) && (!row.isOptional || actual.containsKey(id))) {
                expected.put(id, row.person == null ? actual.get(id) : row.label + row.person);
            }
        });
        assertThat(subtractRows(actual, expected))
                .as("unexpected rows of version %d", answer.version())
                .isEmpty();
        assertThat(subtractRows(expected, actual))
                .as("missing rows of version %d", answer.version())
                .isEmpty();
    }

    private static Map<Long, String> subtractRows(Map<Long, String> first, Map<Long, String> second) {
        return first.entrySet().stream()
                .filter(row -> !row.getValue().equals(second.get(row.getKey())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Returns the label and the person of each hit, by id. */
    private static SortedMap<Long, String> collectRows(Answer answer) {
        assertThat(answer.ids()).doesNotHaveDuplicates();
        SortedMap<Long, String> values = new TreeMap<>();
        for (int index = 0; index < answer.ids().length; index++) {
            values.put(
                    answer.ids()[index],
                    answer.labels().get(index)
                            + answer.attributes().get("person").get(index));
        }
        return values;
    }
}
