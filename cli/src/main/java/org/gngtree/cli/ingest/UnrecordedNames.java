package org.gngtree.cli.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.ColumnOrder;
import org.gngtree.formats.ColumnRanges;
import org.gngtree.formats.TitleOrderCheck;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.InvalidVectorFileException;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;
import org.gngtree.formats.storage.InputLocations;
import org.gngtree.formats.storage.SourceException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the names of a dataset's axes in its first file, if the release that imported it has missed its header. See
 * journal/K124-unrecorded-names.md.
 */
final class UnrecordedNames {
    private UnrecordedNames() {}

    /** Returns whether one of {@code files} has named columns that no name in {@code axisNames} relates to the axes. */
    static boolean hasUnrelatedNames(List<VectorFile> files, List<String> axisNames) {
        return files.stream()
                .map(VectorFile::columnNames)
                .anyMatch(names -> names.size() > 1
                        && names.stream().noneMatch(name -> axisNames.stream().anyMatch(name::equalsIgnoreCase)));
    }

    /** Returns the column names of {@code firstFile}, if one of {@code files} cannot be related to them by position. */
    static Optional<List<String>> findNames(
            FileIdentity firstFile,
            @Nullable InputFile skippedCopy,
            List<VectorFile> files,
            FileImport.Settings settings) {
        return findHeader(
                        firstFile,
                        skippedCopy,
                        settings,
                        getDimension(files),
                        header -> files.stream()
                                .anyMatch(file -> ColumnOrder.compareNames(file.columnNames(), header.columnNames())
                                        != ColumnOrder.POSITIONAL))
                .map(VectorFile::columnNames);
    }

