package org.gngtree.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.gngtree.api.ApiException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks cron evaluation against calendars and daylight saving changes. */
class DueTimesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            30 2 * * *    | Europe/Berlin       | 2027-03-27T02:30+01:00 2027-03-28T03:00+02:00 2027-03-29T02:30+02:00
            30 2 * * *    | Europe/Berlin       | 2027-10-30T02:30+02:00 2027-10-31T02:30+02:00 2027-11-01T02:30+01:00
            */30 * * * *  | Europe/Berlin       | 2027-03-28T01:30+01:00 2027-03-28T03:00+02:00 2027-03-28T03:30+02:00
            */30 * * * *  | Europe/Berlin       | 2027-10-31T02:00+02:00 2027-10-31T02:30+02:00 2027-10-31T03:00+01:00
            0 0 * * *     | America/Sao_Paulo   | 2018-11-03T00:00-03:00 2018-11-04T01:00-02:00 2018-11-05T00:00-02:00
            15 2 * * *    | Australia/Lord_Howe | 2027-10-02T02:15+10:30 2027-10-03T02:30+11:00 2027-10-04T02:15+11:00
            0 0 29 2 *    | UTC                 | 2092-02-29T00:00Z 2096-02-29T00:00Z 2104-02-29T00:00Z
            0 2 * * mon-fri | Asia/Kolkata      | 2027-01-08T02:00+05:30 2027-01-11T02:00+05:30 2027-01-12T02:00+05:30
            """)
    void findsConsecutiveDueTimesFromEveryInstantBetweenThem(String cron, String timeZone, String expectedTimes) {
        DueTimes dueTimes = new DueTimes(cron, timeZone);
        long[] expected = Pattern.compile(" ")
                .splitAsStream(expectedTimes)
                .mapToLong(time -> OffsetDateTime.parse(time).toInstant().toEpochMilli())
                .toArray();

        for (int index = 1; index < expected.length; index++) {
            long previous = expected[index - 1];
            long next = expected[index];
            for (long now : new long[] {previous, previous + 1, (previous + next) / 2, next - 1_500_000, next - 1}) {
                assertThat(dueTimes.findNext(now)).isEqualTo(next);
                assertThat(dueTimes.findLatest(now)).isEqualTo(previous);
            }
        }
    }

    /** A date matches if it has one of the days of the month or one of the days of the week, as in crontab. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', emptyValue = "", textBlock = """
            0 2 * * 0     | ''       | 7
            0 2 * * 7     | ''       | 7
            0 2 * * SUN   | ''       | 7
            0 2 * * 0-2   | ''       | 7 1 2
            0 2 * * 5-7   | ''       | 5 6 7
            0 2 * * 0,6   | ''       | 6 7
            0 2 * * */2   | ''       | 7 2 4 6
            0 2 31 * *    | 31       | ''
            0 2 */10 * *  | 1 11 21 31 | ''
            0 2 1,15 * 5  | 1 15     | 5
            0 2 30 * 1    | 30       | 1
            """)
    void selectsTheDatesThatCrontabDoes(String cron, String daysOfMonth, String daysOfWeek) {
        DueTimes dueTimes = new DueTimes(cron, "UTC");
        LocalDate start = LocalDate.of(2027, 1, 1);
        long due = start.atStartOfDay().toInstant(ZoneOffset.UTC).toEpochMilli();

        for (LocalDate date : start.datesUntil(start.plusYears(3)).toList()) {
            if (containsNumber(daysOfMonth, date.getDayOfMonth())
                    || containsNumber(daysOfWeek, date.getDayOfWeek().getValue())) {
                due = dueTimes.findNext(due);
                assertThat(Instant.ofEpochMilli(due))
                        .isEqualTo(date.atTime(2, 0).toInstant(ZoneOffset.UTC));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 2 * *      | UTC    | cron must be
            0 0 2 * * *  | UTC    | cron must be
            0 24 * * *   | UTC    | cron must be
            */0 * * * *  | UTC    | cron must be
            1- * * * *   | UTC    | cron must be
            , * * * *    | UTC    | cron must be
            @reboot      | UTC    | cron must be
            0 2 30 2 *   | UTC    | matches no date
            0 2 * * *    | Berlin | time_zone must be
            """)
    void namesAnInvalidField(String cron, String timeZone, String expectedMessage) {
        assertThatThrownBy(() -> new DueTimes(cron, timeZone).findNext(0))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static boolean containsNumber(String numbers, int number) {
        return (" " + numbers + " ").contains(" " + number + " ");
    }
}
