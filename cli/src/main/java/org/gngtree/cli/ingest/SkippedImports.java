package org.gngtree.cli.ingest;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gngtree.api.ImportedFile;
import org.gngtree.formats.storage.InputFile;

/** Finds the interrupted imports that a {@code --skip-imported} command repeats. See journal/K232-skipped-acknowledgement.md. */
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
}
