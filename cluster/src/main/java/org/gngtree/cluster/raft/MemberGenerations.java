package org.gngtree.cluster.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.gngtree.cluster.raft.RatisOptions.Member;

/**
 * The highest known {@link NameClaim} of each coordinator's name, which tells a replacement from the process that it
 * replaced. Polls spread the claims, and a member stores them before it replies. Thread-safe.
 */
final class MemberGenerations {
    private final Member localMember;
    private final UUID incarnation = UUID.randomUUID();
    private final RecordFile<Contents> file;

    /** The entry for the local name is the last claim that was made with this disk. */
    private volatile Map<String, NameClaim> claims;
    /** Lags {@link #claims} during a write, so that a slow disk does not delay the stamps of a leader. */
    private volatile Map<String, NameClaim> storedClaims;
    /** The highest claim to the local name that this process knows. */
    private NameClaim latestLocalClaim;

    MemberGenerations(RatisOptions options) throws IOException {
        localMember = options.getLocalMember();
        file = new RecordFile<>(StorageLayout.fromOptions(options).getGenerationFile(), Contents.class);
        storedClaims = file.readValue().map(Contents::claims).orElse(Map.of());
        latestLocalClaim = Optional.ofNullable(storedClaims.get(localMember.name()))
                .filter(claim -> claim.generation() == localMember.generation())
                .orElse(NameClaim.fromOptions(localMember));
        claims = withLocalClaim(storedClaims, latestLocalClaim);
        mergeClaims(
                options.members().stream().collect(Collectors.toMap(Member::name, NameClaim::fromOptions)),
                LogPosition.EMPTY);
    }

    UUID getIncarnation() {
        return incarnation;
    }

    Map<String, NameClaim> getClaims() {
        return claims;
    }

    Map<String, NameClaim> getStoredClaims() {
        return storedClaims;
    }

    /** Returns whether {@code peerClaims} have, or exceed, each removal that this member knows. */
    boolean hasSharedRemovals(Map<String, NameClaim> peerClaims) {
        return claims.entrySet().stream()
                .filter(entry -> entry.getValue().isRemoval())
                .noneMatch(
                        entry -> NameClaim.getClaim(peerClaims, entry.getKey()).isBefore(entry.getValue()));
    }

    boolean hasClaimedName() {
        return getLocalClaim().incarnation().equals(incarnation);
    }

    synchronized void claimName() throws IOException {
        latestLocalClaim = new NameClaim(
                localMember.generation(),
                latestLocalClaim.selectNextSequence(),
                incarnation,
                localMember.transportAddress());
        // A claim that others know but this disk lacks could, at the next address, count as that of a replacement.
        storeClaims(withLocalClaim(claims, latestLocalClaim));
        claims = storedClaims;
    }

    /**
     * Durably records that {@code name} has left the group. If that {@code leavesSoleVoter}, all removals become final,
     * so that not even an old copy of that voter's disk has to wait for the removed members.
     */
    synchronized void recordRemoval(String name, boolean leavesSoleVoter) throws IOException {
        Map<String, NameClaim> changed = new HashMap<>(claims);
        changed.put(name, getClaim(name).createRemoval(leavesSoleVoter));
        changed.replaceAll((_, claim) -> claim.isRemoval() ? claim.createRemoval(leavesSoleVoter) : claim);
        storeClaims(Map.copyOf(changed));
        claims = storedClaims;
    }

    NameClaim getClaim(String name) {
        return NameClaim.getClaim(claims, name);
    }

    /** An empty disk may take over a removed name, unless the operator has also deleted it from a peer's options. */
    synchronized void checkNotRetired(List<String> peerConfiguredNames) throws IOException {
        if (latestLocalClaim.isRemoval() && !peerConfiguredNames.contains(localMember.name())) {
            throw new IOException(getLocalClaim().describeReplacement(localMember.name(), latestLocalClaim));
        }
    }

    boolean isSenderReplaced(PeerMessage message) {
        String name = message.sender().name();
        return NameClaim.getClaim(message.claims(), name)
                .isReplacedBy(
                        getClaim(name),
                        message.sender(),
                        message.incarnation(),
                        message.state().position());
    }

    /**
     * Durably adopts the higher ones of {@code peerClaims}, or throws if they show that this process, whose log ends at
     * {@code position}, is replaced.
     */
    synchronized void mergeClaims(Map<String, NameClaim> peerClaims, LogPosition position) throws IOException {
        NameClaim latest = NameClaim.max(latestLocalClaim, NameClaim.getClaim(peerClaims, localMember.name()));
        if (getLocalClaim().isReplacedBy(latest, localMember, incarnation, position)) {
            throw new IOException(getLocalClaim().describeReplacement(localMember.name(), latest));
        }
        latestLocalClaim = latest;
        Map<String, NameClaim> merged = new HashMap<>(claims);
        peerClaims.forEach((name, claim) -> merged.merge(name, claim, NameClaim::max));
        claims = withLocalClaim(merged, getLocalClaim());
        storeClaims(claims);
    }

    /**
     * Throws unless a sender that knows {@code senderClaims} knows of every claim that this member does. Any other
     * sender is replaced itself, or may count the vote or the acknowledgement of a replaced process.
     */
    void checkSender(Map<String, NameClaim> senderClaims) throws IOException {
        NameClaim latest = NameClaim.getClaim(senderClaims, localMember.name());
        if (getLocalClaim().isBefore(latest)) {
            throw new IOException(getLocalClaim().describeReplacement(localMember.name(), latest));
        }
        for (Map.Entry<String, NameClaim> entry : claims.entrySet()) {
            if (NameClaim.getClaim(senderClaims, entry.getKey()).isBefore(entry.getValue())) {
                throw new IOException("the sender does not know the latest process of " + entry.getKey());
            }
        }
    }

    private NameClaim getLocalClaim() {
        return getClaim(localMember.name());
    }

    private Map<String, NameClaim> withLocalClaim(Map<String, NameClaim> baseClaims, NameClaim claim) {
        Map<String, NameClaim> changed = new HashMap<>(baseClaims);
        changed.put(localMember.name(), claim);
        return Map.copyOf(changed);
    }

    private void storeClaims(Map<String, NameClaim> newClaims) throws IOException {
        if (!newClaims.equals(storedClaims)) {
            file.writeValue(new Contents(newClaims));
            storedClaims = newClaims;
        }
    }

    private record Contents(Map<String, NameClaim> claims) {}
}
