package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.gngtree.api.ApiException;
import org.gngtree.api.BuildState;
import org.gngtree.api.DatasetSchema;
import org.gngtree.api.DatasetStatus;
import org.gngtree.api.ErrorCode;
import org.gngtree.api.NodeRole;
import org.gngtree.cluster.config.FeatureLevels;
import org.gngtree.cluster.runtime.ReplicatedLog;
import org.gngtree.core.kernel.Hashes;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The replicated state of the cluster: an immutable value that each committed {@link Command} turns into the next.
 *
 * @param revision the number of commands applied
 * @param historyHash a hash of all applied commands, which exposes a replica from before a forced recovery
 * @param leaderStarts the first position of each of the last {@link #MAX_LEADER_COUNT} leaders
 * @param lastId the highest id given to an import or a build; ids are never reused
 * @param featureLevel the active level, which every member supports; null before the first registration, and up to format 5
 * @param datasetRevisions by name, including deleted datasets; see {@link #getDatasetRevision}
 * @param blobs the files of open imports, datasets and retained versions, by name
 * @param idempotentResults the result of each request that had an idempotency key or was refused
 * @param tombstones the deleted datasets, by name
 * @param minReplicaCount the replica count below which no drain or removal takes the cluster: the one that it began with, or the
 *     highest with which a file was added since. Null until {@link MemberCommands.InitializeReplicaCount}
 * @param requiredRecovery the record of a loss of committed commands, or null if none was ever detected
 * @param epochStart the record of the latest forced recovery, or null if there was none since format 5
 * @param unrecordedChange the revision of the last change of the versions, the dataset revisions or the tokens, until a {@link RecordCommit} covers it
 * @param orphanReports the last report of each member that has sent one
 * @param shardLayouts by the id of a running build or a retained version's build
 * @param tokens the named tokens, by name
 * @param backupHolds null unless a recent backup holds files
 */
public record Catalog(
        long revision,
        long historyHash,
        List<HistoryPosition> leaderStarts,
        long lastId,
        @Nullable Integer featureLevel,
        SortedMap<String, Member> members,
        MemberChanges memberChanges,
        SortedMap<String, Dataset> datasets,
        SortedMap<String, Long> datasetRevisions,
        SortedMap<Long, Import> imports,
        SortedMap<Long, Build> builds,
        SortedMap<String, Blob> blobs,
        SortedMap<String, IdempotentResult> idempotentResults,
        SortedMap<String, Dataset.Tombstone> tombstones,
        @Nullable Integer minReplicaCount,
        @Nullable RequireRecovery requiredRecovery,
        @Nullable BeginEpoch epochStart,
        @Nullable Long unrecordedChange,
        SortedMap<String, OrphanReport> orphanReports,
        SortedMap<Long, ShardLayout> shardLayouts,
        SortedMap<String, Token> tokens,
        @SinceLevel(FeatureLevels.LEVEL_2) @Nullable BackupHolds backupHolds) {

    public static final int MAX_REPLICA_COUNT = 3;

    static final int MAX_LEADER_COUNT = 1024;

    public static final Catalog EMPTY = new Catalog(
            0,
            0,
            List.of(),
            0,
            null,
            TreePMap.empty(),
            MemberChanges.NONE,
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            null,
            null,
            null,
            null,
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            null);

    /** Converts decoded maps once, so that an unchanged map keeps its identity across revisions. */
    public Catalog {
        // Absent in a snapshot of format 2.
        leaderStarts = Objects.requireNonNullElse(leaderStarts, List.of());
        members = TreePMap.fromSortedMap(members);
        // Absent up to format 5.
        memberChanges = Objects.requireNonNullElse(memberChanges, MemberChanges.NONE);
        datasets = TreePMap.fromSortedMap(datasets);
        // Absent before format 6.
        datasetRevisions = TreePMap.fromSortedMap(Objects.requireNonNullElse(datasetRevisions, TreePMap.empty()));
        imports = TreePMap.fromSortedMap(imports);
        builds = TreePMap.fromSortedMap(builds);
        blobs = TreePMap.fromSortedMap(blobs);
        idempotentResults = TreePMap.fromSortedMap(idempotentResults);
        tombstones = TreePMap.fromSortedMap(tombstones);
        // Absent before format 6.
        orphanReports = TreePMap.fromSortedMap(Objects.requireNonNullElse(orphanReports, TreePMap.empty()));
        shardLayouts = TreePMap.fromSortedMap(Objects.requireNonNullElse(shardLayouts, TreePMap.empty()));
        tokens = TreePMap.fromSortedMap(Objects.requireNonNullElse(tokens, TreePMap.empty()));
    }

    public Epoch findEpoch() {
        return new Epoch(epochStart == null ? null : epochStart.clusterId(), lastId / ReplicatedLog.TERMS_PER_EPOCH);
    }

    /** Returns a value that each restore and each forced recovery changes, and that is empty before the first. */
    public String findHistoryId() {
        Epoch epoch = findEpoch();
        return Objects.toString(epoch.clusterId(), epoch.number() == 0 ? "" : "epoch-" + epoch.number());
    }

    /** Returns the position of the last applied command. */
    public HistoryPosition findPosition() {
        return new HistoryPosition(
                leaderStarts.isEmpty() ? 0 : leaderStarts.getLast().leaderId(), revision);
    }

    /** Returns whether the history of this catalog passes through {@code position}, or is too old there to tell. */
    public boolean includesPosition(HistoryPosition position) {
        long lastRevision = revision;
        for (HistoryPosition start : leaderStarts.reversed()) {
            if (start.leaderId() == position.leaderId()) {
                return position.revision() <= lastRevision;
            }
            lastRevision = start.revision() - 1;
        }
        return position.revision() <= lastRevision
                && (position.leaderId() == 0 || leaderStarts.size() == MAX_LEADER_COUNT);
    }

    /** Returns the recorded loss of commands that forbids a leader of {@code leaderEpoch} to serve requests. */
    public Optional<RequireRecovery> findRequiredRecovery(long leaderEpoch) {
        return Optional.ofNullable(requiredRecovery).filter(recovery -> leaderEpoch <= recovery.epoch());
    }

    /** Returns whether a recovery of release 0.4.0 or earlier has given up {@code earlierEpoch}, as far as the catalog records that. */
    public boolean supersedesEpoch(long earlierEpoch) {
        return earlierEpoch == 0
                || epochStart == null
                || epochStart.supersededEpochs().contains(earlierEpoch);
    }

    /** Returns the number above which new version numbers and file ids lie. */
    public long computeNumberFloor() {
        return epochStart == null ? 0 : epochStart.computeNumberFloor();
    }

    /**
     * Returns {@link #minReplicaCount}, or the value that the leader is about to give it. A catalog of an earlier release that has files
     * keeps the count of that release, also while a removed worker awaits its replacement: {@code configuredWorkerCount} includes it.
     */
    public int findMinReplicaCount(int configuredWorkerCount) {
        if (minReplicaCount != null) {
            return minReplicaCount;
        }
        int acceptingCount = blobs.isEmpty() ? 0 : listAcceptingWorkers().size();
        return Math.clamp(Math.max(configuredWorkerCount, acceptingCount), 1, MAX_REPLICA_COUNT);
    }

    public int resolveFeatureLevel() {
        return Objects.requireNonNullElse(featureLevel, FeatureLevels.INITIAL_LEVEL);
    }

    /** Returns all workers, in name order. */
    public List<String> listWorkers() {
        return members.values().stream()
                .filter(member -> member.descriptor().role() == NodeRole.WORKER)
                .map(member -> member.descriptor().name())
                .toList();
    }

    /** Returns those of {@code workers} that a restored or recovered catalog has neither as members nor as removed since. */
    public List<KnownWorker> listUnknownWorkers(List<KnownWorker> workers) {
        return workers.stream()
                .filter(worker -> findEpoch().clusterId() != null
                        && !members.containsKey(worker.descriptor().name())
                        && !memberChanges.isRemovedAfter(
                                worker.descriptor().name(),
                                worker.descriptor().resolveGeneration(),
                                worker.precedingRemoval()))
                .toList();
    }

    /** Returns the workers that are not draining, in name order. */
    public List<String> listAcceptingWorkers() {
        return members.values().stream()
                .filter(Member::acceptsData)
                .map(member -> member.descriptor().name())
                .toList();
    }

    public Dataset requireDataset(String name) {
        return requireFound(datasets.get(name), "dataset '" + name + "'");
    }

    public Import requireImport(long id) {
        return requireFound(imports.get(id), "import " + id);
    }

    /** Returns import {@code id}, or throws if it is committed or aborted. */
    public Import requireOpenImport(long id) {
        Import found = requireImport(id);
        found.checkOpen();
        return found;
    }

    public Build requireBuild(long id) {
        return requireFound(builds.get(id), "build " + id);
    }

    public Member requireMember(String name) {
        return requireFound(members.get(name), "node '" + name + "'");
    }

    public Token requireToken(String name) {
        return requireFound(tokens.get(name), "token '" + name + "'");
    }

    public Blob requireBlob(String name) {
        return requireFound(blobs.get(name), "file " + name);
    }

    /** Returns the chunks that build {@code buildId} reads, in id order and with the deletions before its submission, or throws if some have been collected. */
    public List<Chunk> getInput(long buildId) {
        return SnapshotChunks.selectForBuild(this, buildId).listChunks();
    }

    public BuildKey getBuildKey(long buildId) {
        return new BuildKey(
                buildId, Objects.requireNonNullElse(requireBuild(buildId).contentHash(), 0L));
    }

    /**
     * Returns a nonzero hash of all that determines the task outputs of a build: its revision, its rows, their ids and its parameters. A lost
     * history may have run a build from before the recovery with another {@link ShardLayout}, so that build's hash identifies this history.
     */
    public long computeContentHash(long buildId, long subtreeRowLimit) {
        if (predatesRecovery(buildId)) {
            return findHistoryId().chars().asLongStream().reduce(subtreeRowLimit, Hashes::combine) | 1;
        }
        Build.Specification specification = requireBuild(buildId).specification();
        LongStream parameters = LongStream.of(
                requireDataset(specification.dataset()).dimension(),
                specification.seed(),
                specification.leafSize(),
                specification.partitionCount(),
                subtreeRowLimit);
        LongStream input = getInput(buildId).stream()
                .flatMapToLong(
                        chunk -> LongStream.of(chunk.firstId(), chunk.countLiveRows(), chunk.computeLiveContentHash()));
        LongStream datasetRevision = Stream.ofNullable(specification.revision()).mapToLong(Long::longValue);
        return LongStream.concat(LongStream.concat(parameters, datasetRevision), input)
                        .reduce(0, Hashes::combine)
                | 1;
    }

    /** Returns whether a lost history may have stored other shards under the file names of {@code build}, or deleted its codebook files. */
    public boolean sharesKeyWithLostHistory(Build build) {
        return predatesRecovery(build.id())
                && build.canRestart()
                && !Objects.equals(build.contentHash(), computeContentHash(build.id(), build.subtreeRowLimit()));
    }

    private boolean predatesRecovery(long buildId) {
        return buildId <= findEpoch().computeIdFloor();
    }

    /** Returns the oldest unfinished build of each dataset: the progressing one, other running ones, then queued ones. */
    public List<Build> listEligibleBuilds() {
        Set<String> datasetNames = new HashSet<>();
        List<Build> eligible = new ArrayList<>();
        for (Build build : builds.values()) {
            if (!build.state().isFinal()
                    && datasetNames.add(build.specification().dataset())) {
                eligible.add(build);
            }
        }
        eligible.sort(Comparator.comparing((Build build) -> !build.isProgressing())
                .thenComparing(build -> build.state() != BuildState.RUNNING));
        return eligible;
    }

    /** Returns the build that runs, or else one that waits. */
    public Optional<Build> findActiveBuild() {
        return listEligibleBuilds().stream().findFirst();
    }

    /** Returns the one build that is running and not waiting. */
    public Optional<Build> findProgressingBuild() {
        return findActiveBuild().filter(Build::isProgressing);
    }

    /** Returns whether the import or build {@code ownerId} may still add files. An id from the future may. */
    public boolean isOwnerActive(long ownerId) {
        Import ownerImport = imports.get(ownerId);
        Build ownerBuild = builds.get(ownerId);
        return ownerId > lastId
                || (ownerImport != null && ownerImport.state() == Import.State.OPEN)
                || (ownerBuild != null && !ownerBuild.state().isFinal());
    }

    /** Returns the public view of dataset {@code name}. */
    public DatasetStatus describeDataset(String name) {
        Dataset dataset = requireDataset(name);
        List<DatasetStatus.Version> versions = dataset.versions().stream()
                .map(version -> new DatasetStatus.Version(
                        version.number(),
                        version.buildId(),
                        requireBuild(version.buildId()).specification().rowCount(),
                        version.treeDigest(),
                        dataset.pinnedVersions().contains(version.number())))
                .toList();
        DatasetSchema schema = dataset.getSchema();
        return new DatasetStatus(
                name,
                dataset.dimension(),
                dataset.input().countRows(),
                dataset.retainedVersionCount(),
                schema.vectorColumns(),
                schema.normalized(),
                versions,
                getGeneration(name),
                getDatasetRevision(name),
                Math.min(lastId + 1, dataset.findFirstBuildId()),
                schema.labelColumn(),
                schema.attributeColumns(),
                dataset.countUnindexedRows(),
                dataset.findLatestVersion()
                        .map(latest -> requireBuild(latest.buildId()).version())
                        .filter(original -> !original.equals(dataset.requireVersion(null)))
                        .map(Version::number)
                        .orElse(null),
                null,
                null,
                schema.columnLengths());
    }

    /** Returns the generation of dataset {@code name}: the id of its first file, which continues after a deletion. */
    public long getGeneration(String name) {
        return tombstones.getOrDefault(name, Dataset.Tombstone.NONE).lastFileId() + 1;
    }

    /** Returns 16 hexadecimal digits that identify the current generation of dataset {@code name} in file names. */
    public String computeDatasetKey(String name) {
        return computeDatasetKey(name, getGeneration(name));
    }

    public static String computeDatasetKey(String name, long generation) {
        return HexFormat.of().toHexDigits(name.chars().asLongStream().reduce(generation, Hashes::combine));
    }

    /** Inverts {@link #computeDatasetKey}. For the {@code key} of another name, the result is a random 64-bit number. */
    public static long recoverGeneration(String name, String key) {
        long generation = HexFormat.fromHexDigitsToLong(key);
        for (int index = name.length() - 1; index >= 0; index--) {
            generation = Hashes.recoverKey(generation, name.charAt(index));
        }
        return generation;
    }

    /** Returns a number that grows with each change of the rows of dataset {@code name}, and continues after its deletion. */
    public long getDatasetRevision(String name) {
        return DatasetRevisions.findRevision(this, name);
    }

    private static <T> T requireFound(@Nullable T value, String description) {
        if (value == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, description + " does not exist");
        }
        return value;
    }

    /**
     * The parameters of a request with an idempotency key, and the id or version number that it created.
     *
     * @param isOwnerId whether {@code value} is the id of an import or a build
     * @param age the number of {@link AgeHistory} commands since the key was last used
     * @param parameterDigest see {@link ClientRequest}; null for a key of catalog format 4 or older
     * @param refusal null unless this is the record of a refused request, whose other fields except the age are unused
     */
    public record IdempotentResult(
            String parameters,
            long value,
            boolean isOwnerId,
            int age,
            @Nullable String parameterDigest,
            @Nullable Refusal refusal) {
        IdempotentResult withAge(int newAge) {
            return new IdempotentResult(parameters, value, isOwnerId, newAge, parameterDigest, refusal);
        }
    }
}
