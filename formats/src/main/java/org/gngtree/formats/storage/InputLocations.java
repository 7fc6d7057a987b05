package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Expands the locations that a user names (files, directories, globs and their S3 equivalents) to files. A name that
 * exists is never a pattern.
 */
public final class InputLocations {
    /** Brackets around one letter or digit, and braces without a comma, offer no choice, so they are part of a name. */
    private static final String LITERAL_BRACKET = "(?=\\[\\w]|\\{[^,{}]*})";

    private static final Pattern GLOB_CHARACTER = Pattern.compile("(?!" + LITERAL_BRACKET + ")[*?\\[{]");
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
            FileTree tree =
                    isS3Location(location) ? new S3FileTree(createClient(location, s3Access)) : new LocalFileTree();
            List<InputFile> matches = expandLocation(tree, location);
            if (matches.isEmpty()) {
                throw new IOException(location + ": matches no vector file");
            }
            files.addAll(matches);
        }
        return files;
    }

    static S3Client createClient(String location, @Nullable S3Access s3Access) throws IOException {
        if (s3Access == null) {
            throw new IOException(location + ": reading from S3 requires --s3-endpoint, --s3-region and credentials");
        }
        return new S3Client(s3Access);
    }

    private List<InputFile> expandLocation(FileTree tree, String location) throws IOException {
        if (tree.isFile(location)) {
            return List.of(tree.describeFile(location));
        }
        String directory = location.isEmpty() || location.endsWith("/") ? location : location + "/";
        if (tree.isDirectory(directory)) {
            return expandDirectory(tree, directory);
        }
        Matcher glob = GLOB_CHARACTER.matcher(location);
        while (glob.find()) {
            int nameEnd = location.indexOf('/', glob.start());
            if (nameEnd < 0 || !tree.isDirectory(location.substring(0, nameEnd + 1))) {
                int patternOffset = location.lastIndexOf('/', glob.start()) + 1;
                return expandGlob(
                        tree,
                        location.substring(0, patternOffset),
                        location.substring(patternOffset),
                        location.substring(patternOffset, glob.start()));
            }
        }
        return List.of(tree.describeFile(location));
    }

    private List<InputFile> expandDirectory(FileTree tree, String directory) throws IOException {
        List<String> selectedPaths = new ArrayList<>();
        List<String> omittedPaths = new ArrayList<>();
        for (String path : tree.listFiles(directory, "", Integer.MAX_VALUE)) {
            if (isVisible(path) && isVectorFile.test(path)) {
                selectedPaths.add(path);
            } else if (isVisible(path) || isVectorFile.test(path)) {
                omittedPaths.add(path);
            }
        }
        List<InputFile> files = describeFiles(tree, directory, selectedPaths);
        for (String path : omittedPaths) {
            if (isVisible(path) && DataFiles.resemblesData(tree, directory + path)) {
                throw new IOException(
                        directory + path + ": appears to hold data, but the import of a directory does not read"
                                + " files with its extension; convert or move it, or select the files by name or with a glob such as '"
                                + directory + "**.csv'");
            }
        }
        if (!omittedPaths.isEmpty()) {
            messages.accept(directory + ": omitted files that are hidden or are not vector files ("
                    + omittedPaths.size() + "): "
                    + String.join(
                            ", ",
                            omittedPaths.stream().limit(MAX_LISTED_FILE_COUNT).toList())
                    + (omittedPaths.size() > MAX_LISTED_FILE_COUNT ? ", ..." : ""));
        }
        return files;
    }

    private static List<InputFile> expandGlob(FileTree tree, String directory, String pattern, String namePrefix)
            throws IOException {
        int depth =
                pattern.contains("**") ? Integer.MAX_VALUE : Path.of(pattern).getNameCount();
        PathMatcher matcher = FileSystems.getDefault()
                .getPathMatcher("glob:" + pattern.replaceAll("(?<!\\\\)" + LITERAL_BRACKET, "\\\\"));
        List<String> paths = tree.listFiles(directory, namePrefix, depth).stream()
                .filter(path -> isVisible(path) && matcher.matches(Path.of(path)))
                .toList();
        return describeFiles(tree, directory, paths);
    }

    private static List<InputFile> describeFiles(FileTree tree, String directory, List<String> paths)
            throws IOException {
        List<InputFile> files = new ArrayList<>();
        for (String path : paths) {
            files.add(tree.describeFile(directory + path));
        }
        TableFormats.checkNotInTable(tree, files);
        return files;
    }

    private static boolean isVisible(String relativePath) {
        return !HIDDEN_PATH.matcher(relativePath).find();
    }
}
