# K29: a clock that was ahead used up scheduled builds

From the project's own records ([schedules and the wall clock](schedule-clock.md)). A leader whose clock was ahead ran
future due times early. Once the clock was corrected they were skipped, so rows imported meanwhile were not built.

**Cause.** The catalog recorded the due times that had run, and never ran one again.

**Two promises conflict.** The readings 2, 1, 2 come from a clock that was ahead and is corrected, and equally from one that
was right and falls behind. The first case needs a second build at 2, so that no build is dropped. The second needs none,
so that a due time runs once. A leader cannot tell them apart. The median of all nodes' clocks could, but only while most
clocks are right, which fails on one machine or with one wrong time server. That was not built.

**Fix.** A missing build leaves confirmed rows unsearchable, and an extra one only costs time, so the first promise wins.
The next due time follows the leader's clock in both directions, and each time the clock passes it, a build is queued. The
record of ranges and its warning are gone; the field stays so that old logs replay. A stored schedule that was skipping due
times resumes at once. Without a backward jump a due time still runs exactly once, also when the leader fails.

**Cost.** One extra build whenever the leader's clock passes a due time again. That includes the return of a clock from the
past, and elections among coordinators whose clocks lie on both sides of a due time.

The lost half of the old promise, that a due time runs once if only the leader's clock falls behind, is a known issue. Its test is
`ScheduleTest.runsOnceWhenOnlyTheLeadersClockFallsBehind`.

**Tests.** `RunPlannerTest.runsTheDueTimesAgainThatRanEarly` and `ScheduleTest.runsEachDueTimeThatTheClocksPassWhenTheyJump`,
which replace tests that required the skip. The simulation's `schedule-once` now permits a second build only after the log
has recorded a leader's clock before that due time.
