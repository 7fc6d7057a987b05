package org.gngtree.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.gngtree.api.Release;
import org.gngtree.core.io.DurableFiles;
import org.gngtree.system.check.FileTrees;

/**
 * Builds a stand-in for the next release by compiling edited copies of a few source files. Its feature level 3 has another
 * catalog format, a new command, a new field in each call to the leader, and row files of version 3. This release can decode none
 * of them.
 */
public final class NextProgram {
    public static final String RELEASE = Release.NUMBER + "-next";
    public static final int ROW_FILE_VERSION = 3;

    private static final List<Path> SOURCE_ROOTS =
            List.of(Path.of("../core/src/main/java"), Path.of("../cluster/src/main/java"));

    private static final String SUPPORTED_LEVELS = "new FeatureLevels(INITIAL_LEVEL, LEVEL_2);";

    private static final List<Edit> EDITS = List.of(
            new Edit("FeatureLevels", SUPPORTED_LEVELS, "new FeatureLevels(1, 3);"),
            new Edit(
                    "CatalogFormat",
                    "Map.of(FeatureLevels.INITIAL_LEVEL,",
                    "Map.of(3, 8, FeatureLevels.INITIAL_LEVEL,"),
            new Edit("Command", "@JsonSubTypes({", "@JsonSubTypes({@JsonSubTypes.Type(Command.Tick.class),"),
            new Edit("Command", "public interface Command {", """
                    public interface Command {
                        @org.gngtree.cluster.catalog.SinceLevel(3)
                        record Tick() implements Command {
                            public long applyTo(CatalogEditor editor) { return 0; }
                        }"""),
            new Edit("Coordinator", "BooleanSupplier isCurrent = leadership::isCurrent;", """
                    BooleanSupplier isCurrent = leadership::isCurrent;
                    tasks.repeatWhile("Ticking", isCurrent, Duration.ofSeconds(1), () -> {
                        if (leadership.getCatalog().resolveFeatureLevel() >= 3) {
                            leadership.commitCommand(new org.gngtree.cluster.catalog.Command.Tick());
                        }
                    });"""),
            new Edit(
                    "LeaderRequest",
                    "record LeaderRequest<Q>(",
                    "record LeaderRequest<Q>(@org.gngtree.cluster.catalog.SinceLevel(3) Integer senderLevel, "),
            new Edit(
                    "CatalogClient",
                    "new LeaderRequest<>(",
                    "new LeaderRequest<>(getCatalog().resolveFeatureLevel() >= 3 ? 3 : null, "),
            new Edit("RowFileFormat", "WITH_IDS(2)", "WITH_IDS(2), NEXT(3)"),
            new Edit(
                    "RowFileFormat",
                    "return FileHeader.readHeader(source)",
                    "return FileHeader.readHeader(source).formatVersion() == 3 ? NEXT : FileHeader.readHeader(source)"),
            new Edit(
                    "RowFileIds",
                    "RowFileFormat.WITH_IDS.createHeader",
                    "RowFileFormat.readFormat(source).createHeader"),
            new Edit(".*", "== RowFileFormat.WITH_IDS", "!= RowFileFormat.WITHOUT_IDS"),
            new Edit(".*", "!= RowFileFormat.WITH_IDS", "== RowFileFormat.WITHOUT_IDS"),
            new Edit("Build", "RowFileFormat resolveRowFileFormat() {", """
                    RowFileFormat resolveRowFileFormat() {
                        if (featureLevel != null && featureLevel >= 3) { return RowFileFormat.NEXT; }"""));

    private NextProgram() {}

    /** Writes a distribution to {@code directory}, and returns its {@code gngtree} script. */
    public static Path buildProgram(Path directory) throws IOException {
        return buildProgram(directory, EDITS);
    }

    /** Like {@link #buildProgram(Path)}, for this program with no other change than that a new cluster starts at {@code level}. */
    public static Path buildProgramAtLevel(Path directory, int level) throws IOException {
        return buildProgram(
                directory,
                List.of(new Edit("FeatureLevels", SUPPORTED_LEVELS, "new FeatureLevels(1, " + level + ");")));
    }

    private static Path buildProgram(Path directory, List<Edit> edits) throws IOException {
        FileTrees.deleteTree(directory);
        Path distribution = Cli.DEFAULT.program().toRealPath().getParent().getParent();
        for (Path script : DurableFiles.listDirectory(distribution.resolve("bin"))) {
            Files.copy(
                    script,
                    createParent(directory.resolve("bin").resolve(script.getFileName())),
                    StandardCopyOption.COPY_ATTRIBUTES);
        }
        List<Path> jars = DurableFiles.listDirectory(distribution.resolve("lib"));
        Path classDirectory = Files.createDirectories(directory.resolve("classes"));
        compileSources(writeEditedSources(directory.resolve("sources"), edits), jars, classDirectory);
        Files.writeString(createParent(classDirectory.resolve("org/gngtree/api/release.txt")), RELEASE);
        for (Path jar : jars) {
            Path target = createParent(directory.resolve("lib").resolve(jar.getFileName()));
            // The script puts this jar first on the class path.
            if (jar.getFileName().toString().startsWith("gngtree-server-")) {
                addFiles(Files.copy(jar, target), classDirectory);
            } else {
                Files.createSymbolicLink(target, jar);
            }
        }
        return directory.resolve("bin/gngtree");
    }

    private static List<String> writeEditedSources(Path outputDirectory, List<Edit> edits) throws IOException {
        List<String> editedFiles = new ArrayList<>();
        Set<Edit> appliedEdits = new HashSet<>();
        for (Path root : SOURCE_ROOTS) {
            for (Path file : NodeDisk.listFiles(root)) {
                String original = Files.readString(file);
                String source = original;
                for (Edit edit : edits) {
                    if (file.getFileName().toString().matches(edit.classPattern() + "\\.java")
                            && source.contains(edit.target())) {
                        source = source.replace(edit.target(), edit.replacement());
                        appliedEdits.add(edit);
                    }
                }
                if (!source.equals(original)) {
                    Path target = createParent(outputDirectory.resolve(root.relativize(file)));
                    editedFiles.add(Files.writeString(target, source).toString());
                }
            }
        }
        assertThat(edits).as("edits whose target is in the sources").allMatch(appliedEdits::contains);
        return editedFiles;
    }

    private static void compileSources(List<String> files, List<Path> jars, Path classDirectory) {
        List<String> arguments = new ArrayList<>(List.of(
                "-parameters",
                "-proc:none",
                "-d",
                classDirectory.toString(),
                "-cp",
                jars.stream().map(Path::toString).collect(Collectors.joining(":"))));
        arguments.addAll(files);
        ByteArrayOutputStream messages = new ByteArrayOutputStream();
        int exitCode =
                ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments.toArray(String[]::new));
        assertThat(exitCode).as("exit code of javac: %s", messages).isZero();
    }

    private static void addFiles(Path jar, Path classDirectory) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(jar)) {
            for (Path file : NodeDisk.listFiles(classDirectory)) {
                Files.copy(file, createParent(archive.getPath("/" + classDirectory.relativize(file))));
            }
        }
    }

    private static Path createParent(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        return file;
    }

    /** Replaces the literal {@code target} in the classes whose simple names match {@code classPattern}. */
    private record Edit(String classPattern, String target, String replacement) {}
}
