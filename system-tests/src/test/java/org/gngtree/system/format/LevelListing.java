package org.gngtree.system.format;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The formats of one feature level, one line each. See journal/rolling-upgrades.md. */
public record LevelListing(int level, SortedSet<String> lines) {
    /** Lists the code of this program, whose highest level is {@code level}, together with {@code fileLines}. */
    public static LevelListing listProgram(int level, Collection<String> fileLines)
            throws IOException, IllegalAccessException {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("org.gngtree.cluster", "org.gngtree.core", "org.gngtree.server");
        SortedSet<String> lines = new TreeSet<>(fileLines);
        lines.addAll(SchemaListing.listLines(classes));
        lines.addAll(EncoderListing.listLines(classes));
        return new LevelListing(level, lines);
    }

    /**
     * Returns the lines, marked with - or +, by which this program breaks the {@code released} level. A higher level may
     * add lines, and change encoders and files, since these select their layout by the level.
     */
    public List<String> listViolations(LevelListing released) {
        boolean isRaised = level > released.level;
        return Stream.concat(
                        released.lines.stream()
                                .filter(line ->
                                        !lines.contains(line) && !(isRaised && line.matches("(encoder|file) .*")))
                                .map(line -> "- " + line),
                        lines.stream()
                                .filter(line -> !isRaised && !released.lines.contains(line))
                                .map(line -> "+ " + line))
                .toList();
    }
}
