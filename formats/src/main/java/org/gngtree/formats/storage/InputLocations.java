package org.gngtree.formats.storage;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands the locations that a user names (files, directories, globs and their S3 equivalents) to files. */
public final class InputLocations {
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[*?\\[{]");
    /** Hidden files, the lock files of spreadsheets, and the marker and temporary files of Spark. */
    private static final Pattern HIDDEN_PATH = Pattern.compile("(^|/)([._]|~\\$)");

    private final @Nullable S3Access s3Access;
    private final Predicate<String> isVectorFile;

    /** {@code isVectorFile} selects the files of a directory by name. */
    public InputLocations(@Nullable S3Access s3Access, Predicate<String> isVectorFile) {
        this.s3Access = s3Access;
        this.isVectorFile = isVectorFile;
    }

    public static boolean isS3Location(String location) {
        return location.startsWith(S3Client.URL_PREFIX);
    }

    /** Returns the files in the order of {@code locations}, and those of one directory or glob sorted by path. */
    public List<InputFile> expandLocations(List<String> locations) throws IOException {
        List<InputFile> files = new ArrayList<>();
        for (String location : locations) {
            List<? extends InputFile> matches = isS3Location(location) ? listObjects(location) : listFiles(location);
            if (matches.isEmpty()) {
                throw new IOException(location + ": matches no vector file");
            }
            matches.stream()
                    .sorted(Comparator.comparing(InputFile::getLocation))
                    .forEach(files::add);
        }
        return files;
    }

    static S3Client createClient(String location, @Nullable S3Access s3Access) throws IOException {
        if (s3Access == null) {
            throw new IOException(location + ": reading from S3 requires --s3-endpoint, --s3-region and credentials");
        }
        return new S3Client(s3Access);
    }

    private List<LocalFile> listFiles(String location) throws IOException {
        Path path = Path.of(location);
        Matcher glob = GLOB_CHARACTER.matcher(location);
        if (Files.isDirectory(path)) {
            return walkDirectory(path, Integer.MAX_VALUE, isVectorFile);
        }
        if (Files.exists(path) || !glob.find()) {
            return List.of(LocalFile.describeFile(path));
        }
        int patternOffset = location.lastIndexOf('/', glob.start()) + 1;
        String pattern = location.substring(patternOffset);
        int depth =
                pattern.contains("**") ? Integer.MAX_VALUE : Path.of(pattern).getNameCount();
        return walkDirectory(Path.of(location.substring(0, patternOffset)), depth, compileGlob(pattern));
    }

    private static List<LocalFile> walkDirectory(Path directory, int depth, Predicate<String> filter)
            throws IOException {
        List<LocalFile> files = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory, depth, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.toList()) {
                if (!Files.isDirectory(path)
                        && isSelected(directory.relativize(path).toString(), filter)) {
                    files.add(LocalFile.describeFile(path));
                }
            }
        }
        return files;
    }

    private List<S3Object> listObjects(String location) throws IOException {
        S3Client client = createClient(location, s3Access);
        String prefix = location.indexOf('/', S3Client.URL_PREFIX.length()) < 0 ? location + "/" : location;
        Matcher glob = GLOB_CHARACTER.matcher(prefix);
        if (glob.find(prefix.indexOf('/', S3Client.URL_PREFIX.length()))) {
            String directory = prefix.substring(0, prefix.lastIndexOf('/', glob.start()) + 1);
            return selectObjects(
                    client.listObjects(prefix.substring(0, glob.start())),
                    directory,
                    compileGlob(prefix.substring(directory.length())));
        }
        List<S3Object> objects = client.listObjects(prefix);
        for (S3Object object : objects) {
            if (object.location().equals(prefix) && !prefix.endsWith("/")) {
                return List.of(object);
            }
        }
        return selectObjects(objects, prefix.endsWith("/") ? prefix : prefix + "/", isVectorFile);
    }

    private static List<S3Object> selectObjects(List<S3Object> objects, String directory, Predicate<String> filter) {
        return objects.stream()
                .filter(object -> object.location().startsWith(directory)
                        && !object.location().endsWith("/")
                        && isSelected(object.location().substring(directory.length()), filter))
                .toList();
    }

    private static boolean isSelected(String relativePath, Predicate<String> filter) {
        return !HIDDEN_PATH.matcher(relativePath).find() && filter.test(relativePath);
    }

    private static Predicate<String> compileGlob(String pattern) {
        PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + pattern);
        return relativePath -> matcher.matches(Path.of(relativePath));
    }
}
