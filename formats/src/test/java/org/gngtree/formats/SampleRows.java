package org.gngtree.formats;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gngtree.core.data.RowBlock;
import org.gngtree.core.data.RowSource;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.LocalFile;

/** The same rows in every format. Resources come from {@code write_samples.py}; other files are encoded here. */
final class SampleRows {
    static final int ROW_COUNT = 300;
    static final int DIMENSION = 4;
    static final int INVALID_ROW = 123;

    static final ReadOptions INTEGER_OPTIONS =
            ReadOptions.DEFAULT.toBuilder().setAllowsIntegerColumns(true).build();

    private SampleRows() {}

    /** Returns integers up to 250, which every format represents exactly. */
    static List<float[]> createRows() {
        List<float[]> rows = new ArrayList<>();
        for (int row = 0; row < ROW_COUNT; row++) {
            float[] values = new float[DIMENSION];
            for (int axis = 0; axis < DIMENSION; axis++) {
                int index = row * DIMENSION + axis;
                values[axis] = index * index % 251;
            }
            rows.add(values);
        }
        return rows;
    }

    static String createLabel(int row) {
        return "<b>\"é/" + row + "\"</b>";
    }

    static Path getResource(String name) {
        return Path.of("src/test/resources/samples", name);
    }

    /** Writes {@code rows} in the format of the extension. The text formats have the label column {@code name}. */
    static Path writeFile(Path file, List<float[]> rows) throws IOException {
        String name = file.getFileName().toString();
        String extension = name.substring(name.lastIndexOf('.') + 1);
        return switch (extension) {
            case "csv" -> Files.writeString(file, formatCsv(rows, ","));
            case "tsv" -> Files.writeString(file, formatCsv(rows, "\t"));
            case "jsonl" -> Files.writeString(file, formatJsonLines(rows));
            default -> Files.write(file, encodeBinary(extension, rows));
        };
    }

    static VectorFiles openFile(Path file, ReadOptions options) throws IOException {
        return VectorFiles.open(List.of(LocalFile.describeFile(file)), options);
    }

    static InputFile writeText(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return LocalFile.describeFile(Files.writeString(file, text));
    }

    static ReadOptions selectLabels(String column) {
        return selectColumns(List.of(), List.of(), column);
    }

    static ReadOptions selectColumns(List<String> vectorColumns, List<String> ignoredColumns, String labelColumn) {
        return INTEGER_OPTIONS.toBuilder()
                .setVectorColumns(vectorColumns)
                .setIgnoredColumns(ignoredColumns)
                .setLabelColumn(labelColumn)
                .build();
    }

    static ReadOptions createOptions(Boolean normalizes, boolean allowsRounding) {
        return INTEGER_OPTIONS.toBuilder()
                .setNormalizes(normalizes)
                .setAllowsRounding(allowsRounding)
                .build();
    }

    static float[] readValues(Path file, ReadOptions options) throws IOException {
        return readValues(openFile(file, options));
    }

    static float[] readValues(RowSource source) throws IOException {
        RowBlock rows = new RowBlock(source.getDimension(), (int) source.getRowCount());
        source.readBlocks(64, rows::addRows);
        return rows.getValues();
    }

    private static String formatCsv(List<float[]> rows, String separator) {
        StringBuilder text = new StringBuilder(String.join(separator, "name", "a", "b", "c", "d")).append('\n');
        for (int row = 0; row < rows.size(); row++) {
            text.append('"').append(createLabel(row).replace("\"", "\"\"")).append('"');
            for (float value : rows.get(row)) {
                text.append(separator).append(value);
            }
            text.append('\n');
        }
        return text.toString();
    }

    private static String formatJsonLines(List<float[]> rows) {
        return IntStream.range(0, rows.size())
                .mapToObj(row -> "{\"name\": \"%s\", \"vector\": %s}\n"
                        .formatted(createLabel(row).replace("\"", "\\\""), Arrays.toString(rows.get(row))))
                .collect(Collectors.joining());
    }

    private static byte[] encodeBinary(String extension, List<float[]> rows) {
        ByteBuffer buffer = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);
        if (extension.endsWith("bin")) {
            buffer.putInt(rows.size()).putInt(rows.getFirst().length);
        } else if (extension.equals("npy")) {
            String header = "{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d)}\n"
                    .formatted(rows.size(), rows.getFirst().length);
            buffer.put(StandardCharsets.ISO_8859_1.encode("\u0093NUMPY\1\0" + (char) header.length() + "\0" + header));
        }
        for (float[] row : rows) {
            if (extension.endsWith("vecs")) {
                buffer.putInt(row.length);
            }
            for (float value : row) {
                if (extension.equals("bvecs") || extension.endsWith("8bin")) {
                    buffer.put((byte) (int) value);
                } else {
                    buffer.putFloat(value);
                }
            }
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }
}
