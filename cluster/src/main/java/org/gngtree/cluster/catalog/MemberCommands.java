package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.config.Revocations;
import org.jspecify.annotations.Nullable;

/** The commands that change nodes and replica placement. */
public final class MemberCommands {
    private MemberCommands() {}

    /**
     * Adds nodes or updates their descriptions. It skips a node that is removed or does not support the feature level.
     *
     * @param recordsJoins whether the command updates {@link MemberChanges#joinRevisions}; null up to catalog format 5
     */
    public record RegisterNodes(
            List<Registration> registrations, @Nullable Boolean recordsJoins) implements Command {
        public RegisterNodes(List<Registration> registrations) {
            this(registrations, true);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            int level = selectFeatureLevel(editor.getBase());
            editor.setFeatureLevel(level);
            for (Registration registration : registrations) {
                if (!registration.resolveFeatureLevels().containsLevel(level)
                        || editor.getBase().memberChanges().isRevoked(registration.descriptor())) {
                    continue;
                }
                Member previous =
                        editor.getBase().members().get(registration.descriptor().name());
                if (Boolean.TRUE.equals(recordsJoins)) {
                    recordJoin(editor, registration.descriptor(), previous);
                }
                long generation = registration.descriptor().resolveGeneration();
                if (previous == null && generation > 0 && level >= FeatureLevels.LEVEL_2) {
                    // An added node has a generation too, but replaces no process.
                    editor.updateMemberChanges(changes -> changes.withExpiredDepartures(
                            changes.resolveExpiredDepartures().addGeneration(generation)));
                }
                SortedMap<String, String> directories =
                        new TreeMap<>(previous == null ? Map.of() : previous.resolveDirectories());
                directories.putAll(registration.resolveDirectories());
                editor.putMember(new Member(
                                registration.descriptor(),
                                registration.taskSlotCount(),
                                registration.maxSubtreeBytes(),
                                previous != null && previous.draining(),
                                registration.featureLevels(),
                                null)
                        .withDirectories(directories));
                if (previous == null && editor.getBase().findEpoch().clusterId() != null) {
                    editor.putOrphanReport(registration.descriptor().name(), OrphanReport.JOINED);
                }
            }
            return 0;
        }

        /** A new cluster starts at the highest level that its first nodes support. */
        private int selectFeatureLevel(Catalog base) {
            return base.featureLevel() == null && base.members().isEmpty()
                    ? registrations.stream()
                            .mapToInt(registration ->
                                    registration.resolveFeatureLevels().max())
                            .min()
                            .orElse(FeatureLevels.INITIAL_LEVEL)
                    : base.resolveFeatureLevel();
        }

        /** A node that misses an addition before the first dataset has nothing from which to answer. */
        private static void recordJoin(CatalogEditor editor, NodeDescriptor node, @Nullable Member previous) {
            Catalog base = editor.getBase();
            boolean isNew = previous == null || previous.descriptor().resolveGeneration() != node.resolveGeneration();
            boolean hasHadDataset =
                    !base.datasets().isEmpty() || !base.tombstones().isEmpty();
            if (node.role() == NodeRole.WORKER && isNew && hasHadDataset) {
                editor.updateMemberChanges(changes -> changes.withJoin(node.name(), base.revision() + 1));
            }
        }
    }

