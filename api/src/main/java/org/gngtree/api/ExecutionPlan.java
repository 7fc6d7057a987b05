package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import org.jspecify.annotations.Nullable;

/**
 * How a build moves its data. Every plan produces the same tree. A null field selects the first constant of its type,
 * which is the fastest in the measurements of the journal entry that it names.
 */
@JsonIgnoreProperties({"shuffle", "replication"}) // Stored in catalogs up to release 0.4.0.
public record ExecutionPlan(
        @Nullable Training training,
        @Nullable Placement placement,
        @Nullable RowFiles rowFiles) {
    public static final ExecutionPlan DEFAULT = new ExecutionPlan(null, null, null);

    /** Returns the equivalent plan in which each default is null. */
    public ExecutionPlan withoutDefaults() {
        return new ExecutionPlan(omitDefault(training), omitDefault(placement), omitDefault(rowFiles));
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

    /** How a build divides the subtrees whose rows no worker holds yet. See journal/subtree-placement.md. */
    public enum Placement {
        /** Each worker gets one region of the tree, so a query calls few workers and a later build moves few rows. */
        CONTIGUOUS,
        /**
         * Each worker gets eight regions. Queries for one cluster of rows spread over more workers, but each calls more of them, and
         * a later build moves more rows. Use it where a few clusters receive most queries.
         */
        SCATTERED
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
