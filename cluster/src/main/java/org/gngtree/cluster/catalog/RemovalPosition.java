package org.gngtree.cluster.catalog;

/** The epoch number and the revision of a node's removal. The order holds across restores, which repeat revisions in a higher epoch. */
public record RemovalPosition(long epoch, long revision) {
    /** Stands for a removal below feature level 2. */
    static final RemovalPosition EARLIEST = new RemovalPosition(0, 0);

    boolean isAfter(RemovalPosition other) {
        return epoch != other.epoch ? epoch > other.epoch : revision > other.revision;
    }
}
