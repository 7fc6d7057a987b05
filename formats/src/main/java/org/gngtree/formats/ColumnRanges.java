package org.gngtree.formats;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;

/** Enumerates column options with which a table can have been imported. See journal/K124-unrecorded-names.md. */
public final class ColumnRanges {
    private static final int MAX_IGNORED_COLUMN_COUNT = 16;

    /** A noncharacter, which no column name contains. */
    private static final String ABSENT_NAME = "\uffff";

    private ColumnRanges() {}

    /** Returns a variant of {@code options} for each range of {@code dimension} adjacent columns, which ignores all others. */
    public static List<ReadOptions> listOptions(InputFile input, ReadOptions options, int dimension)
            throws IOException {
        List<String> names = listColumns(input, options);
        if (names.size() - dimension > MAX_IGNORED_COLUMN_COUNT) {
            return List.of();
        }
        return IntStream.rangeClosed(0, names.size() - dimension)
                .mapToObj(start -> Stream.concat(
                                names.stream().limit(start), names.stream().skip((long) start + dimension))
                        .toList())
                .map(options::withOnlyIgnoredColumns)
                .toList();
    }

    /** The readers of all table formats report their columns when they resolve an absent name. */
    private static List<String> listColumns(InputFile input, ReadOptions options) throws IOException {
        try {
            return VectorFile.readHeader(input, options.withOnlyIgnoredColumns(List.of(ABSENT_NAME)))
                    .columnNames();
        } catch (InvalidVectorFileException refusal) {
            return refusal.getColumnNames().stream()
                    .filter(name -> !name.isEmpty())
                    .toList();
        }
    }
}
