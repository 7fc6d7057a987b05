package org.gngtree.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.api.FileState;

/** The files that a dataset has imported, in id order, with their edits. */
final class FileModel {
    static final int FILE_ROW_COUNT = 2;

    private final List<Entry> entries = new ArrayList<>();

    /** The contents of a file. Equal {@code vectorKey}s stand for equal vectors. */
    record Contents(int vectorKey, List<String> persons) {
        String formatCsv() {
            return IntStream.range(0, FILE_ROW_COUNT)
                    .mapToObj(row -> vectorKey + ".5," + row + ".25," + persons.get(row) + "\n")
                    .collect(Collectors.joining("", "x,y,person\n", ""));
        }
    }

    /** One imported file. */
    static final class Entry {
        final Path path;
        final Contents contents;

        /** The rows that are not deleted, by their index in the file. */
        final SortedMap<Integer, String> personsByRow = new TreeMap<>();

        boolean isCorrected;
        boolean isRemoved;
        boolean hasMissedEdit;

        Entry(Path path, Contents contents) {
            this.path = path;
            this.contents = contents;
            contents.persons.forEach(person -> personsByRow.put(personsByRow.size(), person));
        }

        FileState getState() {
            if (personsByRow.size() < FILE_ROW_COUNT) {
                return isRemoved || personsByRow.isEmpty() ? FileState.DELETED : FileState.PARTLY_DELETED;
            }
            if (isRemoved && isCorrected) {
                return hasMissedEdit ? FileState.DELETED : FileState.REMOVED_AFTER_CORRECTION;
            }
            if (isRemoved) {
                return hasMissedEdit ? FileState.REMOVED_BEFORE_EDIT : FileState.REMOVED;
            }
            return isCorrected ? FileState.CORRECTED : FileState.PRESENT;
        }

        boolean hasPerson(String person) {
            return !isRemoved && personsByRow.containsValue(person);
        }
    }

    List<Entry> getEntries() {
        return entries;
    }

    void appendFile(Path path, Contents contents) {
        entries.add(new Entry(path, contents));
    }

    void deletePerson(String person) {
        entries.forEach(entry -> entry.hasMissedEdit = entry.isRemoved);
        entries.stream()
                .filter(entry -> entry.hasPerson(person))
                .forEach(entry -> entry.personsByRow.values().removeIf(person::equals));
    }

    void renamePerson(String person, String newPerson) {
        entries.forEach(entry -> entry.hasMissedEdit = entry.isRemoved);
        entries.stream().filter(entry -> entry.hasPerson(person)).forEach(entry -> {
            entry.personsByRow.replaceAll((_, value) -> value.equals(person) ? newPerson : value);
            entry.isCorrected = true;
        });
    }

    /** Returns the person of each row of the next build, by row id. */
    SortedMap<Long, String> listRows() {
        SortedMap<Long, String> rows = new TreeMap<>();
        for (int index = 0; index < entries.size(); index++) {
            long firstId = (long) index * FILE_ROW_COUNT;
            if (!entries.get(index).isRemoved) {
                entries.get(index).personsByRow.forEach((row, person) -> rows.put(firstId + row, person));
            }
        }
        return rows;
    }
}
