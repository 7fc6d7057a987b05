package org.gngtree.cluster.raft;

import java.util.Comparator;
import java.util.Map;
import java.util.UUID;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.raft.RatisOptions.Member;

/**
 * One process's claim to a coordinator's name. Each process claims its name anew before it joins, and only the highest
 * claim takes part, so not even a clone with equal options and an equal disk can vote beside its original.
 *
 * <p>A <em>removal</em> is a claim that no process holds. Like any other claim, it ends the processes that precede it.
 *
 * @param generation the generation in the process's options
 * @param sequence orders the claims of one generation; 0 if no process has made one
 * @param incarnation identifies the process, and orders concurrent claims
 * @param address the process's transport address
 */
record NameClaim(long generation, long sequence, UUID incarnation, String address) {
    private static final NameClaim NONE = new NameClaim(0, 0, new UUID(0, 0), "");
    private static final Comparator<NameClaim> ORDER = Comparator.comparingLong(NameClaim::generation)
            .thenComparingLong(NameClaim::sequence)
            .thenComparing(NameClaim::incarnation);

    /** Returns the claim that precedes those of all processes with the generation of {@code member}. */
    static NameClaim fromOptions(Member member) {
        return new NameClaim(member.generation(), 0, NONE.incarnation, member.transportAddress());
    }

    static NameClaim getClaim(Map<String, NameClaim> claims, String name) {
        return claims.getOrDefault(name, NONE);
    }

    static NameClaim max(NameClaim first, NameClaim second) {
        return first.isBefore(second) ? second : first;
    }

    /** The time also exceeds the claims that no poll has reported, as before the first start of a forced recovery. */
    long selectNextSequence() {
        return Math.max(sequence + 1, System.currentTimeMillis());
    }

    /** Returns the removal that follows this claim. Only a higher generation exceeds one that {@code isFinal}. */
    NameClaim createRemoval(boolean isFinal) {
        long removalSequence = isRemoval() ? sequence : selectNextSequence();
        return new NameClaim(generation, isFinal ? Long.MAX_VALUE : removalSequence, NONE.incarnation, NONE.address);
    }

    /** Returns whether neither a process nor {@code init} has made this claim, as on a disk of release 0.3.0 or earlier. */
    boolean isInitial() {
        return generation == 0 && sequence == 0;
    }

    boolean isRemoval() {
        return sequence > 0 && incarnation.equals(NONE.incarnation);
    }

    boolean isFinalRemoval() {
        return sequence == Long.MAX_VALUE;
    }

    boolean isBefore(NameClaim other) {
        return ORDER.compare(this, other) < 0;
    }

    /**
     * Returns whether {@code latest} has replaced a process, of whose disk this is the last claim. Within a generation, a
     * process that has yet to claim the name may take it over if its log is empty, or if its disk may be an old copy of
     * the holder's. Only the disk of a former machine may not, and no disk after a final removal.
     */
    boolean isReplacedBy(NameClaim latest, Member member, UUID processIncarnation, LogPosition position) {
        boolean isFormerMachine = !position.equals(LogPosition.EMPTY)
                && !latest.address.equals(address)
                && !latest.address.equals(member.transportAddress());
        return isBefore(latest)
                && (generation < latest.generation
                        || incarnation.equals(processIncarnation)
                        || isFormerMachine
                        || latest.isFinalRemoval());
    }

    String describeReplacement(String name, NameClaim latest) {
        if (latest.isRemoval()) {
            return ("%s has been removed from the cluster. Stop this node for good. To use this machine again, run 'gngtree"
                            + " init --add' with its address, or 'gngtree init --replace %1$s' if cluster.json still"
                            + " lists it, and copy the configuration to it")
                    .formatted(name);
        }
        return generation < latest.generation
                ? NodeDescriptor.describeReplacement(name, generation, latest.generation)
                : ("%s has been replaced by a process that started later, at %s. Stop one of the two for good. To use"
                                + " this machine again, run 'gngtree init --replace %1$s' with its address, and copy the"
                                + " configuration to it")
                        .formatted(name, latest.address);
    }
}
