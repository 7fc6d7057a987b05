package org.gngtree.cluster.catalog;

/**
 * A value that changes whenever a process stops being a member: by its removal, or by a replacement with a higher generation. It never
 * returns to an earlier value, because only a removal lowers {@code generationSum}, and each removal raises {@code revocationRevision}.
 */
public record Departures(long revocationRevision, long generationSum) {
    /** The value of a cluster that has never added, removed or replaced a node. */
    public static final Departures NONE = new Departures(0, 0);

    Departures addGeneration(long generation) {
        return new Departures(revocationRevision, generationSum + generation);
    }

    public static Departures fromCatalog(Catalog catalog) {
        return new Departures(
                catalog.memberChanges().revocations().revision(),
                catalog.members().values().stream()
                        .mapToLong(member -> member.descriptor().resolveGeneration())
                        .sum());
    }
}
