package org.gngtree.formats;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.gngtree.formats.reader.ColumnNames;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.PartitionPaths;

/** Refuses a column option that affects no file of a command. One command may mix tables with plain matrices. */
final class ColumnOptionCheck {
    private ColumnOptionCheck() {}

    static void checkOptions(List<InputFile> inputs, ReadOptions options) throws IOException {
        // The readers of all other formats have resolved these names.
        if (!options.vectorColumns().isEmpty() && inputs.stream().allMatch(ColumnOptionCheck::isPlainMatrix)) {
            throw createError(inputs, "--vector-column", options.vectorColumns().getFirst());
        }
        for (String name : options.ignoredColumns()) {
            if (options.schema() == null) {
                checkIgnoredName(inputs, name);
            }
        }
    }

    /** Refuses column numbers that can be meant to reorder a matrix too. Any other option would change its dimension. */
    static void checkAxisNumbers(List<InputFile> newInputs, ReadOptions options) throws InvalidVectorFileException {
        List<String> columns = options.vectorColumns();
        Optional<InputFile> matrix =
                newInputs.stream().filter(ColumnOptionCheck::isPlainMatrix).findFirst();
        if (matrix.isPresent() && (isPermutedRange(columns, 0) || isPermutedRange(columns, 1))) {
            throw new InvalidVectorFileException(
                    matrix.get().getLocation(),
                    "is a matrix, whose axes --vector-column does not reorder like the columns of the other files;"
                            + " import it separately, without that option");
        }
    }

    private static boolean isPermutedRange(List<String> columns, int firstNumber) {
        List<String> numbers = IntStream.range(firstNumber, firstNumber + columns.size())
                .mapToObj(String::valueOf)
                .toList();
        return !columns.equals(numbers) && columns.containsAll(numbers);
    }

    static boolean isPlainMatrix(InputFile input) {
        return VectorFormat.findFormat(input.getLocation())
                .filter(VectorFormat::isPlainMatrix)
                .isPresent();
    }

    private static void checkIgnoredName(List<InputFile> inputs, String name) throws IOException {
        for (InputFile input : inputs) {
            List<String> partitionNames = List.copyOf(
                    PartitionPaths.parseValues(input.getAbsoluteLocation()).keySet());
            if (ColumnNames.containsName(partitionNames, name)
                    || VectorFormat.requireFormat(input.getLocation()).acceptsColumn(input, name)) {
                return;
            }
        }
        throw createError(inputs, "--ignore-column", name);
    }

    private static InvalidVectorFileException createError(List<InputFile> inputs, String option, String name) {
        return new InvalidVectorFileException(
                inputs.getFirst().getLocation(),
                "has no column, dataset or array '" + name + "' for " + option
                        + "; a matrix is read with all its axes, so save it with only the coordinates, in their order");
    }
}
