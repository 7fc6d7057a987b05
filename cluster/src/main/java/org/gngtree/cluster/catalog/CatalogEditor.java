package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Accumulates the changes of one command. They take effect only if the command does not throw. */
public final class CatalogEditor {
    private final Catalog base;
    private final boolean countsRevisions;
    private long lastId;
    private @Nullable Integer featureLevel;
    private TreePMap<String, Member> members;
    private MemberChanges memberChanges;
    private TreePMap<String, Dataset> datasets;
    private TreePMap<String, Long> datasetRevisions;
    private TreePMap<Long, Import> imports;
    private TreePMap<Long, Build> builds;
    private TreePMap<String, Blob> blobs;
    private TreePMap<String, Catalog.IdempotentResult> idempotentResults;
    private TreePMap<String, Dataset.Tombstone> tombstones;
    private TreePMap<String, OrphanReport> orphanReports;
    private TreePMap<Long, ShardLayout> shardLayouts;
    private TreePMap<String, Token> tokens;
    private @Nullable Integer minReplicaCount;
    private @Nullable RequireRecovery requiredRecovery;
    private @Nullable BeginEpoch epochStart;
    private @Nullable Long unrecordedChange;
    private @Nullable BackupHolds backupHolds;
    private boolean hasTokenChange;
    private RequestCommands.@Nullable ApplyRequest request;

    /** {@code countsRevisions} is false for a command of catalog format 5 or older. */
    CatalogEditor(Catalog base, long term, boolean countsRevisions) {
        this.base = base;
        this.countsRevisions = countsRevisions;
        // Commands that a forced recovery has lost may have used further ids, whose files still exist.
        lastId = Math.max(base.lastId(), term - term % ReplicatedLog.TERMS_PER_EPOCH);
        members = TreePMap.fromSortedMap(base.members());
        featureLevel = base.featureLevel();
        memberChanges = base.memberChanges();
        datasets = TreePMap.fromSortedMap(base.datasets());
        datasetRevisions = TreePMap.fromSortedMap(base.datasetRevisions());
        imports = TreePMap.fromSortedMap(base.imports());
        builds = TreePMap.fromSortedMap(base.builds());
        blobs = TreePMap.fromSortedMap(base.blobs());
        idempotentResults = TreePMap.fromSortedMap(base.idempotentResults());
        tombstones = TreePMap.fromSortedMap(base.tombstones());
        orphanReports = TreePMap.fromSortedMap(base.orphanReports());
        shardLayouts = TreePMap.fromSortedMap(base.shardLayouts());
        tokens = TreePMap.fromSortedMap(base.tokens());
        minReplicaCount = base.minReplicaCount();
        requiredRecovery = base.requiredRecovery();
        epochStart = base.epochStart();
        unrecordedChange = base.unrecordedChange();
        backupHolds = base.backupHolds();
    }

    /** Returns the catalog as it was before the command. */
    Catalog getBase() {
        return base;
    }

    Catalog toCatalog(long historyHash, long leaderId) {
        return new Catalog(
                base.revision() + 1,
                historyHash,
                listLeaderStarts(leaderId),
                lastId,
                featureLevel,
                members,
                memberChanges,
                datasets,
                datasetRevisions,
                imports,
                builds,
                blobs,
                idempotentResults,
                tombstones,
                minReplicaCount,
                requiredRecovery,
                epochStart,
                unrecordedChange,
                orphanReports,
                shardLayouts,
                tokens,
                backupHolds == null ? null : backupHolds.followChange(base, datasets, blobs));
    }

    /** Makes the command need a {@link RecordCommit} if it has added or retired a version, or changed a dataset or a token. */
    void trackVersionChange() {
        if (VersionChanges.differsFrom(base, datasets, tombstones)
                || !datasetRevisions.equals(base.datasetRevisions())
                || hasTokenChange) {
            unrecordedChange = base.revision() + 1;
        }
    }

