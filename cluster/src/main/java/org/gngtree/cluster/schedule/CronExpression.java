package org.gngtree.cluster.schedule;

import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The local times that a crontab expression selects, by the rules of Vixie cron. See journal/schedule-clock.md. */
final class CronExpression {
    /** The longest gap between two matches: that of 29 February on one day of the week, across a year such as 2100. */
    static final Duration MAX_GAP = Duration.ofDays(40 * 366);

    private static final Map<String, String> NICKNAMES = Map.of(
            "@hourly", "0 * * * *",
            "@daily", "0 0 * * *",
            "@midnight", "0 0 * * *",
            "@weekly", "0 0 * * 0",
            "@monthly", "0 0 1 * *",
            "@yearly", "0 0 1 1 *",
            "@annually", "0 0 1 1 *");

    private final BitSet minutes;
    private final BitSet hours;
    private final BitSet daysOfMonth;
    private final BitSet months;
    private final BitSet daysOfWeek;
    private final boolean requiresBothDayFields;

    /** Parses {@code text}, or throws an {@link IllegalArgumentException} that names the invalid field. */
    CronExpression(String text) {
        String[] fields =
                NICKNAMES.getOrDefault(text.toLowerCase(Locale.ROOT), text).split("\\s+", -1);
        if (fields.length != CronField.values().length) {
            throw new IllegalArgumentException("expected 5 fields, found " + fields.length);
        }
        minutes = CronField.MINUTE.parseValues(fields[0]);
        hours = CronField.HOUR.parseValues(fields[1]);
        daysOfMonth = CronField.DAY_OF_MONTH.parseValues(fields[2]);
        months = CronField.MONTH.parseValues(fields[3]);
        daysOfWeek = CronField.DAY_OF_WEEK.parseValues(fields[4]);
        // Cron tests only the first character, so a wildcard with a step counts too.
        requiresBothDayFields = fields[2].startsWith("*") || fields[4].startsWith("*");
    }

    /** Returns the first match after {@code start}, or empty if the expression matches no date. */
    Optional<LocalDateTime> findNextMatch(LocalDateTime start) {
        LocalDateTime end = start.plus(MAX_GAP);
        LocalDateTime time = start.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
        while (time.isBefore(end)) {
            if (!matchesDate(time.toLocalDate())) {
                time = time.truncatedTo(ChronoUnit.DAYS).plusDays(1);
            } else if (!hours.get(time.getHour())) {
                time = time.truncatedTo(ChronoUnit.HOURS).plusHours(1);
            } else if (!minutes.get(time.getMinute())) {
                time = time.plusMinutes(1);
            } else {
                return Optional.of(time);
            }
        }
        return Optional.empty();
    }

    private boolean matchesDate(LocalDate date) {
        int dayOfWeek = date.getDayOfWeek().getValue();
        boolean hasDayOfWeek = daysOfWeek.get(dayOfWeek) || daysOfWeek.get(dayOfWeek % 7);
        boolean hasDayOfMonth = daysOfMonth.get(date.getDayOfMonth());
        return months.get(date.getMonthValue())
                && (requiresBothDayFields ? hasDayOfMonth && hasDayOfWeek : hasDayOfMonth || hasDayOfWeek);
    }
}
