package org.gngtree.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A recurring build.
 *
 * @param cron minute, hour, day of month, month and day of week, as in crontab
 * @param timeZone an IANA name such as {@code Europe/Berlin}; UTC by default
 * @param overdueAfterSeconds how long after its due time an unfinished run counts as overdue; 3,600 by default
 */
public record ScheduleRequest(
        @JsonProperty(required = true) String cron,
        @Nullable String timeZone,
        @Nullable BuildRequest build,
        @Nullable Integer overdueAfterSeconds) {}
