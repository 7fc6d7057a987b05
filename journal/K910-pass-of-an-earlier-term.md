# K910: a leader that was elected again waited for its earlier pass for ever

**Found by** `SimulationTest` on seed 41. It came with [one scan at a time](holder-replacement.md), and was never released.

**Symptom.** A build stayed in `partition` after an election and the damage of a row file.

**Cause.** The leader remembered its pass in the build's workspace, which outlives a term. The same node won the election, and joined the running pass of its earlier term. That term's planner could no longer commit
a replacement. The new one never learnt of the pass, and so took the first scan for unfinished.

**Fix.** A remembered pass belongs to the planner of one term. The wait for the holders also ends with the term.

**Cost.** A leader that is elected again collects the results again, as any other new leader does.

**Test.** `RowSourcesTest.leaderThatIsElectedAgainDuringThePassReplacesRowFiles` hung on four of four seeds without the fix.
