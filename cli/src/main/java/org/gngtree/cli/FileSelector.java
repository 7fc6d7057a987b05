package org.gngtree.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gngtree.api.ClusterApi;
import org.gngtree.api.ImportedFile;
import org.gngtree.cli.console.CommandFailure;
import org.gngtree.cli.ingest.FileNames;
import org.gngtree.formats.storage.LocalFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects one imported file of a dataset. The two options exclude each other. */
final class FileSelector {
    @Option(names = "--id", paramLabel = "ID", description = "The file's id in 'dataset files'.")
    @Nullable
    Long id;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "The file's name in 'dataset files', or its relative path.")
    @Nullable
    String name;

    long resolveFileId(ClusterApi client, String dataset) throws IOException {
        if (id != null) {
            return id;
        }
        // An import records the absolute path of a local file. Releases before 0.3.0 did not resolve its links.
        String path = LocalFile.normalizePath(Path.of(String.valueOf(name)).toAbsolutePath())
                .toString();
        List<String> names = List.of(String.valueOf(name), path, FileNames.resolveLinks(path));
        List<Long> ids = client.listFiles(dataset).stream()
                .filter(file -> !file.removed() && names.contains(file.name()))
                .map(ImportedFile::id)
                .toList();
        if (ids.isEmpty()) {
            throw new CommandFailure(
                    "dataset %s has no file '%s'; 'dataset files' lists the names".formatted(dataset, name));
        }
        if (ids.size() > 1) {
            throw new CommandFailure(
                    "the files with ids %s are all named '%s'; select one with --id".formatted(ids, name));
        }
        return ids.getFirst();
    }
}
