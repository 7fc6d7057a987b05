package org.gngtree.formats;

import java.io.IOException;
import java.util.List;
import org.gngtree.formats.storage.InputFile;

/** Refuses a column option that affects no file of a command. One command may mix tables with plain matrices. */
final class ColumnOptionCheck {
    private ColumnOptionCheck() {}

    static void checkOptions(List<InputFile> inputs, ReadOptions options) throws IOException {
        // The readers of all other formats have resolved these names.
        if (!options.vectorColumns().isEmpty()
                && inputs.stream()
                        .allMatch(input -> VectorFormat.findFormat(input.getLocation())
                                .filter(VectorFormat::isPlainMatrix)
                                .isPresent())) {
            throw createError(inputs, "--vector-column", options.vectorColumns().getFirst());
        }
        for (String name : options.ignoredColumns()) {
            checkIgnoredName(inputs, name);
        }
    }

    private static void checkIgnoredName(List<InputFile> inputs, String name) throws IOException {
        for (InputFile input : inputs) {
            if (VectorFormat.requireFormat(input.getLocation()).acceptsColumn(input, name)) {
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
