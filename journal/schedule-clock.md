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

## The resulting rules

### Schedules

A dataset has at most one schedule. It is stored in the catalog, and the leader checks it every second.

| Option of `schedule set` | JSON field | Default | Meaning |
|---|---|---|---|
| `--cron` | `cron` | required | Minute, hour, day of month, month and day of week, as in crontab |
| `--time-zone` | `time_zone` | `UTC` | An IANA name |
| Those of `build submit` | `build` | | The build parameters |
| `--overdue-after` | `overdue_after_seconds` | 3,600 | How long after its due time an unfinished run is overdue |

`schedule status NAME` and `schedule list` return these fields and the following:

| Field | Meaning |
|---|---|
| `next_due_time` | The next run, in UTC. It lies in the past while the previous run is unfinished. |
| `last_due_time`, `last_build` | The most recent run and its build |
| `failed` | The most recent run that has finished failed. It is not retried before the next due time. |
| `overdue` | A run is unfinished `overdue_after_seconds` after its due time, by the clock of the node that replies. |
| `warning` | The clocks have passed the next due time before, so it may be skipped; or the stored definition is invalid, and nothing runs. |

| Event | Result |
|---|---|
| The leader fails at the due time | One build. A single log entry queues it and records the due time as run. |
| An outage spans one or more due times | One build afterwards, for the latest of them |
| The previous run is still queued or running | One build when it ends, however many due times have passed |
| Daylight saving time skips the local time | The run starts at the change: 02:30 runs at 03:00. |
| Daylight saving time repeats the local time | The run starts at the first occurrence only, so an hourly schedule pauses for the repeated hour. |
| A minority of the clocks is wrong, even the leader's | No effect |
| Most clocks jump ahead | As after an outage |
| Most clocks jump back | Due times that have run are skipped, with a `warning`, unless rows would stay unbuilt. All others run. |
| `schedule set` with the same `cron` and `time_zone` | Only the parameters change; a run that is due stays due. |

The leader uses the median of the wall clocks of up to 15 live nodes. If most of them are set back and then reach a due time again, its run
may have been early, and no node can tell. That due time gets another build if the rows have changed since the last run, or if that run has failed or was
cancelled. The record holds the last 64 uninterrupted series of runs.

### Cron expressions

The syntax is that of Vixie cron.

| Element | Examples | Rule |
|---|---|---|
| Values, ranges and lists | `5`, `1-5`, `1-3,7`, `*` | A descending range such as `22-2` is refused; write `22-23,0-2`. |
| Steps | `*/15`, `1-31/2`, `5/20` | A step counts from the start of its range and within its field, so the minute `*/90` means minute 0. |
| Names | `jan`, `SUN-THU`, `FRI-SUN` | Three letters in any case. Sunday is 0 or 7. |
| Both day fields | `0 2 1,15 * FRI` | A date needs to match only one of them. |
| A day field that starts with `*` | `0 2 */2 * MON` | A date must match both: here, Mondays with an odd date. |
| Nicknames | `@hourly`, `@daily`, `@midnight`, `@weekly`, `@monthly`, `@yearly`, `@annually` | `@reboot` is refused. |

An expression that matches no date is refused.
