package org.gngtree.formats.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Tells the data files that a directory's import cannot read from the descriptions and scripts that accompany data. */
final class DataFiles {
    private static final Pattern AUXILIARY_NAME =
            Pattern.compile("(?is).*(\\.(tmp|part|partial|crdownload|bak|log|md|html|pdf|png|jpe?g|svg|ipynb)|~)");
    private static final Pattern DATA_NAME = Pattern.compile(
            "(?is).*\\.(gz|bz2|xz|zstd?|lz4|snappy|deflate|br|zip|7z|tar|tgz"
                    + "|xls[xmb]?|ods|arrow|feather|orc|avro|parq|pkl|pickle|pt|safetensors|mat|hdf|tfrecords?|(f|f16|u8|i8)?bin|[fb]vecs|npz)");
    private static final Pattern TOKEN_SEPARATOR = Pattern.compile("[\\s,;|\"\\[\\]{}]+(:\\s*\\[*)?");
    private static final Pattern NUMBER = Pattern.compile("[-+]?[\\d.]*\\d([eE][-+]?\\d+)?");

    private static final Pattern NUMBER_ARRAY = Pattern.compile("\\[([-+.\\deE,\\s]++)]");

    /** A description has a few short arrays too, such as the means of three colours. */
    private static final int MIN_ARRAY_COUNT = 3;

    private static final int MIN_ARRAY_VALUE_COUNT = 32;

    /** The magic numbers of Parquet, ORC, NumPy and HDF5. Hive and Athena write files without an extension. */
    private static final List<String> MAGIC_NUMBERS = List.of("PAR1", "ORC", "\u0093NUMPY", "\u0089HDF");

    private static final int SAMPLE_BYTES = 16 << 10;

    private DataFiles() {}

    /** Returns whether a file has the extension or magic number of a data format, is JSON Lines or an array of records, or starts with mostly numbers or with several vectors. */
    static boolean resemblesData(FileTree tree, String location) throws IOException {
        if (hasAuxiliaryName(location) || !tree.isFile(location)) {
            return false;
        }
        if (DATA_NAME.matcher(location).matches()) {
            return true;
        }
        String prefix;
        try (InputStream stream =
                Channels.newInputStream(tree.describeFile(location).openChannel())) {
            prefix = new String(stream.readNBytes(SAMPLE_BYTES), StandardCharsets.ISO_8859_1);
        }
        // Without its zero bytes, UTF-16 has the digits of ASCII.
        List<String> tokens = TOKEN_SEPARATOR
                .splitAsStream(prefix.replace("\0", ""))
                .filter(token -> !token.isEmpty())
                .toList();
        long numberCount = tokens.stream().filter(NUMBER.asMatchPredicate()).count();
        return MAGIC_NUMBERS.stream().anyMatch(prefix::startsWith)
                || (numberCount > 1 && 2 * numberCount > tokens.size())
                || prefix.matches("(?s)\\[\\s*[\\[{].*")
                || (prefix.startsWith("{") && prefix.contains("\n{"))
                || (prefix.strip().startsWith("{") && hasVectors(prefix));
    }

    static boolean hasAuxiliaryName(String location) {
        return AUXILIARY_NAME.matcher(location).matches();
    }

    /** Returns whether {@code json} has several arrays of fractional numbers with the same length. */
    private static boolean hasVectors(String json) {
        return NUMBER_ARRAY
                .matcher(json)
                .results()
                .map(match -> match.group(1))
                .filter(elements -> elements.contains("."))
                .collect(Collectors.groupingBy(elements -> elements.split(",", -1).length, Collectors.counting()))
                .entrySet()
                .stream()
                .anyMatch(entry -> entry.getValue() >= MIN_ARRAY_COUNT
                        && entry.getKey() * entry.getValue() >= MIN_ARRAY_VALUE_COUNT);
    }
}