    void recordCommit(long revision) {
        if (unrecordedChange != null && unrecordedChange <= revision) {
            unrecordedChange = null;
        }
    }

    void setFeatureLevel(int level) {
        featureLevel = level;
    }

    void setBackupHolds(@Nullable BackupHolds holds) {
        backupHolds = holds;
    }

    void setMinReplicaCount(int count) {
        minReplicaCount = count;
    }

    void setRequiredRecovery(RequireRecovery recovery) {
        requiredRecovery = recovery;
    }

    void setEpochStart(BeginEpoch start) {
        epochStart = start;
        backupHolds = backupHolds == null ? null : backupHolds.closeHolds();
        lastId = Math.max(lastId, start.computeNumberFloor());
    }

    /** Returns a dataset without files. After a forced recovery, its generation exceeds that of any lost one of this name. */
    Dataset createDataset(String name, int dimension) {
        Dataset.Tombstone tombstone = tombstones.getOrDefault(name, Dataset.Tombstone.NONE);
        if (tombstone.lastFileId() < base.computeNumberFloor()) {
            tombstone = new Dataset.Tombstone(
                    tombstone.lastVersionNumber(), base.computeNumberFloor(), tombstone.pendingEdits());
            tombstones = tombstones.plus(name, tombstone);
        }
        return Dataset.createEmpty(name, dimension, tombstone);
    }

    private List<HistoryPosition> listLeaderStarts(long leaderId) {
        List<HistoryPosition> starts = base.leaderStarts();
        if (leaderId == base.findPosition().leaderId()) {
            return starts;
        }
        return Stream.concat(starts.stream(), Stream.of(new HistoryPosition(leaderId, base.revision() + 1)))
                .skip(starts.size() < Catalog.MAX_LEADER_COUNT ? 0 : 1)
                .toList();
    }

    /** Returns a lower bound of the ids of future builds that exceeds the ids of all present ones. */
    long getNextId() {
        return lastId + 1;
    }

    long allocateId() {
        return ++lastId;
    }

    /** Makes {@link #applyOnce} compare all parameters of {@code newRequest}, and apply the leader's refusal. */
    void setRequest(RequestCommands.ApplyRequest newRequest) {
        request = newRequest;
    }

    /** Runs {@code action} unless an earlier command had the same {@code key}, and returns its first result. */
    long applyOnce(String key, String parameters, LongSupplier action) {
        Catalog.IdempotentResult result = idempotentResults.get(key);
        String digest = request == null ? null : request.request().parameterDigest();
        if (result == null) {
            if (request != null && request.leaderRefusal() != null) {
                throw request.leaderRefusal().toError();
            }
            long nextId = getNextId();
            long value = action.getAsLong();
            result = new Catalog.IdempotentResult(parameters, value, getNextId() > nextId, 0, digest, null);
        } else if (!result.parameters().equals(parameters)) {
            throw new ApiException(
                    ErrorCode.CONFLICT, "the idempotency key was already used for " + result.parameters());
        } else if (result.parameterDigest() != null && !result.parameterDigest().equals(digest)) {
            throw new ApiException(
                    ErrorCode.CONFLICT,
                    "the idempotency key was already used for " + parameters + ", with other parameters");
        }
        putIdempotentResult(key, result.withAge(0));
        return result.value();
    }

    void putIdempotentResult(String key, Catalog.IdempotentResult result) {
        idempotentResults = idempotentResults.plus(key, result);
    }

    void removeIdempotentResult(String key) {
        idempotentResults = idempotentResults.minus(key);
    }

    void putMember(Member member) {
        members = members.plus(member.descriptor().name(), member);
    }

    void putOrphanReport(String memberName, OrphanReport report) {
        if (members.containsKey(memberName)) {
            orphanReports = orphanReports.plus(memberName, report);
        }
    }

    void updateMemberChanges(UnaryOperator<MemberChanges> update) {
        memberChanges = update.apply(memberChanges);
    }

