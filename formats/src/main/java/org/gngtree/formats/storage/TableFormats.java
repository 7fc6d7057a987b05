package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Recognizes tables whose log says which of their files are current. The others hold deleted and superseded rows. */
final class TableFormats {
    private static final List<Marker> MARKERS = List.of(
            new Marker(
                    "a Delta Lake table",
                    "_delta_log/",
                    ".*",
                    List.of("00000000000000000000.json", "_last_checkpoint")),
            new Marker(
                    "an Iceberg table",
                    "metadata/",
                    "(v\\d+|\\d+-[-\\w]+)(\\.gz)?\\.metadata\\.json(\\.gz)?",
                    List.of("version-hint.text")),
            new Marker("a Hudi table", ".hoodie/", "hoodie\\.properties", List.of("hoodie.properties")),
            new Marker("a Paimon table", "snapshot/", "snapshot-\\d+", List.of("LATEST")),
            new Marker("the output of a Spark stream", "_spark_metadata/", ".*", List.of("0")));

    private TableFormats() {}

    /** A file in {@code directory} of the table's root, whose name matches {@code namePattern}. If the directory cannot
     * be listed, one of {@code fixedNames} is sought. */
    private record Marker(String description, String directory, String namePattern, List<String> fixedNames) {
        boolean isPresent(FileTree tree, String root) throws IOException {
            boolean exists = false;
            try {
                exists = tree.isDirectory(root + directory);
                return exists
                        && tree.listFiles(root + directory, "", 1).stream().anyMatch(name -> name.matches(namePattern));
            } catch (AccessDeniedException | SourceException.AccessDenied exception) {
                // The named location has been listed already, and the user may lack permission outside it.
                for (String name : fixedNames) {
                    if (tree.isAccessibleFile(root + directory + name)) {
                        return true;
                    }
                }
                // Only a hidden directory is specific enough to identify a table by its name alone.
                return exists && (directory.startsWith("_") || directory.startsWith("."));
            }
        }
    }

    /** Refuses {@code files}, which a directory or a glob has selected, if any directory above them is a table. */
    static void checkNotInTable(FileTree tree, List<InputFile> files) throws IOException {
        Set<String> roots = new TreeSet<>();
        for (InputFile file : files) {
            roots.addAll(tree.listAncestors(file.getLocation()));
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
