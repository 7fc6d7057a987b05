package org.gngtree.system.history;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** All attempts of one request, in order of invocation. */
public record Call(List<Operation> attempts) {
    public Operation getFirstAttempt() {
        return attempts.getFirst();
    }

    public List<Operation> getSuccesses() {
        return attempts.stream().filter(Operation::hasSucceeded).toList();
    }

    /** Returns the successful attempt that completed first. */
    public Optional<Operation> findAcknowledgement() {
        return getSuccesses().stream().min(Comparator.comparingLong(Operation::completedMicros));
    }

    /** Returns when the call was first acknowledged, or {@link Long#MAX_VALUE} if it never was. */
    public long getAcknowledgedMicros() {
        return findAcknowledgement().map(Operation::completedMicros).orElse(Long.MAX_VALUE);
    }

    /** Returns whether the call was refused and never acknowledged, and therefore must have no effect. */
    public boolean wasRefused() {
        return getSuccesses().isEmpty() && attempts.stream().anyMatch(Operation::wasRefused);
    }
}