    void removeMember(String name) {
        members = members.minus(name);
        orphanReports = orphanReports.minus(name);
        for (Blob blob : base.blobs().values()) {
            if (blob.replicas().contains(name)) {
                putBlob(blob);
            }
        }
    }

    void putToken(Token token) {
        tokens = tokens.plus(token.definition().name(), token);
        hasTokenChange |= !token.isAcknowledged();
    }

    void removeToken(String name) {
        tokens = tokens.minus(name);
    }

    /** Closing the import of an export releases its pin. */
    void putImport(Import changedImport) {
        imports = imports.plus(changedImport.id(), changedImport);
        Dataset dataset = datasets.get(changedImport.dataset());
        if (changedImport.state() != Import.State.OPEN
                && dataset != null
                && dataset.input().edits().exports().containsKey(changedImport.id())) {
            putCompactedDataset(dataset.withInput(
                    dataset.input().withEdits(dataset.input().edits().withExport(changedImport.id(), null))));
        }
    }

    void removeImport(long id) {
        imports = imports.minus(id);
    }

    void putBuild(Build build) {
        builds = builds.plus(build.id(), build);
        if (build.state().isFinal() && build.version() == null) {
            removeShardLayout(build.id());
        }
    }

    void putShardLayout(long buildId, ShardLayout layout) {
        shardLayouts = shardLayouts.plus(buildId, layout);
    }

    void removeShardLayout(long buildId) {
        ShardLayout layout = shardLayouts.get(buildId);
        if (layout != null && layout.inheritance() != null) {
            layout.inheritance().fileNames().values().forEach(this::removeBlob);
        }
        shardLayouts = shardLayouts.minus(buildId);
    }

    void removeBuild(long id) {
        builds = builds.minus(id);
    }

    /** Returns the revision that a build submitted by this command reads, or null in a format without revisions. */
    @Nullable
    Long findDatasetRevision(String name) {
        return countsRevisions ? base.getDatasetRevision(name) : null;
    }

    /** Counts this command as one change of the rows of dataset {@code name}, and returns the new revision. {@link #putDataset} does so for its files. */
    long advanceDatasetRevision(String name) {
        long numberFloor = epochStart == null ? 0 : epochStart.computeNumberFloor();
        long revision = DatasetRevisions.computeNextRevision(base, name, numberFloor);
        datasetRevisions = datasetRevisions.plus(name, revision);
        return revision;
    }

    /** Stores {@code dataset}, and removes the files that only its retired versions needed. */
    void putDataset(Dataset dataset) {
        if (countsRevisions && DatasetRevisions.hasFileChange(base, dataset)) {
            advanceDatasetRevision(dataset.name());
        }
        putCompactedDataset(dataset);
    }

    /** Like {@link #putDataset}, but a file that has lost its last chunk is no change of the rows. */
    void putCompactedDataset(Dataset dataset) {
        datasets = datasets.plus(dataset.name(), dataset);
        Dataset previous = base.datasets().getOrDefault(dataset.name(), dataset);
        for (Version version : previous.versions()) {
            if (dataset.versions().stream().noneMatch(retained -> retained.buildId() == version.buildId())) {
                removeVersionBlobs(version);
            }
        }
        collectRemovedFiles(dataset.name());
    }

    /** Drops the removed files of a dataset that no retained version, unfinished build or export reads. */
    void collectRemovedFiles(String datasetName) {
        Dataset dataset = Objects.requireNonNull(datasets.get(datasetName));
        if (dataset.input().files().stream().allMatch(file -> file.endBuildId() == null)) {
            return;
        }
        List<Long> pinningBuildIds = Stream.concat(
                        Stream.concat(
                                dataset.versions().stream().map(Version::buildId),
                                dataset.input().edits().exports().keySet().stream()),
                        builds.values().stream()
                                .filter(build -> !build.state().isFinal()
                                        && build.specification().dataset().equals(datasetName))
                                .map(Build::id))
                .toList();
        List<InputFile> keptFiles = new ArrayList<>();
        for (InputFile file : dataset.input().files()) {
            if (file.endBuildId() == null || pinningBuildIds.stream().anyMatch(file::isInputOf)) {
                keptFiles.add(file);
            } else {
                removeFileBlobs(file);
            }
        }
        datasets = datasets.plus(datasetName, dataset.withInput(dataset.input().withFiles(List.copyOf(keptFiles))));
    }

