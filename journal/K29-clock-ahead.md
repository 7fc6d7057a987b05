# K29: a clock that was ahead used up scheduled builds

From the project's own records ([schedules and the wall clock](schedule-clock.md)). A leader whose clock was ahead ran
future due times early. Once the clock was corrected they were skipped, so rows imported meanwhile were not built.

**Cause.** One clock decided, and the catalog never ran a recorded due time again.

**Failed attempt.** The record of due times was dropped, and each pass of the leader's clock queued a build. That broke the promise that a due time
runs once: after a return from the past, and in elections among coordinators with different clocks. It was undone.

**Fix.** The record is back, with three rules.

1. **A minority of the clocks has no effect.** `ClusterClock` polls up to 15 live nodes, and takes the median. In a tie it continues its last reading by the
   monotonic clock, so a jump of one clock is ignored even with two nodes. Every leader thus reads the same time.
2. **A due time that has run is skipped unless rows would stay unbuilt.** If most clocks pass it again, it runs again only if the dataset's rows differ
   from those of the last run, or that run has failed or was cancelled.
3. **A return from the past repeats nothing.** Clocks that pass the due time again by a jump, as measured against the monotonic clock, were behind. So were clocks that
   preceded all recorded runs.

**What no rule can decide.** All clocks read 2, are set to 1, and advance to 2 while rows are imported. Either they were ahead, and those rows are owed a build at 2, or
they are now behind, and 2 has run. Every node observes the same in both histories, on both of its clocks. The build is queued, because the first history is that of a corrected
clock, and a missing build leaves confirmed rows unsearchable. The same holds if a leader that started with a wrong clock has only one other live node.

**Cost.** Up to 14 small calls a second while a schedule exists. A run, and `schedule set`, wait until most of the polled nodes reply or count as down, which takes
5 s after an election. The timeline has a new optional field.

**Tests.** `ScheduleTest.runsOnceWhenOnlyTheLeadersClockFallsBehind`, `ignoresTheWrongClockOfEachLeader`, `buildsTheRowsThatAnEarlyRunOfAllClocksLacks` and
`runsOnceWhenAllClocksReturnFromThePastAfterAnImport`, `RunPlannerTest` and `ClusterClockTest`. `runsOnceWhenAllClocksStayBehindDuringAnImport` is expected to fail. The assertions of 0.3.0 are restored. The simulation's `schedule-once` permits a second
build only if the first preceded the due time on the true clock, and the last run lacks a change of the rows or has failed or was cancelled.

It permits an early run only if enough clocks in the leader's last poll had reached the due time to move the median of some majority of that poll (`ClockPollMonitor`), which is three of eight.
A leader without live peers sends no poll, so its own clock also counts once its last poll is a second old. The first check accepted the highest offset that any node had ever had.
