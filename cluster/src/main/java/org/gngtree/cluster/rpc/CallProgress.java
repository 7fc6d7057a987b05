package org.gngtree.cluster.rpc;

import java.time.Duration;
import java.util.OptionalLong;

/** What the caller knows of the progress of one call. Not thread-safe. */
final class CallProgress {
    /** A confirmation of progress holds for this multiple of the call's age, up to the next limit, so that checks add few messages to an overload. */
    private static final int CONFIRMATION_FACTOR = 4;

    private static final Duration MAX_CONFIRMATION = Duration.ofSeconds(2);

    private long startNanoTime;

    /** When the call started, or the last confirmation of its progress ends. */
    private long progressNanoTime;

    /** When the unconfirmed progress check counts as failed, if there is one. */
    private OptionalLong checkEndNanoTime = OptionalLong.empty();

    void recordStart(long nanoTime) {
        startNanoTime = nanoTime;
        progressNanoTime = nanoTime;
    }

    long getAgeNanos(long nanoTime) {
        return nanoTime - startNanoTime;
    }

    /** Returns for how long no progress is known, which is negative while a confirmation holds. */
    long getUnconfirmedNanos(long nanoTime) {
        return nanoTime - progressNanoTime;
    }

    /** Records a check that fails at {@code endNanoTime} without a reply. Returns false instead if one is running or has failed. */
    boolean tryStartCheck(long endNanoTime) {
        if (checkEndNanoTime.isPresent()) {
            return false;
        }
        checkEndNanoTime = OptionalLong.of(endNanoTime);
        return true;
    }

    void recordCheck(boolean isProgressing, long nanoTime) {
        if (isProgressing) {
            progressNanoTime =
                    nanoTime + Math.min(CONFIRMATION_FACTOR * getAgeNanos(nanoTime), MAX_CONFIRMATION.toNanos());
        }
        checkEndNanoTime = isProgressing ? OptionalLong.empty() : OptionalLong.of(nanoTime);
    }

    /** Returns whether the call has been unconfirmed for {@code stallNanos}. A check that failed before that is outdated, and must be repeated. */
    boolean confirmStall(long stallNanos, long nanoTime) {
        if (getUnconfirmedNanos(nanoTime) < stallNanos) {
            return false;
        }
        if (checkEndNanoTime.isPresent() && getUnconfirmedNanos(checkEndNanoTime.getAsLong()) < stallNanos) {
            checkEndNanoTime = OptionalLong.empty();
            return false;
        }
        return true;
    }

    boolean hasFailedCheck(long nanoTime) {
        return checkEndNanoTime.isPresent() && nanoTime - checkEndNanoTime.getAsLong() >= 0;
    }
}