    /** Refuses {@code files} if they have the words above the rows of {@code firstFile} in another order. */
    static void checkTitles(
            FileIdentity firstFile,
            @Nullable InputFile skippedCopy,
            List<VectorFile> files,
            FileImport.Settings settings)
            throws IOException {
        Optional<InvalidVectorFileException> refusal = findHeader(
                        firstFile,
                        skippedCopy,
                        settings,
                        getDimension(files),
                        header -> findTitleRefusal(header, files).isPresent())
                .flatMap(header -> findTitleRefusal(header, files));
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    /** Compares the oldest skipped file of delimited text too, since the first file can be gone or have another format. */
    static void checkSkippedTitles(
            List<FileIdentity> heldFiles,
            Map<Long, InputFile> inputsByFileId,
            List<VectorFile> files,
            FileImport.Settings settings)
            throws IOException {
        for (FileIdentity held : heldFiles) {
            InputFile input = inputsByFileId.get(held.id());
            if (input != null
                    && !held.removed()
                    && VectorFormat.findFormat(input.getLocation()).equals(Optional.of(VectorFormat.CSV))) {
                checkTitles(held, input, files, settings);
                return;
            }
        }
    }

    /** Omits the {@code files} that permute the names of {@code header}, and so its units too. */
    private static Optional<InvalidVectorFileException> findTitleRefusal(VectorFile header, List<VectorFile> files) {
        Stream<VectorFile> comparedFiles = files.stream()
                .filter(file ->
                        ColumnOrder.compareNames(file.columnNames(), header.columnNames()) != ColumnOrder.PERMUTED);
        return TitleOrderCheck.findRefusal(
                Stream.concat(Stream.of(header), comparedFiles).toList());
    }

    /** Refuses {@code files} if {@code columnOrder}, or their own order if that is null, contradicts {@code heldFile}. */
    static void checkStoredOrder(
            FileIdentity heldFile,
            @Nullable InputFile skippedCopy,
            List<VectorFile> files,
            @Nullable List<String> columnOrder,
            FileImport.Settings settings)
            throws IOException {
        Predicate<VectorFile> hasOtherOrder = header -> files.stream()
                .map(file -> Objects.requireNonNullElse(columnOrder, file.columnNames()))
                .anyMatch(names -> ColumnOrder.compareNames(names, header.columnNames()) != ColumnOrder.POSITIONAL);
        if (findHeader(heldFile, skippedCopy, settings, getDimension(files), hasOtherOrder)
                .isPresent()) {
            throw new IOException(files.getFirst().input().getLocation()
                    + ": the dataset has not recorded its column names, and the imported file " + heldFile.name()
                    + " has other columns or another column order than the removed first file or a new file;"
                    + " list the column names in the dataset's order with --vector-column");
        }
    }

    /** If the first of {@code heldFiles} is removed, returns the oldest present one that has not been deleted from the disk. */
    static Optional<FileIdentity> findSuccessor(List<FileIdentity> heldFiles, Map<Long, InputFile> inputsByFileId) {
        return heldFiles.stream()
                .filter(held -> heldFiles.getFirst().removed() && !held.removed())
                .filter(held -> inputsByFileId.containsKey(held.id())
                        || !FileNames.isMissing(held.name())
                        || !FileNames.isMissing(held.name() + ".gz"))
                .findFirst();
    }

    /** Returns whether the header of {@code heldFile} is readable, and has one of {@code names}. */
    static boolean hasRelatedHeader(
            FileIdentity heldFile, @Nullable InputFile skippedCopy, List<String> names, FileImport.Settings settings) {
        return findHeader(
                        heldFile,
                        skippedCopy,
                        settings,
                        names.size(),
                        header -> !header.columnNames().isEmpty() && !hasUnrelatedNames(List.of(header), names))
                .isPresent();
    }

    /**
     * If the first of {@code heldFiles} is gone, refuses {@code files} that contradict the oldest skipped one. Its names
     * cannot decide, since it may have been stored in the wrong order itself.
     */
    static void checkSkippedFile(
            List<FileIdentity> heldFiles,
            Map<Long, InputFile> inputsByFileId,
            List<VectorFile> files,
            FileImport.Settings settings)
            throws IOException {
        Optional<FileIdentity> skipped = heldFiles.stream()
                .filter(held -> !held.removed() && inputsByFileId.containsKey(held.id()))
                .findFirst();
        if (skipped.isEmpty()
                || !settings.readOptions().vectorColumns().isEmpty()
                || inputsByFileId.containsKey(heldFiles.getFirst().id())
                || !FileNames.isMissing(heldFiles.getFirst().name())) {
            return;
        }
        InputFile input =
                Objects.requireNonNull(inputsByFileId.get(skipped.get().id()));
        List<String> names = VectorFiles.readColumnNames(input, settings.readOptions());
        for (VectorFile file : files) {
            if (ColumnOrder.compareNames(file.columnNames(), names) != ColumnOrder.POSITIONAL) {
                throw new IOException(
                        file.input().getLocation()
                                + ": has other columns or another column order than the imported file "
                                + input.getLocation()
                                + ", and the dataset has not recorded their names; list the columns in the dataset's order with --vector-column");
            }
        }
    }

    /** The header comes from a file with the stored rows: at the recorded location, compressed there, or {@code skippedCopy}. */
    private static Optional<VectorFile> findHeader(
            FileIdentity firstFile,
            @Nullable InputFile skippedCopy,
            FileImport.Settings settings,
            int dimension,
            Predicate<VectorFile> isDecisive) {
        return Stream.of(
                        firstFile.name(),
                        firstFile.name() + ".gz",
                        skippedCopy == null ? null : skippedCopy.getLocation())
                .filter(Objects::nonNull)
                .distinct()
                .flatMap(location -> readHeader(location, firstFile, settings, dimension, isDecisive).stream())
                .findFirst();
    }

    /** A held file may lack the label column or the ignored columns of the command's {@code options}. */
    private static List<ReadOptions> listHeaderOptions(ReadOptions options) {
        return options.vectorColumns().isEmpty()
                ? Stream.of(options, options.withDefaultColumns()).distinct().toList()
                : List.of(options);
    }

    private static Optional<VectorFile> readHeader(
            String location,
            FileIdentity firstFile,
            FileImport.Settings settings,
            int dimension,
            Predicate<VectorFile> isDecisive) {
        if (firstFile.chunks().isEmpty() || VectorFormat.findFormat(location).isEmpty()) {
            return Optional.empty();
        }
        try {
            InputFile input = new InputLocations(settings.s3Access(), VectorFormat::isVectorFile, _ -> {})
                    .expandLocations(List.of(location))
                    .getFirst();
            List<VectorFile> headers = readHeaders(input, listHeaderOptions(settings.readOptions()));
            if (settings.readOptions().vectorColumns().isEmpty()
                    && headers.stream().noneMatch(header -> header.dimension() == dimension)) {
                // The file needed its own column options, which only the stored rows can confirm.
                headers = readHeaders(input, ColumnRanges.listOptions(input, settings.readOptions(), dimension));
            }
            return headers.stream()
                    .filter(isDecisive)
                    .filter(header -> startsWithChunk(header, firstFile.chunks().getFirst()))
                    .findFirst();
        } catch (IOException | PatternSyntaxException failure) {
            rethrowTransientFailure(failure);
            // Users may delete or convert a file after its import. A name that does not exist is taken for a pattern.
            return Optional.empty();
        }
    }

    private static int getDimension(List<VectorFile> files) {
        return files.getFirst().dimension();
    }

    /** Omits the {@code candidates} with which {@code input} is invalid. */
    private static List<VectorFile> readHeaders(InputFile input, List<ReadOptions> candidates) {
        return candidates.stream()
                .flatMap(options -> {
                    try {
                        return Stream.of(VectorFile.readHeader(input, options));
                    } catch (IOException failure) {
                        rethrowTransientFailure(failure);
                        return Stream.empty();
                    }
                })
                .toList();
    }

    private static boolean startsWithChunk(VectorFile header, FileIdentity.ChunkChecksums chunk) {
        try {
            // Counting the rows would read the whole file for each candidate. Reading fails if it has too few.
            VectorFile file = new VectorFile(
                    header.input(), header.options(), header.dimension(), chunk.rowCount(), header.columnNames());
            RowRange rows = StoredRows.readRows(file, 0, chunk.rowCount());
            return KnownFiles.matchesChunk(chunk, rows.sumRows(0, chunk.rowCount()), List.of());
        } catch (IOException failure) {
            rethrowTransientFailure(failure);
            return false;
        }
    }

    /** An outage must not count as a deleted file. The subclasses of {@link SourceException} are permanent failures. */
    private static void rethrowTransientFailure(Exception failure) {
        if (failure.getClass() == SourceException.class) {
            throw new UncheckedIOException((SourceException) failure);
        }
    }
}
