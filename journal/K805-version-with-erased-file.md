# K805: a restored version whose removed file was erased stays listed and unreadable

**Found by** [the restore simulation](restore-simulation.md), which retried `verify` without end.

**Symptom.** A version of the backup has a file that was removed, and erased with that version, before the restore. The version stays retained, and its `verify` gets 503 because
its manifest is lost. New builds succeed, and have the right rows.

**Cause.** The version's files are deleted, and cannot be rebuilt without the erased chunk. Nothing retires it, because absence is no evidence of an erasure.

**Fix.** `recover-deletions --accept-missing-rows` also drops the lost chunks of removed files. That retires the versions which need them, by the command that already did so for erased rows, so it works at feature level 1.
No current row is affected. The file then counts as deleted, so importing it again needs `--allow-duplicates`.

**Wrong guess.** A new catalog command was thought necessary.

**Test.** `LostDeletionTest.everyVersionThatStaysListedCanBeVerified`. [K980](K980-unnamed-erased-chunk.md) has since made the decision name these chunks.
