package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Expands the locations that a user names (files, directories, globs and their S3 equivalents) to files. A name that
 * exists is never a pattern.
 */
public final class InputLocations {
    /** Hidden files, the lock files of spreadsheets, and the marker and temporary files of Spark. */
    private static final Pattern HIDDEN_PATH = Pattern.compile("(^|/)([._]|~\\$)");

    private static final int MAX_LISTED_FILE_COUNT = 5;

    private final @Nullable S3Access s3Access;
    private final Predicate<String> isVectorFile;
    private final Consumer<String> messages;

    /** {@code isVectorFile} selects the files of a directory by name, and {@code messages} is told of the others. */
    public InputLocations(@Nullable S3Access s3Access, Predicate<String> isVectorFile, Consumer<String> messages) {
        this.s3Access = s3Access;
        this.isVectorFile = isVectorFile;
        this.messages = messages;
    }

    public static boolean isS3Location(String location) {
        return location.startsWith(S3Client.URL_PREFIX);
    }

    /** Returns the files in the order of {@code locations}, and those of one directory or glob sorted by path. */
    public List<InputFile> expandLocations(List<String> locations) throws IOException {
        List<InputFile> files = new ArrayList<>();
        for (String location : locations) {
            if (location.isEmpty()) {
                throw new IOException(
                        "an input path is empty, as from an unset shell variable; pass '.' for the working directory");
            }
            FileTree tree =
                    isS3Location(location) ? new S3FileTree(createClient(location, s3Access)) : new LocalFileTree();
            List<InputFile> matches = expandLocation(tree, location);
            if (matches.isEmpty()) {
                throw new IOException(location + ": matches no vector file");
            }
            files.addAll(matches);
        }
        return omitAliases(files);
    }

    /** A link in a partition directory with another value supplies other rows than the file at {@code keptLocation}. */
    private static boolean isAlias(String location, String keptLocation) {
        Map<String, String> keptValues = PartitionPaths.parseValues(keptLocation);
        return !location.equals(keptLocation)
                && PartitionPaths.parseValues(location).entrySet().stream()
                        .allMatch(entry ->
                                entry.getValue().equals(keptValues.getOrDefault(entry.getKey(), entry.getValue())));
    }

    /**
     * Of the paths that lead to one file, keeps the one with the fewest symbolic links. A file that is named twice by that
     * path is read twice.
     */
    private List<InputFile> omitAliases(List<InputFile> files) {
        Map<String, String> locationsByTarget = files.stream()
                .collect(Collectors.toMap(
                        InputFile::getRealLocation,
                        InputFile::getAbsoluteLocation,
                        BinaryOperator.minBy(Comparator.comparingLong(InputLocations::countLinks))));
        Map<Boolean, List<InputFile>> filesBySelection = files.stream()
                .collect(Collectors.partitioningBy(file -> !isAlias(
                        file.getAbsoluteLocation(),
                        Objects.requireNonNull(locationsByTarget.get(file.getRealLocation())))));
        reportPaths(
                "omitted symbolic links to other files of the command",
                filesBySelection.getOrDefault(false, List.of()).stream()
                        .map(InputFile::getLocation)
                        .toList());
        return filesBySelection.getOrDefault(true, List.of());
    }

    private static long countLinks(String location) {
        return isS3Location(location)
                ? 0
                : Stream.iterate(Path.of(location), Objects::nonNull, Path::getParent)
                        .filter(Files::isSymbolicLink)
                        .count();
    }

    static S3Client createClient(String location, @Nullable S3Access s3Access) throws IOException {
        if (s3Access == null) {
            throw new SourceException.InvalidLocation(
                    location + ": S3 requires --s3-endpoint, --s3-region and credentials");
        }
        return new S3Client(s3Access);
    }

    private List<InputFile> expandLocation(FileTree tree, String location) throws IOException {
        if (tree.isFile(location)) {
            return List.of(tree.describeFile(location));
        }
        String directory = location.endsWith("/") ? location : location + "/";
        if (tree.isDirectory(directory)) {
            Selection selection = new Selection();
            tree.listFiles(directory, "", Integer.MAX_VALUE).forEach(path -> addDirectoryEntry(selection, path));
            return describeFiles(tree, directory, selection);
        }
        Matcher glob = Glob.SPECIAL_CHARACTER.matcher(location);
        while (glob.find()) {
            int nameEnd = location.indexOf('/', glob.start());
            if (nameEnd < 0 || !tree.isDirectory(location.substring(0, nameEnd + 1))) {
                int patternOffset = location.lastIndexOf('/', glob.start()) + 1;
                return expandGlob(
                        tree,
                        location.substring(0, patternOffset),
                        new Glob(location.substring(patternOffset)),
                        location.substring(patternOffset, glob.start()));
            }
        }
        return List.of(tree.describeFile(location));
    }

