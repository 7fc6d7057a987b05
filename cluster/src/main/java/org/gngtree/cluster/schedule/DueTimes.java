package org.gngtree.cluster.schedule;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import org.gngtree.api.ApiException;
import org.gngtree.api.ErrorCode;
import org.gngtree.cluster.runtime.Arguments;

/**
 * The instants of a cron expression in a time zone, in epoch milliseconds.
 *
 * <p>The expression selects local times, and each is due once: one that a daylight saving change skips is due at the
 * change, and one that occurs twice is due at its first occurrence.
 */
final class DueTimes {
    private static final int MAX_CRON_LENGTH = 256;

    private final String cron;
    private final CronExpression localTimes;
    private final ZoneId zone;

    /** Parses the arguments, or throws an {@link ApiException} that names the invalid one. */
    DueTimes(String cron, String timeZone) {
        Arguments.checkRange("the length of cron", cron.length(), 1, MAX_CRON_LENGTH);
        this.cron = cron;
        try {
            localTimes = new CronExpression(cron);
        } catch (IllegalArgumentException error) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "cron must be 'minute hour day-of-month month day-of-week' or a nickname such as @daily, got '"
                            + cron + "': " + error.getMessage(),
                    error);
        }
        try {
            zone = ZoneId.of(timeZone);
        } catch (DateTimeException error) {
            throw new ApiException(
                    ErrorCode.INVALID_REQUEST,
                    "time_zone must be an IANA name such as Europe/Berlin, got '" + timeZone + "'",
                    error);
        }
    }

    /** Returns the first due time after {@code epochMillis}. */
    long findNext(long epochMillis) {
        LocalDateTime local = LocalDateTime.ofInstant(Instant.ofEpochMilli(epochMillis), zone);
        while (true) {
            local = localTimes
                    .findNextMatch(local)
                    .orElseThrow(
                            () -> new ApiException(ErrorCode.INVALID_REQUEST, "cron '" + cron + "' matches no date"));
            ZoneOffsetTransition transition = zone.getRules().getTransition(local);
            Instant due = transition != null && transition.isGap()
                    ? transition.getInstant()
                    : local.atZone(zone).toInstant();
            if (due.toEpochMilli() > epochMillis) {
                return due.toEpochMilli();
            }
        }
    }

    /** Returns the last due time up to {@code epochMillis}, by bisection, so that it agrees with {@link #findNext}. */
    long findLatest(long epochMillis) {
        long latest = findNext(epochMillis - CronExpression.MAX_GAP.toMillis());
        for (long upperBound = epochMillis; latest < upperBound; ) {
            long middle = latest + (upperBound - latest) / 2;
            long next = findNext(middle);
            if (next <= epochMillis) {
                latest = next;
            } else {
                upperBound = middle;
            }
        }
        return latest;
    }
}
