package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.function.LongSupplier;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.pcollections.TreePMap;

/** Accumulates the changes of one command. They take effect only if the command does not throw. */
public final class CatalogEditor {
    private final Catalog base;
    private long lastId;
    private TreePMap<String, Member> members;
    private TreePMap<String, Dataset> datasets;
    private TreePMap<Long, Import> imports;
    private TreePMap<Long, Build> builds;
    private TreePMap<String, Blob> blobs;
    private TreePMap<String, Catalog.IdempotentResult> idempotentResults;

    CatalogEditor(Catalog base) {
        this.base = base;
        lastId = base.lastId();
        members = TreePMap.fromSortedMap(base.members());
        datasets = TreePMap.fromSortedMap(base.datasets());
        imports = TreePMap.fromSortedMap(base.imports());
        builds = TreePMap.fromSortedMap(base.builds());
        blobs = TreePMap.fromSortedMap(base.blobs());
        idempotentResults = TreePMap.fromSortedMap(base.idempotentResults());
    }

    /** Returns the catalog as it was before the command. */
    Catalog getBase() {
        return base;
    }

    Catalog toCatalog(long historyHash) {
        return new Catalog(
                base.revision() + 1, historyHash, lastId, members, datasets, imports, builds, blobs, idempotentResults);
    }

    long allocateId() {
        return ++lastId;
    }

    /** Runs {@code action} unless an earlier command had the same {@code key}, and returns its first result. */
    long applyOnce(String key, String parameters, LongSupplier action) {
        Catalog.IdempotentResult result = idempotentResults.get(key);
        if (result == null) {
            result = new Catalog.IdempotentResult(parameters, action.getAsLong());
            idempotentResults = idempotentResults.plus(key, result);
        } else if (!result.parameters().equals(parameters)) {
            throw new ApiException(
                    ErrorCode.CONFLICT, "the idempotency key was already used for " + result.parameters());
        }
        return result.value();
    }

    void putMember(Member member) {
        members = members.plus(member.descriptor().name(), member);
    }

    void removeMember(String name) {
        members = members.minus(name);
        for (Blob blob : base.blobs().values()) {
            if (blob.replicas().contains(name)) {
                putBlob(blob);
            }
        }
    }

    void putImport(Import changedImport) {
        imports = imports.plus(changedImport.id(), changedImport);
    }

    void putBuild(Build build) {
        builds = builds.plus(build.id(), build);
    }

    /** Stores {@code dataset}, and removes the files of the builds that it no longer retains. */
    void putDataset(Dataset dataset) {
        datasets = datasets.plus(dataset.name(), dataset);
        Dataset previous = base.datasets().getOrDefault(dataset.name(), dataset);
        for (Version version : previous.versions()) {
            if (dataset.versions().stream().noneMatch(retained -> retained.buildId() == version.buildId())) {
                removeVersionBlobs(version);
            }
        }
    }

    void removeDataset(Dataset dataset) {
        datasets = datasets.minus(dataset.name());
        dataset.chunks().forEach(chunk -> removeBlob(chunk.blobName()));
        dataset.versions().forEach(this::removeVersionBlobs);
    }

    /** Stores {@code blob} without the replicas on nodes that are not members. */
    void putBlob(Blob blob) {
        Blob previous = blobs.get(blob.name());
        List<String> replicas =
                blob.replicas().stream().filter(members::containsKey).toList();
        long placementRevision = previous != null && previous.replicas().containsAll(replicas)
                ? previous.placementRevision()
                : base.revision() + 1;
        blobs = blobs.plus(blob.name(), blob.withReplicas(replicas).withPlacementRevision(placementRevision));
    }

    void removeBlob(String name) {
        blobs = blobs.minus(name);
    }

    private void removeVersionBlobs(Version version) {
        removeBlob(BlobNames.getManifestName(version.buildId()));
        for (int shardIndex = 0; shardIndex < version.shardCount(); shardIndex++) {
            removeBlob(BlobNames.getShardName(version.buildId(), shardIndex));
        }
    }
}
