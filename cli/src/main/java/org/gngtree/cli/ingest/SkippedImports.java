package org.gngtree.cli.ingest;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.storage.InputFile;

/** Recognizes the interrupted or concurrent imports that a {@code --skip-imported} command repeats. See journal/K232-skipped-acknowledgement.md. */
public final class SkippedImports {
    private SkippedImports() {}

    /** Returns each {@link ImportedFile#unacknowledgedImportId} whose present files are all among {@code inputs}. */
    public static List<Long> findImportIds(List<ImportedFile> heldFiles, List<InputFile> inputs) {
        Set<String> locations = inputs.stream().map(InputFile::getRealLocation).collect(Collectors.toSet());
        Map<Long, Boolean> isRepeatedById = new TreeMap<>();
        for (ImportedFile file : heldFiles) {
            Long importId = file.unacknowledgedImportId();
            if (importId != null && !file.removed()) {
                isRepeatedById.merge(importId, locations.contains(file.name()), Boolean::logicalAnd);
            }
        }
        return isRepeatedById.entrySet().stream()
                .filter(Map.Entry::getValue)
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Throws {@code failure} unless it reports an abort and the dataset holds all {@code files}. Identical commands share an
     * import, which the first one to find its files in the dataset aborts.
     */
    static void rethrowUnlessRedundant(ApiException failure, VectorFiles files, Supplier<KnownFiles> readKnownFiles) {
        if (failure.getCode() != ErrorCode.CONFLICT
                || !String.valueOf(failure.getMessage()).endsWith("is already aborted")) {
            throw failure;
        }
        KnownFiles knownFiles = readKnownFiles.get();
        if (files.getFiles().stream()
                .map(file -> knownFiles.findByFingerprint(file.input()))
                .anyMatch(known -> known.isEmpty() || known.get().removed())) {
            throw failure;
        }
    }
}
