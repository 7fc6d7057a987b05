# K86: a schedule set through a fast clock skipped its first run

Found by two independent model testers (storage, history). A daily schedule that was sent to a worker 5 hours ahead did not
run at its next due time, and showed no warning.

**Cause.** The receiving node computed the timeline from its own clock.

**Fix.** The leader computes it, from the clock that also runs the schedule. [K29](K29-clock-ahead.md) covers a wrong clock
on the leader. **Cost.** None.

**Test.** `ScheduleTest.ignoresTheClockOfTheNodeThatReceivesTheSchedule`.
