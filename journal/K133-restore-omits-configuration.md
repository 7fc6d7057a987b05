# K133: the restore procedure omitted the configuration

**Found by** an independent model tester (operator).

**Symptom.** A coordinator had been retired since the backup. After the documented restore, the others waited for it, and it could not start because `cluster.json` no longer listed it.

**Cause.** The voters are in the restored log, but their addresses only in `cluster.json`, which no step restored.

**Fix.** [The procedure](../docs/operations.md#back-up-and-restore) restores the `nodes` of that file. Its forced recovery also leaves one voter, so no start waits for a retired one.

**Cost.** None.

**Test.** No code changed. The tester's control, which restores the configuration, passes, and `MembershipTest` covers a forced recovery without the other voters.
