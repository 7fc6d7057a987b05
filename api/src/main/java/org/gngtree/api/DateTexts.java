package org.gngtree.api;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The written forms of a date. The list is closed, and equals that of the Python client. See journal/K710-dates-as-strings.md. */
public final class DateTexts {
    static final String TIME_PROBLEM = "a timestamp that is not at midnight in its own zone";

    private static final List<String> MONTH_PREFIXES =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final String MONTH_NAME = "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?"
            + "|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?";
    private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    private static final String DAY = "(?<day>[0-3]?\\d)";
    private static final String YEAR = "(?<year>\\d{4}|\\d\\d)";
    private static final String TIME = "(?:(?:T|,? )(?<time>\\d\\d?(?::\\d\\d){1,2}(?:[.,]\\d+)?(?: ?[ap]m)?)"
            + "(?: ?(?:Z|[a-z]{3,4}))?(?: ?[-+]\\d\\d(?::?\\d\\d)?)?(?:\\[.+])?)?";
    private static final Pattern MIDNIGHT = Pattern.compile("(?i)[0:.,]+|12:[0:.,]+ ?am");

    /** Its day and month can have either order. */
    private static final Pattern YEAR_LAST = compileForm(DAY + "[-/](?<month>[0-3]?\\d)[-/]" + YEAR);

    private static final List<Pattern> FORMS = Stream.concat(
                    Stream.of(
                                    "(?<year>\\d{4})[-/.](?<month>\\d\\d?|" + MONTH_NAME + ")[-/.](?<day>\\d\\d?)",
                                    DAY + "\\. ?(?<month>[0-3]?\\d)\\. ?" + YEAR,
                                    WEEKDAY + DAY + "(?:st|nd|rd|th|\\.)?[-/ ]?(?<month>" + MONTH_NAME + ")\\.?,?[-/ ]?"
                                            + YEAR,
                                    WEEKDAY + "(?<month>" + MONTH_NAME + ")\\.?[-/ ]" + DAY + "(?:st|nd|rd|th)?,?[-/ ]"
                                            + YEAR)
                            .map(DateTexts::compileForm),
                    Stream.of(YEAR_LAST))
            .toList();

    private DateTexts() {}

    /** Returns whether {@code text} has the form of a date or a timestamp, even of one that {@link #parseDate} refuses. */
    public static boolean hasDateForm(String text) {
        return matchForm(text) != null;
    }

    /** Throws {@link IllegalArgumentException} with the cause unless {@code text} denotes exactly one day. */
    static LocalDate parseDate(String text) {
        Matcher parts = matchForm(text);
        if (parts == null) {
            throw createRefusal(text, "which is no date");
        } else if (parts.pattern() == YEAR_LAST) {
            throw createRefusal(text, "in which the day and the month can have either order");
        } else if (parts.group("year").length() < 4) {
            throw createRefusal(text, "whose year has no century");
        } else if (parts.group("time") != null
                && !MIDNIGHT.matcher(parts.group("time")).matches()) {
            throw createRefusal(text, TIME_PROBLEM);
        }
        String month = parts.group("month");
        try {
            return LocalDate.of(
                    Integer.parseInt(parts.group("year")),
                    month.length() < 3
                            ? Integer.parseInt(month)
                            : MONTH_PREFIXES.indexOf(month.substring(0, 3).toLowerCase(Locale.ROOT)) + 1,
                    Integer.parseInt(parts.group("day")));
        } catch (DateTimeException exception) {
            throw createRefusal(text, "which is no day of the calendar");
        }
    }

    static IllegalArgumentException createRefusal(Object value, String problem) {
        return AttributeScalars.createRefusal(value, problem + "; expected a date of the form YYYY-MM-DD");
    }

    private static @Nullable Matcher matchForm(String text) {
        for (Pattern form : FORMS) {
            Matcher parts = form.matcher(text);
            if (parts.matches()) {
                return parts;
            }
        }
        return null;
    }

    private static Pattern compileForm(String date) {
        return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
    }
}
