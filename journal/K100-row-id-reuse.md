# K100: row ids and file ids were reused after a forced recovery

**Found by** an independent model tester (operator).

**How it showed.** An id from an answer named another row after the recovery and an import, in the same generation.

**Cause.** As for [K2](K2-version-number-reuse.md): the counters continued from the recovered log.

**Fix.** `BeginEpoch` moves each dataset's next file id to the epoch times 10^9, and its next row id to the epoch times 10^11. A dataset that
is created later starts at row 0, like a recreated one, and gets a generation in the epoch's range, which tells it from a lost dataset of its name.

The step for rows is a compromise. Sorting ids needs them below 2^48, which leaves 2,800 epochs. A dataset that has been given over 10^11 rows in
one epoch could still have an id reused.

**Cost.** A gap in the row ids of a dataset that grows after a forced recovery.

**Test.** `LostHistoryTest.forcedRecoveryReusesNoVersionNumberFileIdOrRowId`.
