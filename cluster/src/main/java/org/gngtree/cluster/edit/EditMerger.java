package org.gngtree.cluster.edit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gngtree.cluster.catalog.Catalog;
import org.gngtree.cluster.catalog.Dataset;
import org.gngtree.cluster.catalog.Edit;
import org.gngtree.cluster.catalog.EditMerges;
import org.gngtree.cluster.catalog.InputReaders;
import org.gngtree.cluster.catalog.SnapshotKey;
import org.gngtree.cluster.membership.Leadership;
import org.gngtree.cluster.membership.NodeContext;
import org.gngtree.cluster.runtime.Tasks;
import org.gngtree.cluster.storage.BlobReplicator;
import org.gngtree.cluster.storage.LostEdits;

/**
 * Keeps the edit files of each dataset few, and removes the values that compactions have folded into the column files. Runs on the leader,
 * on one thread. See journal/edit-merging.md.
 */
public final class EditMerger {
    public static final Duration INTERVAL = Duration.ofSeconds(10);

    /** Exceeds the query timeout, so no search still names a revision within a merge, or needs a removed value. */
    private static final Duration MIN_AGE = Duration.ofSeconds(70);

    /** Fewer files cost nothing measurable. */
    private static final int MIN_FILE_COUNT = 16;

    private static final int MAX_FILE_COUNT = 4096;
    private static final long MAX_MERGED_BYTES = 8 << 20;

    /** A file is rewritten once the later ones have this fraction of its size, so each byte is written a logarithmic number of times. */
    private static final int SIZE_RATIO = 4;

    private static final int FETCH_CONCURRENCY = 8;

    private final NodeContext node;
    private final Leadership leadership;
    private final EditCache edits;
    private final EditRewriter rewriter;

    /** When each file was first seen to be mergeable, or to have stale values. */
    private Map<Candidate, Long> firstNanoTimes = new HashMap<>();

    public EditMerger(NodeContext node, Leadership leadership, EditCache edits, BlobReplicator replicator) {
        this.node = node;
        this.leadership = leadership;
        this.edits = edits;
        rewriter = new EditRewriter(node, replicator);
    }

    public void mergeDatasets() {
        Catalog catalog = leadership.getRecoveredCatalog();
        Map<Candidate, Long> previous = firstNanoTimes;
        firstNanoTimes = new HashMap<>();
        Predicate<Candidate> isDue = candidate -> node.tasks()
                .hasElapsed(
                        firstNanoTimes.computeIfAbsent(
                                candidate,
                                _ -> previous.getOrDefault(
                                        candidate, node.scheduler().getNanoTime())),
                        MIN_AGE);
        for (Dataset dataset : catalog.datasets().values()) {
            List<List<Edit>> groups =
                    dataset.input().edits().edits().isEmpty() ? List.of() : selectGroups(catalog, dataset, isDue);
            if (!groups.isEmpty() && !new InputReaders(catalog, dataset).forbidsReplacement()) {
                groups.forEach(group -> tryRewriteGroup(catalog, dataset, group));
            }
        }
    }

    /** Returns disjoint groups of consecutive edits. A group of one has stale values. */
    private static List<List<Edit>> selectGroups(Catalog catalog, Dataset dataset, Predicate<Candidate> isDue) {
        Set<Long> staleRevisions = EditMerges.listStaleRevisions(dataset);
        Predicate<Edit> isEditDue =
                edit -> isDue.test(new Candidate(edit.fileName(), staleRevisions.contains(edit.revision())));
        Set<Edit> dueEdits =
                dataset
                        .input()
                        .edits()
                        .listEdits(SnapshotKey.NO_EDIT, dataset.input().edits().acknowledgedRevision())
                        .stream()
                        .filter(isEditDue)
                        .collect(Collectors.toCollection(LinkedHashSet::new));
        List<List<Edit>> groups = new ArrayList<>();
        if (dueEdits.size() >= MIN_FILE_COUNT) {
            for (List<Edit> run : EditMerges.listMergeableRuns(catalog, dataset)) {
                // A rewritten file is new, but its edits were due before.
                groups.addAll(splitRun(
                        catalog,
                        run.stream()
                                .takeWhile(edit -> dueEdits.contains(edit)
                                        || (edit.firstRevision() != null && !staleRevisions.contains(edit.revision())))
                                .toList()));
            }
        }
        groups.forEach(group -> group.forEach(dueEdits::remove));
        dueEdits.stream()
                .filter(edit -> staleRevisions.contains(edit.revision()))
                .forEach(edit -> groups.add(List.of(edit)));
        return groups;
    }

    /** Groups the files from the newest on. A group ends before a file that is much larger than it. */
    private static List<List<Edit>> splitRun(Catalog catalog, List<Edit> run) {
        List<List<Edit>> groups = new ArrayList<>();
        for (int end = run.size(), start; end > 1; end = start) {
            long byteCount = 0;
            for (start = end; start > 0 && end - start < MAX_FILE_COUNT; start--) {
                long size = catalog.requireBlob(run.get(start - 1).fileName()).size();
                if (start < end && (byteCount + size > MAX_MERGED_BYTES || size > SIZE_RATIO * byteCount)) {
                    break;
                }
                byteCount += size;
            }
            if (end - start > 1) {
                groups.add(run.subList(start, end));
            }
        }
        return groups;
    }

    /** One unreadable file must not keep the stale values in the others of its group. */
    private void tryRewriteGroup(Catalog catalog, Dataset dataset, List<Edit> group) {
        if (!Tasks.tryAction("Merging the edits of " + dataset.name(), () -> rewriteGroup(catalog, dataset, group))
                && group.size() > 1) {
            Set<Long> staleRevisions = EditMerges.listStaleRevisions(dataset);
            group.stream()
                    .filter(edit -> staleRevisions.contains(edit.revision()))
                    .forEach(edit -> tryRewriteGroup(catalog, dataset, List.of(edit)));
        }
    }

    /** A restored catalog may lack what its files were merged with. */
    private void rewriteGroup(Catalog catalog, Dataset dataset, List<Edit> group) {
        new LostEdits(catalog).checkReadable(catalog, dataset.name());
        List<List<EditSection>> sections =
                node.tasks().mapParallel(group, FETCH_CONCURRENCY, edit -> edits.fetchSections(edit.fileName()));
        SequencedMap<Edit, List<EditSection>> sectionsByEdit = new LinkedHashMap<>();
        group.forEach(edit -> sectionsByEdit.put(edit, sections.get(sectionsByEdit.size())));
        rewriter.replaceEdits(dataset, sectionsByEdit, false);
    }

    private record Candidate(String fileName, boolean isStale) {}
}
