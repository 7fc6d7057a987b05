package org.gngtree.system.fault;

/**
 * When a fault begins. The reported phase lags by up to half a second, which is longer than most phases of a small
 * build, so the moments inside a build are recognized by the first file of a kind that appears on any node.
 */
enum Moment {
    /** A chunk of an uncommitted import has been acknowledged. */
    IMPORT,
    /** A submission has been acknowledged. */
    SCAN,
    /** The root has been split, and the next level trains. */
    TRAIN,
    /** The second level has been split. With the suite's rows the upper tree is then complete, or nearly so. */
    PARTITION,
    /** The first shard has been written, and the others are being shuffled and replicated. */
    SHARDS,
    /** The manifest has been written, and the version is about to be published. */
    COMMIT,
    /** The version has been published, and the nodes switch to it. */
    ACTIVATE
}
