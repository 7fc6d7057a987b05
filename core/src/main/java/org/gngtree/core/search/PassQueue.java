package org.gngtree.core.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.gngtree.core.shard.IndexSubtree;
import org.jspecify.annotations.Nullable;

/**
 * Runs the passes of any number of {@link SharedScan}s in arrival order. A pass joins one over the same subtree that has not started, so
 * concurrent scans form a circular scan, which reads each subtree's codes from memory once for all of them. Not thread-safe.
 */
public final class PassQueue {
    /** With more tasks in a pass, the cache misses on their state cost more than reading the codes again. */
    static final int MAX_VISIT_COUNT = 512;

    private final Queue<Entry> entries = new ArrayDeque<>();
    /** The last entry of each subtree, until it starts. */
    private final Map<IndexSubtree, Entry> joinableEntries = new HashMap<>();

    /**
     * Adds a non-empty result of {@link SharedScan#planNextPasses}. {@code completion} completes once all those passes have ended, and
     * fails if one of them has failed.
     */
    public void addPasses(List<SubtreePass> passes, CompletableFuture<Boolean> completion) {
        Submission submission = new Submission(passes.size(), completion);
        passes.forEach(pass -> addPass(pass, submission));
    }

    /** Without a {@code submission}, {@link #scanNextSpan} throws the error of {@code pass}. */
    void addPass(SubtreePass pass, @Nullable Submission submission) {
        Entry entry = joinableEntries.get(pass.getSubtree());
        if (entry == null || entry.pass.getVisitCount() + pass.getVisitCount() > MAX_VISIT_COUNT) {
            entry = new Entry(pass, new ArrayList<>());
            entries.add(entry);
            joinableEntries.put(pass.getSubtree(), entry);
        } else {
            entry.pass.addVisits(pass);
        }
        if (submission != null) {
            entry.submissions.add(submission);
        }
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Scans at most one segment. The queue must not be empty. */
    public void scanNextSpan() {
        Entry entry = entries.element();
        joinableEntries.remove(entry.pass.getSubtree(), entry);
        try {
            if (entry.pass.scanNextSpan()) {
                return;
            }
        } catch (RuntimeException | Error error) {
            if (entry.submissions.isEmpty()) {
                throw error;
            }
            entry.submissions.forEach(submission -> submission.error = error);
        }
        entries.remove();
        entry.submissions.forEach(Submission::endPass);
    }

    private record Entry(SubtreePass pass, List<Submission> submissions) {}

    /** One call of {@link #addPasses}. An error is reported only after its last pass, because the caller then closes its shards. */
    static final class Submission {
        private final CompletableFuture<Boolean> completion;
        private int remainingPassCount;
        private @Nullable Throwable error;

        private Submission(int passCount, CompletableFuture<Boolean> completion) {
            this.completion = completion;
            remainingPassCount = passCount;
        }

        private void endPass() {
            if (--remainingPassCount > 0) {
                return;
            }
            if (error == null) {
                completion.complete(true);
            } else {
                completion.completeExceptionally(error);
            }
        }
    }
}
