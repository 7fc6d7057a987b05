package org.gngtree.cluster.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares due times with the rules of Vixie cron. The generator draws the text of a field together with its values, so
 * the oracle parses nothing: it tests the minutes of the calendar in order, as the cron daemon does.
 */
class CrontabSyntaxTest {
    private static final List<String> MONTH_NAMES =
            List.of("Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec");
    private static final List<String> DAY_NAMES = List.of("Sun", "Mon", "Tue", "Wed", "Thu", "Fri", "Sat");
    private static final int CALENDAR_PERIOD_YEARS = 400;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void randomExpressionsAgreeWithTheOracle() {
        for (int trial = 0; trial < 3000; trial++) {
            List<DrawnField> fields = List.of(
                    drawField(0, 59, List.of()),
                    drawField(0, 23, List.of()),
                    drawField(1, 31, List.of()),
                    drawField(1, 12, MONTH_NAMES),
                    drawField(0, 7, DAY_NAMES));
            assertDueTimes(fields, LocalDateTime.of(2027, 1, 1, 0, 0).plusSeconds(random.nextLong(3_000_000_000L)));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 2 */2 * 1     | 2027-01-11T02:00 2027-01-25T02:00 2027-02-01T02:00
            0 2 1-31/2 * 1  | 2027-01-03T02:00 2027-01-04T02:00 2027-01-05T02:00 2027-01-07T02:00
            0 2 1 * */2     | 2027-04-01T02:00 2027-05-01T02:00 2027-06-01T02:00
            0 2 * * SUN-THU | 2027-01-06T02:00 2027-01-07T02:00 2027-01-10T02:00
            0 2 * * FRI-SUN | 2027-01-02T02:00 2027-01-03T02:00 2027-01-08T02:00
            0 2 * * 7/3     | 2027-01-02T02:00 2027-01-03T02:00 2027-01-06T02:00
            5/30 /12 * * *  | 2027-01-01T00:05 2027-01-01T00:35 2027-01-01T12:05
            0 0 29 2 */7    | 2060-02-29T00:00 2088-02-29T00:00 2128-02-29T00:00
            @hourly         | 2027-01-01T00:00 2027-01-01T01:00
            @daily          | 2027-01-01T00:00 2027-01-02T00:00
            @midnight       | 2027-01-01T00:00 2027-01-02T00:00
            @weekly         | 2027-01-03T00:00 2027-01-10T00:00
            @monthly        | 2027-01-01T00:00 2027-02-01T00:00
            @yearly         | 2027-01-01T00:00 2028-01-01T00:00
            @annually       | 2027-01-01T00:00 2028-01-01T00:00
            """)
    void findsTheListedTimes(String cron, String expectedTimes) {
        DueTimes dueTimes = new DueTimes(cron, "UTC");
        String[] times = expectedTimes.split(" ");
        for (int index = 1; index < times.length; index++) {
            long previous = toEpochMillis(LocalDateTime.parse(times[index - 1]));
            long next = toEpochMillis(LocalDateTime.parse(times[index]));
            assertThat(dueTimes.findNext(previous)).isEqualTo(next);
            assertThat(dueTimes.findLatest(next - 1)).isEqualTo(previous);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 22-2 * * *    | the hour range 22-2 descends
            0 2 * * FRI-MON | the day-of-week range FRI-MON descends
            60 2 * * *      | minute must be 0 to 59, got '60'
            0 2 0 * *       | day-of-month must be 1 to 31, got '0'
            0 2 L * *       | day-of-month must be 1 to 31, got 'L'
            0 2 * MON *     | month must be 1 to 12 or JAN to DEC, got 'MON'
            0 2 * * 8       | day-of-week must be 0 to 7 or SUN to SAT, got '8'
            0 2 * * */MON   | the day-of-week step must be a positive integer, got 'MON'
            1-5/ 2 * * *    | the minute step must be a positive integer
            0 2 30 2 */2    | matches no date
            """)
    void namesTheCauseOfARefusal(String cron, String expectedMessage) {
        assertThatThrownBy(() -> new DueTimes(cron, "UTC").findNext(0)).hasMessageContaining(expectedMessage);
    }

    private static void assertDueTimes(List<DrawnField> fields, LocalDateTime start) {
        String cron = fields.stream().map(DrawnField::text).collect(Collectors.joining(" "));
        DueTimes dueTimes = new DueTimes(cron, "UTC");
        if (findNextByScan(fields, start).isEmpty()) {
            assertThatThrownBy(() -> dueTimes.findNext(toEpochMillis(start))).hasMessageContaining("matches no date");
            return;
        }
        LocalDateTime time = start;
        for (int index = 0; index < 5; index++) {
            LocalDateTime expected = findNextByScan(fields, time).orElseThrow();
            assertThat(Instant.ofEpochMilli(dueTimes.findNext(toEpochMillis(time))))
                    .as("'%s' after %s", cron, time)
                    .isEqualTo(expected.toInstant(ZoneOffset.UTC));
            assertThat(dueTimes.findLatest(toEpochMillis(expected.plusSeconds(59))))
                    .as(cron)
                    .isEqualTo(toEpochMillis(expected));
            time = expected.plusDays(index % 2);
        }
    }

    private static Optional<LocalDateTime> findNextByScan(List<DrawnField> fields, LocalDateTime start) {
        return start.toLocalDate()
                .datesUntil(start.toLocalDate().plusYears(CALENDAR_PERIOD_YEARS))
                .filter(date -> matchesDate(date, fields.get(2), fields.get(3), fields.get(4)))
                .flatMap(date -> IntStream.range(0, 24 * 60).mapToObj(date.atStartOfDay()::plusMinutes))
                .filter(time -> time.isAfter(start)
                        && fields.get(0).values.contains(time.getMinute())
                        && fields.get(1).values.contains(time.getHour()))
                .findFirst();
    }

    private static boolean matchesDate(LocalDate date, DrawnField days, DrawnField months, DrawnField weekdays) {
        int weekday = date.getDayOfWeek().getValue();
        int matchCount = (days.values.contains(date.getDayOfMonth()) ? 1 : 0)
                + (weekdays.values.contains(weekday) || weekdays.values.contains(weekday % 7) ? 1 : 0);
        int requiredCount = days.text.startsWith("*") || weekdays.text.startsWith("*") ? 2 : 1;
        return months.values.contains(date.getMonthValue()) && matchCount >= requiredCount;
    }

    private DrawnField drawField(int min, int max, List<String> names) {
        List<String> elements = new ArrayList<>();
        Set<Integer> values = new HashSet<>();
        do {
            boolean isWildcard = random.nextInt(3) == 0;
            boolean isSingle = !isWildcard && random.nextBoolean();
            int first = isWildcard ? min : random.nextInt(min, max + 1);
            int last = isWildcard ? max : isSingle ? first : random.nextInt(first, max + 1);
            String text = isWildcard ? "*" : drawSpelling(first, min, names);
            if (!isWildcard && !isSingle) {
                text += "-" + drawSpelling(last, min, names);
            }
            int step = 1;
            if (!isSingle && random.nextBoolean()) {
                step = random.nextInt(1, random.nextBoolean() ? 4 : max + 3);
                text += "/" + step;
            }
            elements.add(text);
            for (int value = first; value <= last; value += step) {
                values.add(value);
            }
        } while (random.nextInt(4) == 0);
        return new DrawnField(String.join(",", elements), values);
    }

    private String drawSpelling(int value, int min, List<String> names) {
        String name = value - min < names.size() ? names.get(value - min) : String.valueOf(value);
        return switch (random.nextInt(6)) {
            case 0 -> name;
            case 1 -> name.toUpperCase(Locale.ROOT);
            case 2 -> name.toLowerCase(Locale.ROOT);
            case 3 -> "0" + value;
            default -> String.valueOf(value);
        };
    }

    private static long toEpochMillis(LocalDateTime time) {
        return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    private record DrawnField(String text, Set<Integer> values) {}
}
