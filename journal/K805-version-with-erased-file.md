# K805: a restored version whose removed file was erased stays listed and unreadable

**Status.** Open.

**Found by** [the restore simulation](restore-simulation.md), which retried `verify` without end.

**Symptom.** A version of the backup has a file that was removed, and erased with that version, before the restore. The version stays retained, and its `verify` gets 503 because
its manifest is lost. New builds succeed, and have the right rows.

**Cause.** The version's files are deleted, and cannot be rebuilt without the erased chunk. Nothing retires it, because absence is no evidence of an erasure.

**Workaround.** Build until the retention retires it, and unpin it if it is pinned.

**Not attempted.** Only the operator can accept the loss, and the decision would need a new catalog command to retire the version.

**Test.** `LostDeletionTest.everyVersionThatStaysListedCanBeVerified`, which is expected to fail. `RestoreModelTest` at first verified every retained version, and now verifies only the one that it builds after a restore.
