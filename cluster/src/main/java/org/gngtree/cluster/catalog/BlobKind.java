package org.gngtree.cluster.catalog;

import java.util.Locale;

/** What a blob holds, and how the cluster replicates it. */
public enum BlobKind {
    CHUNK(Replication.IRREPLACEABLE),
    /** The surviving rows of a lost chunk: a chunk file whose missing rows are NaN, which no import accepts. */
    PARTIAL(Replication.IRREPLACEABLE),
    LABELS(Replication.IRREPLACEABLE),
    /** The ids and the new values of the rows of one {@link Edit}. */
    EDIT(Replication.IRREPLACEABLE),
    /** The tree nodes, codes and ids of a shard. */
    INDEX(Replication.RECOMPUTABLE),
    /** The rows of a shard, in the order of its index file. */
    ROWS(Replication.LOCAL_CACHE),
    /** The cells of the rows of a shard along the input axes, for box queries. */
    CELLS(Replication.LOCAL_CACHE),
    /** A shard of release 0.1.0, until it is converted to an index file. */
    SHARD(Replication.RECOMPUTABLE),

    /** The codebooks that the index files of a version may have kept from its predecessor. */
    CODEBOOKS(Replication.RECOMPUTABLE),
    MANIFEST(Replication.BROADCAST),
    CHECKPOINT(Replication.RECOMPUTABLE);

    private static final BlobKind[] VALUES = values();

    private final Replication replication;
    private final String infix = "-" + name().toLowerCase(Locale.ROOT) + "-";

    BlobKind(Replication replication) {
        this.replication = replication;
    }

    public static BlobKind fromName(String blobName) {
        for (BlobKind kind : VALUES) {
            if (kind.matchesName(blobName)) {
                return kind;
            }
        }
        throw new IllegalArgumentException("blobName has no known kind: " + blobName);
    }

    public boolean matchesName(String blobName) {
        return blobName.startsWith(infix, blobName.indexOf('-'));
    }

    public Replication getReplication() {
        return replication;
    }

    String getInfix() {
        return infix;
    }

    /** A replication policy. Under all but the last, the catalog places the full replica count. */
    public enum Replication {
        /** Only a copy can restore a replica. */
        IRREPLACEABLE,
        /** A function of the input, which is computed again if no replica remains. */
        RECOMPUTABLE,
        /** Every node keeps a copy, and can restore a replica from it. */
        BROADCAST,
        /** Not in the catalog and never waited for. A worker keeps it while it is a replica of the shard's index file. */
        LOCAL_CACHE
    }
}
