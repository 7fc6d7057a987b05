package org.gngtree.cluster.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.gngtree.cluster.config.NodeDescriptor;
import org.gngtree.cluster.raft.RatisOptions.Member;

/**
 * The highest known generation of each coordinator's name, which tells a replacement from the process that it replaced.
 * Polls spread the generations, and a member stores them before it replies. Thread-safe.
 */
final class MemberGenerations {
    private final Member localMember;
    private final RecordFile<Contents> file;
    private volatile Map<String, Long> otherGenerations;

    MemberGenerations(RatisOptions options) throws IOException {
        localMember = options.getLocalMember();
        file = new RecordFile<>(StorageLayout.fromOptions(options).getGenerationFile(), Contents.class);
        otherGenerations = file.readValue().map(Contents::generations).orElse(Map.of());
        mergeGenerations(options.members().stream().collect(Collectors.toMap(Member::name, Member::generation)));
    }

    /** The entry for the local name is always the generation of this process. */
    Map<String, Long> getGenerations() {
        Map<String, Long> generations = new HashMap<>(otherGenerations);
        generations.put(localMember.name(), localMember.generation());
        return generations;
    }

    boolean isReplaced(Member member) {
        return member.generation() < otherGenerations.getOrDefault(member.name(), 0L);
    }

    /** Durably adopts the higher ones of {@code generations}, or throws if they show that this process is replaced. */
    synchronized void mergeGenerations(Map<String, Long> generations) throws IOException {
        checkNotReplaced(generations);
        Map<String, Long> merged = new HashMap<>(otherGenerations);
        generations.forEach((name, generation) -> {
            if (!name.equals(localMember.name()) && generation > merged.getOrDefault(name, 0L)) {
                merged.put(name, generation);
            }
        });
        if (!merged.equals(otherGenerations)) {
            file.writeValue(new Contents(merged));
            otherGenerations = merged;
        }
    }

    /**
     * Throws unless a sender that knows {@code senderGenerations} knows of every replacement that this member does. Any
     * other sender is replaced itself, or may count the vote or the acknowledgement of a replaced process.
     */
    void checkSender(Map<String, Long> senderGenerations) throws IOException {
        checkNotReplaced(senderGenerations);
        for (Map.Entry<String, Long> entry : getGenerations().entrySet()) {
            if (senderGenerations.getOrDefault(entry.getKey(), 0L) < entry.getValue()) {
                throw new IOException(
                        "the sender does not know generation %d of %s".formatted(entry.getValue(), entry.getKey()));
            }
        }
    }

    private void checkNotReplaced(Map<String, Long> generations) throws IOException {
        long generation = generations.getOrDefault(localMember.name(), 0L);
        if (generation > localMember.generation()) {
            throw new IOException(
                    NodeDescriptor.describeReplacement(localMember.name(), localMember.generation(), generation));
        }
    }

    private record Contents(Map<String, Long> generations) {}
}
