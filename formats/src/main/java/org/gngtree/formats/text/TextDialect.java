package org.gngtree.formats.text;

import java.util.ArrayList;
import java.util.List;
import org.gngtree.formats.reader.ColumnBinding;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.reader.RowReader;
import org.gngtree.formats.storage.InputFile;

/** Reads a sample with each separator, and accepts a file only if all valid readings give the same rows. */
final class TextDialect {
    private TextDialect() {}

    /** A layout that fits the sample, with the coordinates, labels and attributes that it gives. */
    private record Reading(TextLayout layout, List<List<Object>> rows, List<String> ambiguities) {
        String formatOptions() {
            int columnCount = layout.getParser().getColumnCount();
            String option = "--decimal-comma=" + (layout.getParser().getDecimalMark() == ',');
            return columnCount == 1
                    ? option + " (1 column)"
                    : "--separator=" + layout.getSeparator().getOptionValue() + " " + option + " (" + columnCount
                            + " columns)";
        }
    }

    /** If no reading is valid, throws the error of the first of {@code samples}. */
    static TextLayout selectLayout(InputFile input, List<TextSample> samples, ReadOptions options)
            throws InvalidVectorFileException {
        String location = input.getLocation();
        List<Reading> readings = new ArrayList<>();
        List<InvalidVectorFileException> errors = new ArrayList<>();
        for (TextSample sample : samples) {
            List<String> ambiguities = new ArrayList<>();
            try {
                TextLayout layout = new TextLayout(input, sample, options, ambiguities::add);
                readings.add(new Reading(layout, parseRows(location, layout, options), ambiguities));
                SeparatorCheck.findProblem(layout, options).ifPresent(ambiguities::addFirst);
                EmptyColumnCheck.findProblem(layout, options).ifPresent(ambiguities::add);
            } catch (InvalidVectorFileException error) {
                errors.add(
                        ambiguities.isEmpty()
                                ? error
                                : new InvalidVectorFileException(location, ambiguities.getFirst()));
            }
        }
        if (readings.isEmpty()) {
            throw errors.getFirst();
        }
        Reading first = readings.getFirst();
        for (Reading other : readings) {
            if (!other.rows.equals(first.rows)) {
                throw new InvalidVectorFileException(
                        location,
                        "has two valid readings; pass " + first.formatOptions() + " or " + other.formatOptions());
            }
        }
        return readings.stream()
                .filter(reading -> reading.ambiguities.isEmpty())
                .findFirst()
                .orElseThrow(() -> new InvalidVectorFileException(location, first.ambiguities.getFirst()))
                .layout;
    }

    private static List<List<Object>> parseRows(String location, TextLayout layout, ReadOptions options)
            throws InvalidVectorFileException {
        ColumnBinding binding = layout.getBinding();
        int partitionAxisCount = binding.getVectorIndexes().length - layout.getVectorIndexes().length;
        List<List<Object>> rows = new ArrayList<>();
        for (TextLine line : layout.getSampledRows()) {
            List<Object> row = new ArrayList<>();
            layout.getParser().checkShape(line, rows.size());
            for (int index : layout.getVectorIndexes()) {
                layout.getParser().parseNumbers(line, rows.size(), index, row::add);
            }
            if (rows.isEmpty()) {
                options.checkDimension(
                        location, RowReader.checkDimension(location, (long) row.size() + partitionAxisCount));
            }
            row.addAll(line.listCells(binding.selectFileColumns(binding.getValueIndexes())));
            rows.add(row);
        }
        return rows;
    }
}
