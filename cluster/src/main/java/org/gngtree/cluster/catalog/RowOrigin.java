package org.gngtree.cluster.catalog;

import java.util.List;
import java.util.stream.Stream;

/** The input files whose contents a file on a worker's disk duplicates. Files with equal origins duplicate the same ones. */
public sealed interface RowOrigin {
    /** Returns the origin of the file {@code name}, which {@code catalog} need not list. */
    static RowOrigin fromFileName(Catalog catalog, String name) {
        return switch (BlobKind.fromName(name)) {
            case CHUNK, LABELS, EDIT, CODEBOOKS -> new InputBlob(name);
            case PARTIAL -> new InputBlob(BlobNames.getCompleteName(name));
            case ROWS, SHARD -> {
                long buildId = BlobNames.getOwnerId(name);
                boolean isKnownBuild = catalog.builds().containsKey(buildId)
                        && catalog.getBuildKey(buildId)
                                .getRowsName(BlobNames.getIndex(name))
                                .equals(BlobNames.getSiblingName(name, BlobKind.ROWS));
                yield isKnownBuild ? new BuildInput(buildId) : new UnknownBuild(buildId);
            }
            case INDEX, CELLS, MANIFEST, CHECKPOINT -> new None();
        };
    }

    /** Returns the names of those input files that {@code catalog} still lists. */
    List<String> listInputNames(Catalog catalog);

    private static Stream<String> streamChunkNames(Dataset dataset, long buildId) {
        return dataset.input().listChunks(buildId).stream().map(Chunk::blobName);
    }

    /** One file that nothing else can restore: a chunk, a label file, an edit file or a codebook file. */
    record InputBlob(String name) implements RowOrigin {
        @Override
        public List<String> listInputNames(Catalog catalog) {
            return catalog.blobs().containsKey(name) ? List.of(name) : List.of();
        }
    }

    /** Any chunk that a build has read. */
    record BuildInput(long buildId) implements RowOrigin {
        @Override
        public List<String> listInputNames(Catalog catalog) {
            Dataset dataset = catalog.datasets()
                    .get(catalog.requireBuild(buildId).specification().dataset());
            return dataset == null
                    ? List.of()
                    : streamChunkNames(dataset, buildId).toList();
        }
    }

    /** A build that the catalog no longer records, so its row ids may belong to any dataset that existed before it. */
    record UnknownBuild(long buildId) implements RowOrigin {
        @Override
        public List<String> listInputNames(Catalog catalog) {
            return catalog.datasets().values().stream()
                    .flatMap(dataset -> streamChunkNames(dataset, buildId))
                    .toList();
        }
    }

    /** The origin of a file that can be computed again. */
    record None() implements RowOrigin {
        @Override
        public List<String> listInputNames(Catalog catalog) {
            return List.of();
        }
    }
}
