package org.gngtree.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.core.io.Checksums;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file and the workers that should hold it, each since a catalog revision of its own. A report of a worker confirms its
 * replica only from that revision on. See journal/replica-states.md.
 *
 * @param name starts with the id of the import or build that owns the file, and determines its content
 * @param checksum the CRC32C of the whole file
 * @param baseRevision the revision of the replicas with which the file was listed; 0 before that. Up to catalog format 5, all replicas
 *     had the revision of the newest one, which is this field's value after the upgrade
 * @param laterRevisions the revisions of the replicas that were added since, by worker
 */
public record Blob(
        String name,
        long size,
        int checksum,
        List<String> replicas,
        @JsonAlias("placementRevision") long baseRevision,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, Long> laterRevisions) {
    public Blob {
        laterRevisions =
                laterRevisions == null || laterRevisions.isEmpty() ? Collections.emptySortedMap() : laterRevisions;
    }

    /** Describes a file that the catalog does not list yet. */
    public Blob(String name, long size, int checksum, List<String> replicas) {
        this(name, size, checksum, replicas, 0, Collections.emptySortedMap());
    }

    /** Returns the revision that made {@code worker} one of the replicas. */
    public long getReplicaRevision(String worker) {
        return laterRevisions.getOrDefault(worker, baseRevision);
    }

    /** Returns the last revision that added a replica, even if that one was dropped since. */
    public long findLastReplicaRevision() {
        return laterRevisions.isEmpty() ? baseRevision : Collections.max(laterRevisions.values());
    }

    public boolean matchesContents(byte[] bytes) {
        return bytes.length == size && Checksums.computeCrc(bytes, 0, bytes.length) == checksum;
    }

    public Blob withReplicas(List<String> newReplicas) {
        return new Blob(name, size, checksum, List.copyOf(newReplicas), baseRevision, laterRevisions);
    }

    /** Returns this file as the catalog lists it at {@code revision}, in place of {@code previous}. */
    Blob withRevisions(@Nullable Blob previous, long revision) {
        if (previous == null) {
            return new Blob(name, size, checksum, replicas, revision, Collections.emptySortedMap());
        }
        SortedMap<String, Long> revisions = new TreeMap<>(previous.laterRevisions);
        replicas.stream()
                .filter(worker -> !previous.replicas.contains(worker))
                .forEach(worker -> revisions.put(worker, revision));
        long lastRevision = revisions.values().stream().max(Long::compare).orElse(0L);
        revisions.entrySet().removeIf(entry -> entry.getValue() < lastRevision && !replicas.contains(entry.getKey()));
        return new Blob(name, size, checksum, replicas, previous.baseRevision, revisions);
    }
}