    /** Records that, for each worker added up to {@code revision}, a majority of the earlier workers has applied the addition. */
    public record ConfirmJoins(long revision) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            editor.updateMemberChanges(changes -> changes.withJoinsAfter(revision));
            return 0;
        }
    }

    /** Records that the processes that had been removed or replaced at {@code departures} have lost their read leases. */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record ExpireLeases(Departures departures) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            editor.updateMemberChanges(changes -> changes.withExpiredDepartures(departures));
            return 0;
        }
    }

    /** Sets {@link Catalog#minReplicaCount} unless it has a value. */
    public record InitializeReplicaCount(int count) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            editor.setMinReplicaCount(
                    Objects.requireNonNullElse(editor.getBase().minReplicaCount(), count));
            return 0;
        }
    }

    /**
     * Starts or stops draining a worker. At least {@code minWorkerCount} workers, and {@link Catalog#minReplicaCount}, must remain to
     * accept data. The key stops a delayed duplicate from undoing a later change.
     *
     * @param downWorkers those that do not count as remaining; null up to catalog format 4
     */
    public record SetDraining(
            String key,
            String worker,
            boolean draining,
            int minWorkerCount,
            @Nullable List<String> downWorkers) implements Command {
        public SetDraining(String key, String worker, boolean draining, int minWorkerCount) {
            this(key, worker, draining, minWorkerCount, null);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce(
                    "draining/" + key, (draining ? "draining " : "undraining ") + worker, () -> changeMember(editor));
        }

        private long changeMember(CatalogEditor editor) {
            Member member = editor.getBase().requireMember(worker);
            if (member.descriptor().role() != NodeRole.WORKER) {
                throw new ApiException(ErrorCode.INVALID_REQUEST, "node '" + worker + "' is not a worker");
            }
            if (draining) {
                checkRemainingWorkers(editor.getBase());
            }
            editor.putMember(member.withDraining(draining));
            return 0;
        }

        private void checkRemainingWorkers(Catalog catalog) {
            List<String> excluded = Objects.requireNonNullElse(downWorkers, List.of());
            long remainingCount = catalog.listAcceptingWorkers().stream()
                    .filter(other -> !other.equals(worker) && !excluded.contains(other))
                    .count();
            int requiredCount = Math.max(minWorkerCount, Objects.requireNonNullElse(catalog.minReplicaCount(), 0));
            if (remainingCount < requiredCount) {
                throw new ApiException(
                        ErrorCode.CONFLICT,
                        "draining '" + worker + "' would leave " + remainingCount + " workers for " + requiredCount
                                + " replicas; "
                                + (excluded.isEmpty() ? "" : "start " + String.join(", ", excluded) + " or ")
                                + "add a worker first");
            }
        }
    }

    /** Removes one of {@link Member#directories}. A worker that still uses it, or does so again, registers it again. */
    @SinceLevel(FeatureLevels.LEVEL_2)
    public record RemoveDirectory(String key, String worker, String directoryId) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("directory-removal/" + key, "removing directory " + directoryId, () -> {
                Member member = editor.getBase().requireMember(worker);
                SortedMap<String, String> directories = new TreeMap<>(member.resolveDirectories());
                if (directories.remove(directoryId) == null) {
                    throw new ApiException(
                            ErrorCode.NOT_FOUND,
                            "node '" + worker + "' has no data directory with the id '" + directoryId + "'; it has "
                                    + directories);
                }
                editor.putMember(member.withDirectories(directories));
                return 0;
            });
        }
    }

    /** Lifts the revocation of a removed node. The key stops a delayed duplicate from undoing a later removal. */
    public record AddNode(String key, String node) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce("node-addition/" + key, "adding " + node, () -> {
                Revocations.Removal removal = editor.getBase()
                        .memberChanges()
                        .revocations()
                        .removals()
                        .get(node);
                if (removal != null) {
                    recordRemoval(editor, node, new Revocations.Removal(removal.role(), removal.generation(), true));
                }
                return 0;
            });
        }
    }

    private static void recordRemoval(CatalogEditor editor, String name, Revocations.Removal removal) {
        long revision = editor.getBase().revision() + 1;
        editor.updateMemberChanges(
                changes -> changes.withRevocations(changes.revocations().withRemoval(revision, name, removal)));
    }

    /**
     * Forgets a node and its replicas. The key stops a delayed duplicate from removing a later node of that name.
     *
     * @param revokesKey whether the node is refused until an {@link AddNode}; null up to catalog format 5
     */
    public record RemoveNode(
            String key, String node, @Nullable Boolean revokesKey) implements Command {
        private static final String KEY_PREFIX = "node-removal/";

        public RemoveNode(String key, String node) {
            this(key, node, true);
        }

        /** Returns whether {@code catalog} has applied a removal with this key, so that this one changes no member. */
        public boolean isKeyUsedIn(Catalog catalog) {
            return catalog.idempotentResults().containsKey(KEY_PREFIX + key);
        }

        @Override
        public long applyTo(CatalogEditor editor) {
            return editor.applyOnce(KEY_PREFIX + key, "removing " + node, () -> {
                Member member = editor.getBase().members().get(node);
                if (Boolean.TRUE.equals(revokesKey) && member != null) {
                    recordRemoval(
                            editor,
                            node,
                            new Revocations.Removal(
                                    member.descriptor().role(),
                                    member.descriptor().resolveGeneration(),
                                    false));
                    Catalog base = editor.getBase();
                    if (base.resolveFeatureLevel() >= FeatureLevels.LEVEL_2) {
                        RemovalPosition position =
                                new RemovalPosition(base.findEpoch().number(), base.revision() + 1);
                        editor.updateMemberChanges(changes -> changes.withRemovalPosition(node, position));
                    }
                }
                editor.removeMember(node);
                return 0;
            });
        }
    }

    /** Replaces replica lists. A change is skipped if the list is no longer the one from which it was planned. */
    public record ChangeReplicas(List<Change> changes) implements Command {
        @Override
        public long applyTo(CatalogEditor editor) {
            for (Change change : changes) {
                Blob blob = editor.getBase().blobs().get(change.blobName());
                if (blob != null && blob.replicas().equals(change.expectedReplicas())) {
                    editor.putBlob(blob.withReplicas(change.replicas()));
                }
            }
            return 0;
        }

        /** The new replica list of one blob. */
        public record Change(String blobName, List<String> expectedReplicas, List<String> replicas) {}
    }
}