    /** A matching directory stands for its files, as it does if the shell expands the pattern. */
    private List<InputFile> expandGlob(FileTree tree, String directory, Glob glob, String namePrefix)
            throws IOException {
        Selection selection = new Selection();
        Set<String> matchingDirectories = new TreeSet<>();
        for (String path : tree.listFiles(directory, namePrefix, glob.getDepth())) {
            if (!glob.matchesFile(path)) {
                glob.findDirectory(path).ifPresent(matchingDirectories::add);
            } else if (isVisible(path)) {
                selection.selectedPaths.add(path);
            } else if (isVectorFile.test(path)) {
                selection.omittedPaths.add(path);
            }
        }
        for (String match : matchingDirectories) {
            if (isVisible(match)) {
                tree.listFiles(directory + match, "", Integer.MAX_VALUE).stream()
                        .map(path -> match + path)
                        .filter(path -> !selection.selectedPaths.contains(path))
                        .forEach(path -> addDirectoryEntry(selection, path));
            } else {
                selection.omittedPaths.add(match);
            }
        }
        return describeFiles(tree, directory, selection);
    }

    private void addDirectoryEntry(Selection selection, String path) {
        if (isVisible(path) && isVectorFile.test(path)) {
            selection.selectedPaths.add(path);
        } else if (isVisible(path) || isVectorFile.test(path)) {
            selection.omittedPaths.add(path);
        }
    }

    private List<InputFile> describeFiles(FileTree tree, String directory, Selection selection) throws IOException {
        List<InputFile> files = new ArrayList<>();
        for (String path : selection.selectedPaths) {
            checkEncoding(tree, directory + path);
            files.add(tree.describeFile(directory + path));
        }
        TableFormats.checkNotInTable(tree, files);
        for (String path : selection.omittedPaths) {
            checkOmission(tree, directory, path);
        }
        reportPaths(directory + ": omitted files that are hidden or are not vector files", selection.omittedPaths);
        return files;
    }

    private static void checkOmission(FileTree tree, String directory, String path) throws IOException {
        // Spark's temporary rows are in directories that start with _, and its files with such names hold no rows.
        boolean isHiddenOnlyByUnderscore = isVisible(path.replaceFirst("(^|/)_(?=[^/]*$)", "$1-"));
        if (isHiddenOnlyByUnderscore && !DataFiles.hasAuxiliaryName(path)) {
            checkEncoding(tree, directory + path);
        }
        if (isHiddenOnlyByUnderscore && DataFiles.resemblesData(tree, directory + path)) {
            throw new IOException(directory + path + ": appears to hold data, but "
                    + (isVisible(path)
                            ? "the import of a directory does not read files with its extension; convert or move it, or select the files by name or with a glob such as '"
                                    + directory + "**.csv'"
                            : "its name starts with _, which directories and globs omit; rename or move it, or exclude it with a glob such as '"
                                    + directory + "**/[!_]*.csv'"));
        }
    }

    /** The JVM lists undecodable bytes as U+FFFD, and cannot open the file by that name. */
    private static void checkEncoding(FileTree tree, String location) throws IOException {
        if (location.contains("\uFFFD") && !tree.isFile(location)) {
            throw new IOException(location + ": the path is not valid " + System.getProperty("native.encoding")
                    + ", the encoding of the locale; rename the file or its directory");
        }
    }

    private void reportPaths(String description, Collection<String> paths) {
        if (!paths.isEmpty()) {
            messages.accept(description + " (" + paths.size() + "): "
                    + String.join(
                            ", ", paths.stream().limit(MAX_LISTED_FILE_COUNT).toList())
                    + (paths.size() > MAX_LISTED_FILE_COUNT ? ", ..." : ""));
        }
    }

    private static boolean isVisible(String relativePath) {
        return !HIDDEN_PATH.matcher(relativePath).find();
    }

    /** The sorted, relative paths of one directory or glob. */
    private static final class Selection {
        final Set<String> selectedPaths = new TreeSet<>();
        final Set<String> omittedPaths = new TreeSet<>();
    }
}
