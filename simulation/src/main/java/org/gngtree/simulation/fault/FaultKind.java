package org.gngtree.simulation.fault;

/** The faults and operator actions that a simulation injects. */
public enum FaultKind {
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    ZONE_OUTAGE,
    PAUSE,
    /** A pause of more than 60 s. */
    LONG_PAUSE,
    TWO_WAY_PARTITION,
    ONE_WAY_PARTITION,
    /** Two groups cannot reach each other, but both reach the remaining nodes. */
    PARTIAL_PARTITION,
    LOSS_AND_DELAY,
    /** The leader loses its term although no machine or link has failed. */
    ELECTION,
    CLOCK_JUMP,
    SLOW_DISK,
    FULL_DISK,
    /** Bit flips, zeroed ranges and truncations. */
    CORRUPT_FILES,
    EMPTY_DISK,
    OLD_DISK,
    /** Every replica of one shard of a retained version is damaged or deleted. */
    SHARD_LOSS,
    /** Every replica of one input chunk whose rows are all in row files is damaged or deleted. */
    CHUNK_LOSS,
    ADD_WORKER,
    DRAIN_WORKER,
    /** A worker and its disk are gone for good; the operator removes it and starts a new one. */
    REPLACE_WORKER
}