    /** Returns dataset {@code name} with the changes of this command. */
    Dataset requireChangedDataset(String name) {
        return Objects.requireNonNullElseGet(datasets.get(name), () -> base.requireDataset(name));
    }

    /** Changes the {@link Dataset.Tombstone#pendingEdits} of {@code name}, and returns whether there were any. */
    boolean updateTombstoneEdits(String name, UnaryOperator<DatasetEdits> update) {
        Dataset.Tombstone tombstone = tombstones.getOrDefault(name, Dataset.Tombstone.NONE);
        if (tombstone.pendingEdits() == null) {
            return false;
        }
        tombstones = tombstones.plus(name, tombstone.withEdits(update.apply(tombstone.pendingEdits())));
        return true;
    }

    void removeDataset(Dataset dataset) {
        datasets = datasets.minus(dataset.name());
        Dataset.Tombstone tombstone = new Dataset.Tombstone(
                dataset.lastVersionNumber(),
                dataset.input().lastFileId(),
                tombstones.getOrDefault(dataset.name(), Dataset.Tombstone.NONE).pendingEdits());
        tombstones = tombstones.plus(
                dataset.name(),
                base.resolveFeatureLevel() >= FeatureLevels.LEVEL_2
                        ? tombstone.appendEdits(dataset.input().edits(), getNextId())
                        : tombstone);
        dataset.input().files().forEach(this::removeFileBlobs);
        dataset.input().supersededFiles().forEach(superseded -> removeFileBlobs(superseded.file()));
        dataset.versions().forEach(this::removeVersionBlobs);
        dataset.input().edits().edits().forEach(edit -> removeBlob(edit.fileName()));
        base.imports().values().stream()
                .filter(source -> source.dataset().equals(dataset.name())
                        && !source.listEditedContents().isEmpty())
                .forEach(source -> putImport(source.closeAsAborted(source.abortReason())));
    }

    /** Stores {@code blob} without the replicas on nodes that are not members. A new one may raise {@link Catalog#minReplicaCount}. */
    void putBlob(Blob blob) {
        Blob previous = blobs.get(blob.name());
        List<String> replicas =
                blob.replicas().stream().filter(members::containsKey).toList();
        if (previous == null && minReplicaCount != null) {
            long acceptedCount = replicas.stream()
                    .filter(name -> base.requireMember(name).acceptsData())
                    .count();
            minReplicaCount = Math.clamp(acceptedCount, minReplicaCount, Catalog.MAX_REPLICA_COUNT);
        }
        blobs = blobs.plus(blob.name(), blob.withReplicas(replicas).withRevisions(previous, base.revision() + 1));
    }

    void removeBlob(String name) {
        blobs = blobs.minus(name);
        removePartialChunk(name);
    }

    void removePartialChunk(String chunkName) {
        PartialChunks.findBlob(base, chunkName).ifPresent(partial -> blobs = blobs.minus(partial.name()));
    }

    void removeFileBlobs(InputFile file) {
        file.chunks().forEach(chunk -> chunk.listBlobNames().forEach(this::removeBlob));
    }

    private void removeVersionBlobs(Version version) {
        BuildKey key = base.getBuildKey(version.buildId());
        removeBlob(key.getManifestName());
        removeShardLayout(version.buildId());
        for (int shardIndex = 0; shardIndex < version.shardCount(); shardIndex++) {
            removeBlob(key.getIndexName(shardIndex));
            removeBlob(key.getShardName(shardIndex));
        }
    }
}
