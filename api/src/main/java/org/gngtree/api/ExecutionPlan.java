package org.gngtree.api;

import org.jspecify.annotations.Nullable;

/**
 * How a build moves its data. Every plan produces the same tree. A null field selects the first constant of its type,
 * which is the fastest in the measurements of the journal entry that it names.
 */
public record ExecutionPlan(
        @Nullable Training training,
        @Nullable Shuffle shuffle,
        @Nullable Replication replication,
        @Nullable RowFiles rowFiles) {
    public static final ExecutionPlan DEFAULT = new ExecutionPlan(null, null, null, null);

    /** Returns the equivalent plan in which each default is null. */
    public ExecutionPlan withoutDefaults() {
        return new ExecutionPlan(
                omitDefault(training), omitDefault(shuffle), omitDefault(replication), omitDefault(rowFiles));
    }

    private static <T extends Enum<T>> @Nullable T omitDefault(@Nullable T value) {
        return value == null || value == value.getDeclaringClass().getEnumConstants()[0] ? null : value;
    }

    /** Where the upper tree nodes train. See journal/root-contention.md. */
    public enum Training {
        /** Tree nodes gather their samples, except that the root exchanges statistics on more than 512 workers. */
        AUTOMATIC,
        /**
         * Every partition accumulates in place, and a reduce tree merges each round. No rows move, but the statistics
         * grow with tree nodes times workers, so it suits only a few workers with a slow network.
         */
        EXCHANGE_STATISTICS,
        /**
         * One worker per tree node fetches the sample of all rounds. It saves the root's barriers, but sends the
         * root's whole sample to one worker; use it where round trips are long.
         */
        GATHER_SAMPLE
    }

    /** How rows reach the worker that builds their shard. See journal/data-movement.md. */
    public enum Shuffle {
        /** Sources sort their rows into scratch files, and a builder pulls one shard at a time. */
        PULL,
        /**
         * Sources send each partition to the planned builders, which keep it in scratch files. It needs no request
         * per shard, but fixes the builders in advance, so a slow worker cannot give its shards away. Use it only on
         * identical machines.
         */
        PUSH,
        /**
         * Like {@link #PULL}, through one relay per row of a square grid of the workers. A worker needs connections to
         * twice the square root of the others, but every row crosses the network twice. Use it where connections cost
         * more than bytes.
         */
        TWO_HOP
    }

    /** How an index file reaches its replicas. See journal/data-movement.md. */
    public enum Replication {
        /** The replicas copy the finished file. */
        COPY,
        /**
         * Every replica pulls the rows and builds the same file. Rows cross the network and are built three
         * times, but every replica has a row file. Use it where queries must not slow down after a failure.
         */
        BUILD_ON_EACH
    }

    /** Where a search reads the rows of its candidates. See journal/version-layout.md. */
    public enum RowFiles {
        /** The builder of a shard keeps its rows in a file. Other replicas read them from the input chunks. */
        ON_BUILDER,

        /**
         * Every search reads from the input chunks. A version takes less than half the disk space and the build writes
         * less, but each query calls many more workers. Use it where disks are small and queries are few.
         */
        NONE
    }
}
