package org.gngtree.cluster.build;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.cluster.catalog.BlobKind;
import org.gngtree.cluster.catalog.Build;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Chunk;
import org.gngtree.cluster.catalog.ChunkCorrection;
import org.gngtree.cluster.catalog.ChunkDeletion;
import org.gngtree.cluster.catalog.DatasetInput;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.InputFile;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.storage.ReplicaHealth;

/**
 * Detects that a build waits for a lost file which no repair recreates: a column file, an edit file or a superseded chunk. Used by one thread
 * on the leader. See journal/K843-lost-column-file.md.
 */
final class LostFileDetector {
    private static final int MAX_LISTED_FILE_COUNT = 100;

    private final NodeContext node;
    private final Leadership leadership;
    private final Duration confirmationDelay;

    /** By file name, when a build first failed to read the file, which has been lost at each check since. */
    private final Map<String, Long> lossNanoTimes = new HashMap<>();

    LostFileDetector(NodeContext node, Leadership leadership, Duration confirmationDelay) {
        this.node = node;
        this.leadership = leadership;
        this.confirmationDelay = confirmationDelay;
    }

    /**
     * Returns why build {@code buildId} must fail, if {@code errorMessage} names such a file. A build need not read all files of its input, so a
     * loss alone proves nothing. A worker that is down may have a copy, and is waited for until it is removed.
     */
    Optional<String> findPermanentLoss(long buildId, String errorMessage) {
        ReplicaHealth health = new ReplicaHealth(leadership);
        Catalog catalog = health.getCatalog();
        Build build = catalog.requireBuild(buildId);
        if (build.version() != null || catalog.listWorkers().stream().anyMatch(leadership::hasHeartbeatTimedOut)) {
            lossNanoTimes.clear();
            return Optional.empty();
        }
        lossNanoTimes.keySet().removeIf(name -> !isLost(health, name));
        DatasetInput input =
                catalog.requireDataset(build.specification().dataset()).input();
        return streamUnrestorableNames(input)
                .filter(name -> isLost(health, name) && errorMessage.contains(name))
                .filter(name -> node.tasks()
                        .hasElapsed(
                                lossNanoTimes.computeIfAbsent(
                                        name, _ -> node.scheduler().getNanoTime()),
                                confirmationDelay))
                .findFirst()
                .map(name -> describeLoss(input, name));
    }

    private static boolean isLost(ReplicaHealth health, String name) {
        return Optional.ofNullable(health.getCatalog().blobs().get(name))
                .filter(health::isLost)
                .isPresent();
    }

    private static Stream<String> streamUnrestorableNames(DatasetInput input) {
        return Stream.of(
                        input.files().stream()
                                .flatMap(file -> file.chunks().stream())
                                .flatMap(chunk -> Stream.ofNullable(chunk.labelBlobName())),
                        input.edits().edits().stream().map(Edit::fileName),
                        input.supersededFiles().stream()
                                .flatMap(superseded -> superseded.file().chunks().stream())
                                .flatMap(chunk -> chunk.listBlobNames().stream()))
                .flatMap(names -> names);
    }

    private static String describeLoss(DatasetInput input, String name) {
        List<InputFile> files = input.files().stream()
                .filter(file ->
                        file.endBuildId() == null && file.chunks().stream().anyMatch(chunk -> needsFile(chunk, name)))
                .toList();
        String fileIds = files.stream()
                .limit(MAX_LISTED_FILE_COUNT)
                .map(file -> file.id() + (file.countFiles() == 1 ? "" : "-" + (file.id() + file.countFiles() - 1)))
                .collect(Collectors.joining(", ", "", files.size() > MAX_LISTED_FILE_COUNT ? ", ..." : ""));
        return "every replica of input file " + name + " is lost; "
                + (BlobKind.EDIT.matchesName(name)
                        ? "repeat its deletion or correction with --dry-run, which can restore it, or else "
                        : "")
                + (files.isEmpty()
                        ? ""
                        : "remove the files with ids " + fileIds + ", import them again, repeat their edits, and ")
                + "submit another build";
    }

    private static boolean needsFile(Chunk chunk, String name) {
        return name.equals(chunk.labelBlobName())
                || chunk.deletions().stream().map(ChunkDeletion::editFileName).anyMatch(name::equals)
                || chunk.corrections().stream()
                        .map(ChunkCorrection::editFileName)
                        .anyMatch(name::equals);
    }
}
