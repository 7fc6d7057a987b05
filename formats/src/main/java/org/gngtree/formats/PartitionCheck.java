package org.gngtree.formats;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.PartitionPaths;

/** Refuses a vector of all scalar columns if the directory names hold a further one that resembles a coordinate. */
final class PartitionCheck {
    private PartitionCheck() {}

    /** Dates, text and integers are keys, and a value that all {@code inputs} share describes the whole input. */
    static void checkFiles(List<VectorFile> files, List<InputFile> inputs, ReadOptions options)
            throws InvalidVectorFileException {
        if (!options.vectorColumns().isEmpty()) {
            return;
        }
        Map<String, Set<String>> valuesByName = new TreeMap<>();
        for (InputFile input : inputs) {
            PartitionPaths.parseValues(input.getLocation())
                    .forEach((name, value) -> valuesByName
                            .computeIfAbsent(name, _ -> new HashSet<>())
                            .add(value));
        }
        valuesByName
                .values()
                .removeIf(values -> values.size() == 1 || values.stream().noneMatch(PartitionCheck::isFraction));
        for (VectorFile file : files) {
            String location = file.input().getLocation();
            for (String name : PartitionPaths.parseValues(location).keySet()) {
                if (valuesByName.containsKey(name)
                        && hasScalarColumns(file)
                        && ColumnSelection.indexOfName(file.columnNames(), name) < 0
                        && ColumnSelection.indexOfName(options.listNamedColumns(), name) < 0) {
                    throw new InvalidVectorFileException(
                            location,
                            "the partition column '" + name
                                    + "' has fractional values that only the directory names hold;"
                                    + " write the files with that column or, if it is no coordinate, pass --ignore-column "
                                    + name);
                }
            }
        }
    }

    private static boolean isFraction(String text) {
        double value = DecimalNumbers.parseNumber(text, '.');
        return Double.isFinite(value) && value != Math.rint(value);
    }

    /** CSV without a header has no names. */
    private static boolean hasScalarColumns(VectorFile file) {
        return file.rowCount() > 0
                && (file.columnNames().isEmpty()
                        ? VectorFormat.CSV.matchesExtension(file.input().getLocation())
                        : file.columnNames().size() == file.dimension());
    }
}
