package org.gngtree.cli.ingest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.gngtree.api.FileIdentity;
import org.gngtree.formats.VectorFile;
import org.gngtree.formats.VectorFiles;
import org.gngtree.formats.VectorFormat;
import org.gngtree.formats.reader.ReadOptions;
import org.gngtree.formats.storage.InputFile;

/** The files that {@code --skip-imported} lets through, and the messages about the others. */
final class FileSelection {
    private final List<VectorFile> newFiles = new ArrayList<>();
    private final List<String> messages = new ArrayList<>();
    private final List<InputFile> knownInputs = new ArrayList<>();
    private final Map<Long, InputFile> inputsByFileId = new HashMap<>();
    private final Set<String> matchedFingerprints = new HashSet<>();
    private final Set<List<FileIdentity.ChunkChecksums>> matchedChunks = new HashSet<>();
    private final String dataset;
    private int presentCount;

    FileSelection(
            String dataset,
            List<InputFile> inputs,
            ReadOptions options,
            FileFingerprints fingerprints,
            List<FileIdentity> identities)
            throws IOException {
        this.dataset = dataset;
        KnownFiles knownFiles = new KnownFiles(identities, fingerprints);
        Map<String, InputFile> unmatchedInputs = new LinkedHashMap<>();
        for (InputFile input : inputs) {
            Optional<FileIdentity> known = knownFiles.findByFingerprint(input);
            if (known.isPresent()) {
                recordSkip(input, known.get());
                continue;
            }
            InputFile original = unmatchedInputs.putIfAbsent(
                    fingerprints.getFingerprint(input) + VectorFormat.findFormat(input.getLocation()), input);
            if (original != null) {
                messages.add("skipped " + input.getLocation() + ", which is a copy of " + original.getLocation());
            }
        }
        for (VectorFile file :
                VectorFiles.inspectFiles(List.copyOf(unmatchedInputs.values()), options, List.copyOf(knownInputs))) {
            if (file.rowCount() > 0) {
                knownFiles
                        .findByRows(file)
                        .ifPresentOrElse(known -> recordSkip(file.input(), known), () -> newFiles.add(file));
            }
        }
        if (presentCount > 0) {
            messages.add("skipped %d of %d files, which dataset %s already holds"
                    .formatted(presentCount, inputs.size(), dataset));
        }
        recordModifications(identities);
    }

    List<VectorFile> getNewFiles() {
        return newFiles;
    }

    /** Returns the skipped inputs by the id of the dataset's file that has their contents. */
    Map<Long, InputFile> getInputsByFileId() {
        return inputsByFileId;
    }

    /** Returns what to tell the user once the new files are committed. */
    List<String> getMessages() {
        return messages;
    }

    /** Returns whether a file of the command, under any name, has the contents of {@code known}. */
    boolean hasContents(FileIdentity known) {
        return matchedFingerprints.contains(known.fingerprint())
                || (!known.chunks().isEmpty() && matchedChunks.contains(known.chunks()));
    }

    private void recordSkip(InputFile input, FileIdentity known) {
        knownInputs.add(input);
        inputsByFileId.putIfAbsent(known.id(), input);
        Optional.ofNullable(known.fingerprint()).ifPresent(matchedFingerprints::add);
        matchedChunks.add(known.chunks());
        if (known.removed()) {
            messages.add(
                    "skipped %s, which was removed from dataset %s as file %d; to restore it, import it without --skip-imported"
                            .formatted(input.getLocation(), dataset, known.id()));
        } else {
            presentCount++;
        }
    }

    private void recordModifications(List<FileIdentity> identities) {
        Set<String> removedNames = identities.stream()
                .filter(FileIdentity::removed)
                .map(FileIdentity::name)
                .collect(Collectors.toSet());
        for (VectorFile file : newFiles) {
            if (removedNames.contains(file.input().getAbsoluteLocation())
                    || removedNames.contains(file.input().getRealLocation())) {
                messages.add(file.input().getLocation()
                        + " was modified since its removal; the dataset now holds its new contents");
            }
        }
    }
}
