# K2: a version number named another tree after a forced recovery

**Found in** the project's own records.

**How it showed.** The recovered coordinator lacked a build. The next build got the same version number, with other rows and another digest.

**Cause.** Only the ids of builds and imports moved to the new epoch's range.

**Fix.** The first command of an epoch is `BeginEpoch`, after which version numbers continue above the epoch times 1,000,000,000. It is a new
command, so a log of an earlier release replays as before, and a cluster that recovered before its upgrade keeps its numbering.

**Rejected.** Asking the workers for the highest number that they have seen keeps numbers small, but misses workers that are down, and a
version that was acknowledged and lost before any worker applied it.

**Cost.** Large version numbers after a forced recovery, and catalog format 5.

**Test.** `LostHistoryTest.forcedRecoveryReusesNoVersionNumberFileIdOrRowId`.
