# Simulating restores against a model

**Problem.** Restores were tested one feature at a time, and independent testers found their bugs in combinations.

**Design.** `RestoreModelTest` draws imports, replacing imports, deletions, corrections, file removals, builds, exports, drains, and added and replaced workers around two recoveries per seed.
A recovery restores the backup or keeps the whole log, and the operator applies or discards the lost edits. Most added workers, or the holders of one chunk, are late, and in half of the recoveries the others keep running.
After each operation, every retained version and the unindexed rows must equal `RestoreModel`. Before the decision, each dry run and query is refused or right.
`-Dgngtree.restore.first-seed` and `last-seed` select the seeds; CI runs four. All results are simulated.

The model leaves three things open. The rows of a file that the lost history has removed may be missing. A version that it has retired may be unreadable, but not wrong. And a discard follows a pin, since erased rows cannot return.

## The first version

It applied every lost edit, read only the latest state, and slept 70 s before a restore with running workers.

| Run | Outcome |
|---|---|
| The first 70 seeds | One wrong answer, a [further case of K520](K520-removed-corrected-rows.md). Four false alarms: a running worker deleted the garbage of its own history, which the file monitor compared with the restored catalog |
| 172 seeds afterwards, on two versions of the test | No wrong row. Three logged that a rebuilt index file differs from the original. In the one that was traced, the version had also lost its codebook file ([K360](K360-lost-codebooks.md)) |
| The fixes of K721 and K732 reverted | 12 of 16 seeds fail. All that were examined fail on the dry runs of K721 |
| Only that of K732 reverted | None of 16 seeds fails. Probably a piece rarely has all its replicas on late workers, so only the scripted tests cover it |

## The second version

| Run | Outcome |
|---|---|
| The first 75 seeds | Two fail on [K980](K980-unnamed-erased-chunk.md) |
| 340 seeds after its fix | All pass |
| The fix of K721 reverted | 5 of 16 seeds fail on the dry runs. A sixth failed on [K981](K981-moved-chunk-dropped.md), which the revert had only rescheduled |
| That of K722 | 3 of 16 fail, on the missing rows of a version. It takes a discard, running workers and a read of the same version |
| That of K732 | 1 of 16 fails, on a version that the leader has retired |

At the time, seed 4 found all three. The fix of K732 has two parts, the check for gaps and the leader's wait for added workers. With only the first reverted, none of 16 seeds fails, which explains the first version's miss:
three late workers make the leader wait, and fewer cannot hold all replicas of a piece.

**The first version's failures of 2%** were all the logged error of K360, as far as they were traced: the backup lists a version whose files the lost history has deleted with its retirement. [K728](K728-restored-version.md) has since made the leader
replace such a latest version. 83 seeds of that version passed afterwards. The second version expects the error only if the lost history has retired a version of the backup.

**The sleep** hid false alarms of the file monitor. The monitor now allows a worker that has not adopted the new cluster to delete what its own history no longer lists.

**A review** by an independent model found four checks weaker than in the first version, and they were tightened:

- `NOT_FOUND` is accepted only for the removal of a worker and for a query of a retired version.
- A row that an edit may have changed counts in a dry run only for its possible persons.
- The error of K360 is expected only for the index files of the retired versions.
- The file monitor's exemption applies only to a process that was already running at the recovery.
