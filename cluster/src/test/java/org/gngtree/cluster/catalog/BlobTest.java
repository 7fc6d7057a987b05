package org.gngtree.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BlobTest {
    private static final Blob LISTED = new Blob("1-chunk-0-a", 1, 2, List.of("a", "b")).withRevisions(null, 10);

    @Test
    void newReplicaLeavesTheRevisionsOfTheOthers() {
        Blob blob = changeReplicas(changeReplicas(LISTED, 20, "a", "c"), 30, "a", "c", "b");

        assertThat(blob.replicas()).map(blob::getReplicaRevision).containsExactly(10L, 20L, 30L);
        assertThat(CatalogFormat.decodeValue(CatalogFormat.encodeValue(blob, 1), Blob.class))
                .isEqualTo(blob);
    }

    /** A stored {@link ImportCommands.DropChunks} compares this revision, so a replay must compute the value of its release. */
    @Test
    void lastRevisionOutlivesItsReplica() {
        Blob blob = changeReplicas(changeReplicas(LISTED, 20, "a", "c"), 30, "a", "d");

        Blob shrunk = changeReplicas(blob, 40, "a");

        assertThat(shrunk.findLastReplicaRevision()).isEqualTo(30);
        assertThat(shrunk.laterRevisions()).containsOnlyKeys("d");
    }

    @Test
    void allReplicasOfFormat5HaveItsPlacementRevision() {
        byte[] stored = CatalogFormat.encodeValue(new BlobOfFormat5(LISTED.name(), 1, 2, LISTED.replicas(), 10), 1);
        stored[0] = 5;

        assertThat(CatalogFormat.decodeValue(stored, Blob.class)).isEqualTo(LISTED);
    }

    private static Blob changeReplicas(Blob blob, long revision, String... replicas) {
        return blob.withReplicas(List.of(replicas)).withRevisions(blob, revision);
    }

    record BlobOfFormat5(String name, long size, int checksum, List<String> replicas, long placementRevision) {}
}
