package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gngtree.api.BuildState;

/** The retained versions and the unfinished builds of a dataset. Each needs the rows that were live at its submission. Immutable. */
public final class InputReaders {
    private final Dataset dataset;
    private final List<Build> builds;

    public InputReaders(Catalog catalog, Dataset dataset) {
        this.dataset = dataset;
        builds = Stream.concat(
                        dataset.versions().stream().map(version -> catalog.requireBuild(version.buildId())),
                        catalog.builds().values().stream()
                                .filter(build -> !build.state().isFinal()
                                        && build.specification().dataset().equals(dataset.name())))
                .toList();
    }

    /** Returns whether a running build or an open export relies on the names of the chunks and on the records of the files. */
    public boolean forbidsReplacement() {
        return !listRunningBuilds().isEmpty()
                || !dataset.input().edits().exports().isEmpty();
    }

    /** Returns the builds that have cached the names of their chunks, so that none may be replaced. */
    public List<Build> listRunningBuilds() {
        return builds.stream()
                .filter(build -> build.state() == BuildState.RUNNING)
                .toList();
    }

    /** Returns whether files may be merged now. */
    public boolean allowsMerging() {
        return !forbidsReplacement() && dataset.input().supersededFiles().isEmpty();
    }

    /** Returns whether the rows of {@code second} can follow those of {@code first} in one chunk. */
    public boolean canMerge(InputFile first, InputFile second) {
        Chunk model = first.chunks().getFirst();
        return first.endBuildId() == null
                && second.endBuildId() == null
                && builds.stream().allMatch(build -> first.isInputOf(build.id()) == second.isInputOf(build.id()))
                && Stream.concat(first.chunks().stream(), second.chunks().stream())
                        .allMatch(chunk -> !chunk.hasEdits()
                                && chunk.hasLabels() == model.hasLabels()
                                && (chunk.labelBlobName() == null) == (model.labelBlobName() == null))
                && dataset.input().areAdjacent(first, second);
    }

    /** Returns the revision up to which nothing reads the deleted rows of {@code file}. */
    public long findErasableRevision(InputFile file) {
        return streamReaders(file)
                .mapToLong(build -> build.specification().resolveRevision())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the builds, committed or not, that read a deleted row or an old value. */
    public List<Build> listBlockingBuilds() {
        SortedMap<Long, Build> blocking = new TreeMap<>();
        for (InputFile file : dataset.input().files()) {
            file.chunks().stream()
                    .flatMapToLong(Chunk::streamEditRevisions)
                    .max()
                    .ifPresent(revision -> streamReaders(file)
                            .filter(build -> build.specification().resolveRevision() < revision)
                            .forEach(build -> blocking.put(build.id(), build)));
        }
        return List.copyOf(blocking.values());
    }

    /** Returns the chunks that have deleted rows or old values which nothing reads, in id order. */
    public List<ErasableChunk> listErasableChunks() {
        List<ErasableChunk> chunks = new ArrayList<>();
        for (InputFile file : dataset.input().files()) {
            if (file.chunks().stream().anyMatch(Chunk::hasEdits)) {
                long revision = findErasableRevision(file);
                file.chunks().stream()
                        .map(chunk -> new ErasableChunk(chunk, revision))
                        .filter(erasable -> erasable.countEditedRows() > 0)
                        .forEach(chunks::add);
            }
        }
        return chunks;
    }

    /** Returns the revisions at which the readers see the dataset. */
    NavigableSet<Long> listRevisions() {
        return builds.stream()
                .map(build -> build.specification().resolveRevision())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the builds of which {@code input} lacks a row. */
    List<Build> listIncompleteBuilds(DatasetInput input) {
        return builds.stream()
                .filter(build -> input.listChunks(build.id()).stream()
                                .mapToLong(chunk -> chunk.selectRevision(
                                                build.specification().resolveRevision())
                                        .countLiveRows())
                                .sum()
                        != build.specification().rowCount())
                .toList();
    }

    /**
     * Returns the readers of the chunks in {@code foldedRevisions} that can lack a correction up to that revision. A reader has those up to its own
     * revision if {@code isListed} accepts the folded one, or if it is a version from before the recovery, whose number is at most {@code numberFloor}.
     */
    Stream<Build> streamOldValueReaders(Map<Chunk, Long> foldedRevisions, long numberFloor, LongPredicate isListed) {
        return dataset.input().files().stream()
                .flatMap(file -> file.chunks().stream()
                        .filter(foldedRevisions::containsKey)
                        .map(chunk -> Objects.requireNonNull(foldedRevisions.get(chunk)))
                        .flatMap(folded -> streamReaders(file)
                                .filter(build -> build.specification().resolveRevision() < folded
                                        || (!isListed.test(folded)
                                                && (build.version() == null
                                                        || build.version().number() > numberFloor)))));
    }

    private Stream<Build> streamReaders(InputFile file) {
        return builds.stream().filter(build -> file.isInputOf(build.id()));
    }

    /** A chunk whose edits up to {@code revision} can be applied to its files. */
    public record ErasableChunk(Chunk chunk, long revision) {
        public long countEditedRows() {
            return chunk.rowCount()
                    - countKeptRows()
                    + chunk.selectRevision(revision).corrections().stream()
                            .mapToLong(ChunkCorrection::rowCount)
                            .sum();
        }

        public int countKeptRows() {
            return chunk.selectRevision(revision).countLiveRows();
        }
    }
}
