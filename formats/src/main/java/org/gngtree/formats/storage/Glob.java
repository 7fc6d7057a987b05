package org.gngtree.formats.storage;

import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A pattern for relative paths. It adapts the JDK's globs where a shell would select other files. */
final class Glob {
    /** Brackets around one letter or digit, and braces without a comma, offer no choice, so they are part of a name. */
    private static final String LITERAL_BRACKET = "(?=\\[\\w]|\\{[^,{}]*})";

    static final Pattern SPECIAL_CHARACTER = Pattern.compile("(?!" + LITERAL_BRACKET + ")[*?\\[{]");

    private static final Pattern ANY_DIRECTORIES = Pattern.compile("(?<![^/{,])\\*\\*/");

    private final List<PathMatcher> matchers;
    private final boolean matchesOnlyDirectories;
    private final int depth;

    Glob(String pattern) {
        matchesOnlyDirectories = pattern.endsWith("/");
        depth = pattern.contains("**") ? Integer.MAX_VALUE : Path.of(pattern).getNameCount();
        String translated = pattern.replaceAll("/+", "/")
                .replaceFirst("/$", "")
                .replaceAll("(?<!\\\\)" + LITERAL_BRACKET, "\\\\")
                .replaceAll("(?<!\\\\)\\[\\^", "[!");
        matchers = listAlternatives(translated, 0)
                .map(alternative -> FileSystems.getDefault().getPathMatcher("glob:" + alternative))
                .toList();
    }

    /** Returns the largest number of names in a matching path. */
    int getDepth() {
        return depth;
    }

    boolean matchesFile(String path) {
        return !matchesOnlyDirectories && !path.endsWith("/") && matchesPath(path);
    }

    /** Returns the first matching directory that {@code path} starts with, including its final slash. */
    Optional<String> findDirectory(String path) {
        return IntStream.range(0, path.length())
                .filter(index -> path.charAt(index) == '/' && matchesPath(path.substring(0, index)))
                .mapToObj(index -> path.substring(0, index + 1))
                .findFirst();
    }

    private boolean matchesPath(String path) {
        return matchers.stream().anyMatch(matcher -> matcher.matches(Path.of(path)));
    }

    /** Two asterisks and a slash also stand for no directory. The JDK cannot express that within braces. */
    private static Stream<String> listAlternatives(String pattern, int offset) {
        Matcher match = ANY_DIRECTORIES.matcher(pattern);
        if (!match.find(offset)) {
            return Stream.of(pattern);
        }
        return Stream.concat(
                listAlternatives(pattern, match.end()),
                listAlternatives(pattern.substring(0, match.start()) + pattern.substring(match.end()), match.start()));
    }
}
