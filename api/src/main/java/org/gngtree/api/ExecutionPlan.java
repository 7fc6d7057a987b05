package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How a build moves its data. Every plan produces the same tree. A null field selects the first constant of its type,
 * which is the best in the measurements of the journal entry that it names.
 */
@JsonIgnoreProperties({"training", "shuffle", "replication"}) // Stored in catalogs up to release 0.4.0.
public record ExecutionPlan(
        @Nullable Placement placement,
        @Nullable RowFiles rowFiles,
        @Nullable Codebooks codebooks,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StandbyFilter standbyFilter) {
    public static final ExecutionPlan DEFAULT = new ExecutionPlan(null, null);

    public ExecutionPlan(@Nullable Placement placement, @Nullable RowFiles rowFiles) {
        this(placement, rowFiles, null);
    }

    public ExecutionPlan(@Nullable Placement placement, @Nullable RowFiles rowFiles, @Nullable Codebooks codebooks) {
        this(placement, rowFiles, codebooks, null);
    }

    /** Returns the equivalent plan in which each default is null. */
    public ExecutionPlan withoutDefaults() {
        return new ExecutionPlan(
                omitDefault(placement), omitDefault(rowFiles), omitDefault(codebooks), omitDefault(standbyFilter));
    }

    private static <T extends Enum<T>> @Nullable T omitDefault(@Nullable T value) {
        return value == null || value == value.getDeclaringClass().getEnumConstants()[0] ? null : value;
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

    /** Where the codebooks of a build come from. See journal/index-patches.md. */
    public enum Codebooks {
        /** A shard keeps those of the previous version while they fit, and its replicas receive only the codes that they lack. */
        KEEP,

        /**
         * Every shard trains its own, and its index file is copied whole. That sends up to 90 more bytes per row of 64 dimensions, but each
         * replica reads no old index file. Use it where the network is much faster than the disks.
         */
        TRAIN
    }

    /**
     * What lets another replica than the builder exclude rows from a box. Naming one needs feature level 2, and below it every build uses
     * {@link #CODES}. See journal/standby-filters.md.
     */
    public enum StandbyFilter {
        /** The index has one more byte per row, which bounds the error of its code on every input axis. */
        AXIS_ERRORS,

        /**
         * The second replica receives a copy of the builder's cell file. After the builder's loss, a box with two bounded axes took 0.3 s instead of
         * 2.2. It is not the default, because a night sends twice the bytes and took about a fifth longer, and the third replica gains nothing. Use it where
         * such boxes are frequent and the network is fast.
         */
        EXACT_CELLS,

        /**
         * Nothing but the codes. A build saves a byte and about 130 ns per row, but after a worker's loss, a box with few bounded axes can time out. Use it
         * for a dataset without box queries.
         */
        CODES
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
