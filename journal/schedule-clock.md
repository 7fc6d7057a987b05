# Schedules and the wall clock

Release 0.4.0 keeps the set of due times below, but reads the median of several clocks, and repeats an early run that lacks rows; see [K29](K29-clock-ahead.md).

A schedule is the only logic that depends on wall clock time. The simulation moves a node's clock by up to 400 days in
either direction, and the leader cannot tell a jump ahead from an outage.

| State in the catalog | Clock jumps ahead and returns | Clock jumps back and returns |
|---|---|---|
| The highest due time that has run | Suppresses every run up to the false time | Correct |
| The last clock reading, following the clock both ways | Runs the early due time again | Repeats the runs that it passes again |
| Wall time checked against monotonic time | A new leader has no reference, and a real correction looks like a jump | The same |
| The set of due times that have run, and a next due time that follows the clock | One early run, skipped later with a warning | No repetition |

These were reasoned through, and only the last was built. The set is stored as ranges of consecutive due times, so an
undisturbed schedule has one range for ever; an outage or a jump adds one, and the oldest of 64 is dropped.

Three cases needed a rule of their own, each with a test in `RunPlannerTest`:

- The latest due time of an outage has already run early. Skipping it would lose the earlier missed ones, so the search
  continues backwards.
- That search must stop at the most recent run. Otherwise each return of a clock from the past finds an older due time
  that never ran, and two coordinators with different clocks queue a build per election.
- A new schedule has no most recent run, so the due time before its creation is recorded as one.

What remains: a node with a wrong clock that receives `schedule set` can cause one extra or one skipped run, and a clock
that stays ahead for a month uses up that month's due times. The second shows as `warning`.

## Exactly once

The leader plans; one command compares the schedule's revision, stores the new timeline and queues the build. Nothing
evaluates cron or time zone rules while applying the log, since nodes with different JDK time zone data would diverge.

In one run with three coordinator processes and two query threads, the leader got SIGKILL at the due time. Its successor
queued the build 1.4 s later, once, and all 24,944 labelled queries succeeded. `ScheduleTest` scripts the same failure
before, during and after the commit.

## Daylight saving time

`CronExpression` does calendar arithmetic on local times only; `java.time` maps its results to instants.
Shifting a skipped time by the length of the gap, as `ZonedDateTime` does, is not monotonic (02:30 would follow 03:00),
so skipped times map to the instant of the change. The previous due time comes from bisection over the next one, so the
two cannot disagree. `DueTimesTest` compares eleven day patterns with the calendar over three years.

## The cron syntax

The first version used cron-utils 9.2.1, on the wrong guess that its Unix definition is crontab's. The eleven patterns
missed these differences from Vixie cron, whose rules were read in its `entry.c`:

| Expression | cron-utils | Vixie cron |
|---|---|---|
| `0 2 */2 * 1`, `0 2 1 * */2` | Either day field | Both, because a field that starts with `*` counts as unrestricted |
| `SUN-THU` | Refused as the range 7-4 | Sunday to Thursday |
| `*/60` as minute, `*/24` as hour | Refused | The first value |
| `@daily` and the other nicknames | Refused | Accepted |

Rewriting expressions for the library would need a parser of the fields anyway, and a second schedule to intersect with.
Five bit sets and a scan of the calendar are about as much code, so the dependency was removed. `CrontabSyntaxTest`
compares 3,000 seeded expressions with a scan of every minute. With both day fields required, the longest gap grew from 8
years to 40: 29 February on a Sunday, from 2088 to 2128.

A descending range such as `22-2` stays refused, where Vixie cron silently selects nothing. `MON-SUN` and `5/20`, which the
library accepted, keep their meaning. Its undocumented `|` and `||` do not: a stored schedule with them is listed with a
`warning` and becomes overdue.
