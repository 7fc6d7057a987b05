# K37: an abandoned forced recovery erased a completed one

**Found by** an independent model tester (operator).

**How it showed.** `--force-recovery` ran on coordinator-2, which was not started. The procedure was then completed on coordinator-0, and
rows and a version were acknowledged. When coordinator-2 started, the others discarded their logs, and the worker deleted the chunks.

**Cause.** An epoch's number comes from the member's index, not from the order of the recoveries, and any higher epoch won, among the
coordinators and on the workers.

**Fix.**

- A recovery supersedes only the epochs that its member knew (`KnownEpochs`, in `raft/epochs`). Two epochs of which neither supersedes the
  other are a conflict. A second recovery after that conflict knows both, and so resolves it.
- A conflict stops only the weaker side: an unused recovery yields to any history, and a sole voter to a group (`MemberState.yieldsTo`). The
  yielding member keeps its log and says how to rejoin.
- The same mistake needs no second recovery: the group may simply continue after the command. A recovered member that finds a leader before it
  has led now counts as abandoned for good, and no member discards its log for a recovery that has not led.
- `BeginEpoch` copies the superseded epochs into the catalog. A node that has applied another epoch stops the leader with `recovery_required`.

**Rejected.** An unused recovery could discard its own log and rejoin, as the report proposed. But it may be the one that the operator chose,
with the longest log, and its term would have to decrease.

**Second fix.** The recovery yielded only to a running leader, so it still won beside a group whose leader was paused, or that was restarting. Both were reproduced.

- It now also counts as abandoned if, before its start, any member reports a log above the one that was recovered. The documented procedure never shows it one: it chooses the
  highest log, and starts it alone. Forcing it again overrides this, as does forcing it after a conflict, where the operator chooses a history whatever
  its length. The first attempt lacked that exception, and failed three cases of `StaleQuorumTest`.
- The permit to start alone expires after 15 minutes. A later start waits for all coordinators, and so sees their logs. A wrong clock can only cause that wait.

**Open: what no fix can cover.** Let a recovery be forced on A, and let the others then acknowledge commands and stop, or be cut off. A starts within the 15 minutes. Now let the others
acknowledge the same commands *before* the recovery is forced on the lagging A, and then fail, which is the documented use. A and the workers have the same disks and
get the same messages in both runs. The recovery must win in the second run, so it wins in the first. Comparing the time of the recovery with that of the workers' last
revision would make the result depend on the clocks of different machines. The others' logs go to `raft/backup`, and the workers [keep their files](K143-test-restore.md#nodes-keep-the-files-of-the-lost-commands), so the recovery can be undone. The manual says to erase a directory whose recovery is given up.

**Cost.** A recovery waits if the operator has not stopped the other coordinators, or starts it after 15 minutes, and must then be forced again. An abandoned member needs
an empty directory. One small new file, and catalog format 5.

**Tests.** `AbandonedRecoveryTest`, `LostHistoryTest.workersRefuseRecoveryThatDoesNotKnowTheirEpoch`, and the second recovery in `RejoinModel`.
`AbandonedRecoveryTest.recentRecoveryWaitsForStoppedGroup` is expected to fail. It replaces a test of `PollResult` for the case that the second fix covers.

**Fixed in 0.5.0.** A recovery now has its own cluster id, and takes effect only through `adopt`. See [cluster-identity](cluster-identity.md).
