package org.gngtree.cluster.raft;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The decisions that {@link RejoinModel} delegates. */
enum RejoinRules {
    /** Calls the production code. */
    CURRENT,
    /** Only the generation in cluster.json tells two processes with one name apart. */
    WITHOUT_CLAIMS {
        @Override
        boolean claimsNames() {
            return false;
        }
    },
    /** A poll skips each removed name, although a process may claim it again. */
    WITH_REVERSIBLE_REMOVALS {
        @Override
        boolean refusesRemovedNames() {
            return false;
        }
    },
    /** Release 0.3.0 stopped both sides of every conflict, knew a voter only by its name, and kept the cluster id at a recovery. */
    RELEASE_0_3_0 {
        @Override
        PollResult createPoll(String name, Map<String, MemberState> replies, List<String> configuredNames) {
            return new PollResult(name, replies, configuredNames);
        }

        @Override
        boolean checksClusterIds() {
            return false;
        }

        @Override
        boolean checksGenerations() {
            return false;
        }
    },
    /** The rules of release 0.1.0, whose known violations show that the model can find such defects. */
    RELEASED {
        @Override
        boolean isSufficient(PollResult poll) {
            return hasEnoughReplies(poll, poll.getVoters())
                    && hasEnoughReplies(poll, poll.getBestState().previousVoters());
        }

        @Override
        long getFenceTerm(PollResult poll, boolean started) {
            return started ? 0 : poll.getFenceTerm();
        }

        @Override
        boolean requiresEmptyLog(PollResult poll, String name) {
            return Epochs.getEpoch(poll.states().get(name).position().term())
                    < Epochs.getEpoch(poll.getBestState().position().term());
        }

        @Override
        boolean refusesEntry(MemberState state, AppliedRange entry) {
            return false;
        }

        private static boolean hasEnoughReplies(PollResult poll, List<String> voters) {
            List<MemberState> replies = voters.stream()
                    .map(poll.states()::get)
                    .filter(Objects::nonNull)
                    .toList();
            long emptyCount = replies.stream()
                    .filter(state -> state.position().equals(LogPosition.EMPTY))
                    .count();
            return replies.size() >= Math.min(voters.size(), voters.size() / 2 + 1 + Math.max(1, emptyCount));
        }
    };

    PollResult createPoll(String name, Map<String, MemberState> replies, List<String> configuredNames) {
        return PollResult.fromReplies(name, replies, configuredNames);
    }

    boolean checksGenerations() {
        return true;
    }

    boolean checksClusterIds() {
        return true;
    }

    boolean claimsNames() {
        return true;
    }

    boolean refusesRemovedNames() {
        return true;
    }

    boolean isSufficient(PollResult poll) {
        return poll.isSufficient();
    }

    long getFenceTerm(PollResult poll, boolean started) {
        return poll.getFenceTerm();
    }

    boolean requiresEmptyLog(PollResult poll, String name) {
        return poll.requiresEmptyLog(name);
    }

    boolean refusesEntry(MemberState state, AppliedRange entry) {
        return state.appliedRanges().stream().anyMatch(entry::conflictsWith);
    }
}
