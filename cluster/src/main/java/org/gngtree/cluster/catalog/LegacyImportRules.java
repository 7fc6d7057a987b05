package org.gngtree.cluster.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.FileIdentity;

/**
 * The rules by which catalog formats 2 to 5 opened and committed imports. A stored log also holds the commands that they
 * refused, so its replay must decide as they did. No new command uses them.
 */
final class LegacyImportRules {
    private LegacyImportRules() {}

    static void checkSchema(Catalog catalog, Import source) {
        Dataset dataset = catalog.datasets().get(source.dataset());
        if (dataset == null) {
            return;
        }
        RowSchema imported = source.options().schema();
        List<RowSchema> schemas = dataset.input().schemas();
        if (dataset.dimension() != source.dimension()
                || RowSchema.selectSchema(schemas).normalized() != imported.normalized()
                || schemas.stream().anyMatch(schema -> isReordered(imported.columnNames(), schema.columnNames()))) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "dataset '" + source.dataset() + "' has another dimension, normalization or column order");
        }
    }

    /** Aborts the open imports that {@code repetition} may repeat, if they have another reader version. */
    static void abortEarlierImports(CatalogEditor editor, Import repetition) {
        Set<String> fingerprints = Set.copyOf(repetition.files().fingerprints().values());
        for (Import earlier : editor.getBase().imports().values()) {
            if (earlier.state() == Import.State.OPEN
                    && earlier.dataset().equals(repetition.dataset())
                    && !Objects.equals(
                            earlier.options().readerVersion(),
                            repetition.options().readerVersion())
                    && (earlier.id() == repetition.id()
                            || !Collections.disjoint(
                                    fingerprints, earlier.files().fingerprints().values()))) {
                new ImportCommands.AbortImport(
                                earlier.id(), "it was repeated with another reader_version, as by another release")
                        .applyTo(editor);
            }
        }
    }

    static DatasetInput appendImport(
            DatasetInput input, Import source, ImportCommands.CommitImport commit, long firstBuildId) {
        if (holdsFile(input, source, Boolean.TRUE.equals(commit.checksFileNames()))
                || (commit.lastFileId() != null && hasLaterFile(input, source, commit.lastFileId()))) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "import " + source.id() + " conflicts with a file of dataset '" + source.dataset() + "'");
        }
        List<RowSchema> schemas = Stream.concat(
                        input.schemas().stream(), Stream.of(source.options().schema()))
                .filter(schema -> !schema.equals(RowSchema.NONE))
                .distinct()
                .toList();
        return input.appendFiles(PendingFile.listFiles(source), firstBuildId)
                .withSchemas(schemas, input.declaredSchema());
    }

    private static boolean holdsFile(DatasetInput input, Import source, boolean checksFileNames) {
        if (source.files().allowsDuplicates()) {
            return false;
        }
        Set<String> fingerprints = Set.copyOf(source.files().fingerprints().values());
        return Stream.concat(
                                input.streamPresentFiles().map(InputFile::fingerprint),
                                input.removedFiles().stream().map(FileIdentity::fingerprint))
                        .filter(Objects::nonNull)
                        .anyMatch(fingerprints::contains)
                || (checksFileNames
                        && input.streamPresentFiles()
                                .anyMatch(file -> source.files().fingerprints().containsKey(file.name())));
    }

    private static boolean hasLaterFile(DatasetInput input, Import source, long seenFileId) {
        List<String> names = source.options().schema().columnNames();
        List<String> axisNames = RowSchema.selectSchema(input.schemas()).columnNames();
        boolean dependsOnAllFiles = seenFileId == 0
                || !source.files().allowsDuplicates()
                || (!names.isEmpty() && !axisNames.isEmpty() && !names.equals(axisNames));
        Set<String> prefixes = source.files().fingerprints().values().stream()
                .map(FileIdentity::getContentPrefix)
                .collect(Collectors.toSet());
        return input.files().stream()
                .filter(file -> file.id() > seenFileId)
                .anyMatch(file -> dependsOnAllFiles
                        || (file.fingerprint() != null
                                && prefixes.contains(FileIdentity.getContentPrefix(file.fingerprint()))));
    }

    private static boolean isReordered(List<String> names, List<String> axisNames) {
        List<String> keys = names.stream().map(DatasetSchema::normalizeName).toList();
        List<String> axisKeys =
                axisNames.stream().map(DatasetSchema::normalizeName).toList();
        return isOtherPermutation(names, axisNames) || isOtherPermutation(keys, axisKeys);
    }

    private static boolean isOtherPermutation(List<String> first, List<String> second) {
        Set<String> names = Set.copyOf(first);
        return !first.equals(second)
                && names.size() == first.size()
                && first.size() == second.size()
                && names.equals(Set.copyOf(second));
    }
}
