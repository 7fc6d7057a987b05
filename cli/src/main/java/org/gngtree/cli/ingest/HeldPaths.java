package org.gngtree.cli.ingest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.storage.InputFile;

/** Finds the files that a dataset has imported from the path of an input. See journal/file-identity.md. */
final class HeldPaths {
    private final Map<String, List<FileIdentity>> filesByName = new HashMap<>();

    /**
     * Releases before 0.4.0 recorded the names of symbolic links, which are resolved now. If the command has the contents of
     * such a file, as {@code isInCommand} tells, the link's target may be another file.
     */
    HeldPaths(List<FileIdentity> files, Predicate<FileIdentity> isInCommand) {
        for (FileIdentity file : files) {
            String target =
                    file.removed() || isInCommand.test(file) ? file.name() : FileNames.resolveLinks(file.name());
            Stream.of(file.name(), target)
                    .distinct()
                    .forEach(name -> filesByName
                            .computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(file));
        }
    }

    /** Returns the present and removed files with the path of {@code input}, newest first. Unless one is present, the erased ones precede them. */
    List<FileIdentity> listVersions(InputFile input) {
        List<String> paths = List.of(input.getAbsoluteLocation(), input.getRealLocation());
        List<FileIdentity> versions = streamFiles(paths.stream()).toList();
        return versions.stream().allMatch(FileIdentity::removed)
                ? Stream.concat(streamFiles(paths.stream().map(FileIdentity::formatErasedName)), versions.stream())
                        .toList()
                : versions;
    }

    private Stream<FileIdentity> streamFiles(Stream<String> names) {
        return names.flatMap(name -> filesByName.getOrDefault(name, List.of()).reversed().stream())
                .distinct();
    }
}
