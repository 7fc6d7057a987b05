package org.gngtree.formats.storage;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes tables whose log says which of their files are current. The others hold deleted and superseded rows. */
final class TableFormats {
    private static final List<Marker> MARKERS = List.of(
            new Marker("a Delta Lake table", "_delta_log/", ".*"),
            new Marker("an Iceberg table", "metadata/", "(v\\d+|\\d+-[-\\w]+)(\\.gz)?\\.metadata\\.json(\\.gz)?"),
            new Marker("a Hudi table", ".hoodie/", "hoodie\\.properties"),
            new Marker("a Paimon table", "snapshot/", "snapshot-\\d+"),
            new Marker("the output of a Spark stream", "_spark_metadata/", ".*"));

    /** A directory between a table's root, which is group 1, and its files. The name of a bucket never matches. */
    private static final Pattern INNER_DIRECTORY = Pattern.compile("(.*[^/]/)([^/]+=[^/]*|data|bucket-\\d+)/");

    private TableFormats() {}

    /** A file in {@code directory} of the table's root, whose name matches {@code namePattern}. */
    private record Marker(String description, String directory, String namePattern) {
        boolean isPresent(FileTree tree, String root) {
            try {
                return tree.isDirectory(root + directory)
                        && tree.listFiles(root + directory, "", 1).stream().anyMatch(name -> name.matches(namePattern));
            } catch (IOException exception) {
                // The named location has been listed already, and the user may lack permission outside it.
                return false;
            }
        }
    }

    /** Refuses {@code files}, which a directory or a glob has selected, if any of them belongs to a table. */
    static void checkNotInTable(FileTree tree, List<InputFile> files, List<String> relativePaths) throws IOException {
        Set<String> roots = new TreeSet<>();
        for (int index = 0; index < files.size(); index++) {
            String location = files.get(index).getAbsoluteLocation();
            int baseLength = location.length() - relativePaths.get(index).length();
            for (int end = baseLength - 1; end >= 0; end = location.indexOf('/', end + 1)) {
                roots.add(location.substring(0, end + 1));
            }
            for (Matcher inner = INNER_DIRECTORY.matcher(location.substring(0, baseLength));
                    inner.matches();
                    inner.reset(inner.group(1))) {
                roots.add(inner.group(1));
            }
        }
        for (String root : roots) {
            for (Marker marker : MARKERS) {
                if (marker.isPresent(tree, root)) {
                    throw new IOException(
                            root + ": is " + marker.description() + ", whose files can hold deleted, superseded or"
                                    + " uncommitted rows; export the current rows to plain Parquet files, or name each current file");
                }
            }
        }
    }
}
