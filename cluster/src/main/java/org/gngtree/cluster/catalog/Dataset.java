package org.gngtree.cluster.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * Rows, which are only ever appended, and the retained versions in ascending order.
 *
 * @param lastVersionNumber the highest version number used so far
 */
public record Dataset(
        String name,
        int dimension,
        long rowCount,
        List<Chunk> chunks,
        int retainedVersionCount,
        long lastVersionNumber,
        List<Version> versions) {

    public static final int DEFAULT_RETAINED_VERSION_COUNT = 2;

    public Optional<Version> findLatestVersion() {
        return versions.isEmpty() ? Optional.empty() : Optional.of(versions.getLast());
    }

    /** Returns the retained version {@code number}, or the latest one if {@code number} is null. */
    public Version requireVersion(@Nullable Long number) {
        if (number == null) {
            return findLatestVersion()
                    .orElseThrow(() -> new ApiException(
                            ErrorCode.NOT_FOUND, "dataset '" + name + "' has no version yet; submit a build first"));
        }
        return versions.stream()
                .filter(version -> version.number() == number)
                .findFirst()
                .orElseThrow(() -> new ApiException(
                        ErrorCode.NOT_FOUND,
                        "dataset '" + name + "' has no version " + number + "; retained versions: "
                                + versions.stream().map(Version::number).toList()));
    }

    Dataset appendChunks(Collection<Chunk> addedChunks) {
        List<Chunk> allChunks = new ArrayList<>(chunks);
        long nextId = rowCount;
        for (Chunk chunk : addedChunks) {
            allChunks.add(new Chunk(chunk.blobName(), nextId, chunk.rowCount()));
            nextId += chunk.rowCount();
        }
        return new Dataset(
                name, dimension, nextId, List.copyOf(allChunks), retainedVersionCount, lastVersionNumber, versions);
    }

    Dataset appendVersion(long buildId, int shardCount, String treeDigest) {
        List<Version> allVersions = new ArrayList<>(versions);
        allVersions.add(new Version(lastVersionNumber + 1, buildId, shardCount, treeDigest));
        return new Dataset(name, dimension, rowCount, chunks, retainedVersionCount, lastVersionNumber + 1, allVersions)
                .retainVersions(retainedVersionCount);
    }

    Dataset retainVersions(int count) {
        List<Version> retained = List.copyOf(versions.subList(Math.max(0, versions.size() - count), versions.size()));
        return new Dataset(name, dimension, rowCount, chunks, count, lastVersionNumber, retained);
    }
}
