package org.gngtree.cluster.raft;

import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gngtree.cluster.raft.MemberState.Integrity;

/** One coordinator of {@link RejoinModel}. Sets of members are bit masks. */
final class ModelMember implements Cloneable {
    long term;
    ModelLog log = ModelLog.EMPTY;
    /** The log before its latest truncation, which an old copy may still hold. */
    ModelLog formerLog = ModelLog.EMPTY;

    int formerCluster;

    int appliedCount;
    boolean damaged;
    boolean isAdopted;
    boolean hasBootstrapMarker;
    /** Whether the disk has lost data since the member last caught up. No rule can read this field. */
    boolean stale;

    /** Whether cluster.json lists only this member. */
    boolean hasOldConfiguration;

    /** The rank of the highest known {@link NameClaim} to the name that has two processes. */
    int knownClaim;
    /** The rank of this process's claim to that name. */
    int ownClaim;
    /** Whether this process has that name, and has not claimed it since its start. */
    boolean needsClaim;

    /** The names of which this member has stored a final removal. */
    int finalRemovals;

    /** Stands for the cluster id: the number of the forced recovery that has created it, which is also its epoch. */
    int cluster;

    /** Whether the member answers the polls of {@link #formerCluster}, with the position of {@link #formerLog}. */
    boolean hasDeparted;

    Role role = Role.POLLING;
    LogPosition voteFloor = LogPosition.EMPTY;
    /** The term of a pending second poll, or 0. */
    long fenceTerm;

    int votes;
    int commitCount;
    /** On a leader, byte i holds the members that have acknowledged the uncommitted entry i. */
    long acknowledgements;

    static List<String> listNames(int members) {
        return IntStream.range(0, Byte.SIZE)
                .filter(index -> (members >> index & 1) != 0)
                .mapToObj(Integer::toString)
                .toList();
    }

    boolean isStarted() {
        return role != Role.POLLING;
    }

    boolean isCaughtUp() {
        return isStarted() && !log.getPosition().isBefore(voteFloor);
    }

    boolean acceptsTerm(long otherTerm) {
        return isStarted() && term <= otherTerm && Epochs.getEpoch(term) == Epochs.getEpoch(otherTerm);
    }

    boolean acceptsCandidate(ModelMember candidate) {
        return acceptsTerm(candidate.term)
                && !candidate.log.getPosition().isBefore(LogPosition.max(log.getPosition(), voteFloor));
    }

    void setRole(Role newRole) {
        role = newRole;
        votes = 0;
        commitCount = 0;
        acknowledgements = 0;
    }

    void raiseTerm(long newTerm) {
        if (newTerm > term && Epochs.getEpoch(term) == Epochs.getEpoch(newTerm)) {
            term = newTerm;
            setRole(isStarted() ? Role.FOLLOWER : Role.POLLING);
        }
    }

    void saveFormerLog() {
        formerLog = log;
        formerCluster = cluster;
    }

    void restartProcess() {
        setRole(Role.POLLING);
        voteFloor = LogPosition.EMPTY;
        fenceTerm = 0;
        isAdopted = false;
        if (Epochs.getEpoch(term) != Epochs.getEpoch(log.getLastEntry().term())) {
            term = log.getLastEntry().term();
        }
    }

    void finishCatchUp() {
        if (isCaughtUp()) {
            voteFloor = LogPosition.EMPTY;
            damaged = false;
            stale = false;
        }
    }

    boolean answersCluster(int pollingCluster) {
        return cluster == pollingCluster || (hasDeparted && formerCluster == pollingCluster);
    }

    MemberState toDepartedState(long minTerm) {
        return new FormerCluster(new UUID(0, formerCluster), formerLog.getPosition()).createState(minTerm);
    }

    MemberState toMemberState() {
        Integrity storedIntegrity = hasBootstrapMarker ? Integrity.BOOTSTRAPPING : Integrity.UNVERIFIED;
        Integrity integrity = isAdopted || isCaughtUp() ? Integrity.VERIFIED : storedIntegrity;
        return new MemberState(
                term,
                log.getPosition(),
                listNames(log.getLastEntry().voters()),
                listNames(log.getLastEntry().previousVoters()),
                damaged || cluster > Epochs.getEpoch(log.getLastEntry().term()) ? Integrity.DAMAGED : integrity,
                IntStream.range(0, appliedCount)
                        .mapToObj(index -> AppliedRange.fromPosition(
                                log.entries().get(index).term(), index))
                        .toList(),
                List.of());
    }

    void appendKey(StringBuilder key, IntUnaryOperator renameMembers) {
        log.appendKey(key, renameMembers);
        formerLog.appendKey(key, renameMembers);
        key.append(ModelLog.encodeTerm(term))
                .append(ModelLog.encodeTerm(fenceTerm))
                .append(ModelLog.encodeTerm(voteFloor.term()))
                .append((char) (voteFloor.index() + 1))
                .append((char) (role.ordinal() << 4
                        | (hasBootstrapMarker ? 8 : 0)
                        | (damaged ? 4 : 0)
                        | (isAdopted ? 2 : 0)
                        | (stale ? 1 : 0)))
                .append((char) ((hasDeparted ? 4 : 0) | (hasOldConfiguration ? 2 : 0) | (needsClaim ? 1 : 0)))
                .append((char) knownClaim)
                .append((char) ownClaim)
                .append((char) renameMembers.applyAsInt(finalRemovals))
                .append((char) cluster)
                .append((char) formerCluster)
                .append((char) appliedCount)
                .append((char) commitCount)
                .append((char) renameMembers.applyAsInt(votes));
        for (int index = commitCount; role == Role.LEADER && index < log.getSize(); index++) {
            key.append((char) renameMembers.applyAsInt(getAcknowledgingMembers(index)));
        }
    }

    int getAcknowledgingMembers(int entryIndex) {
        return (int) (acknowledgements >>> (Byte.SIZE * (entryIndex - commitCount))) & 0xFF;
    }

    void addAcknowledgement(int memberIndex, int entryCount) {
        for (int index = commitCount; index < entryCount; index++) {
            acknowledgements |= 1L << (Byte.SIZE * (index - commitCount) + memberIndex);
        }
    }

    @Override
    public ModelMember clone() {
        try {
            return (ModelMember) super.clone();
        } catch (CloneNotSupportedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** A member that is down behaves like a polling one whose messages are all lost. */
    enum Role {
        POLLING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }
}
