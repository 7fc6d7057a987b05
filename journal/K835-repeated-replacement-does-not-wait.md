# K835: a repeated `import --replace-by` succeeded while a node still served the replaced rows

**Found by** an independent model tester (clients).

**Symptom.** With one worker cut off, the first command waited for its deletion, silently, and was terminated. The repetition skipped the file and exited with 0.
The worker then still returned the replaced row.

**Cause.** The command waited only if its own commit had replaced rows.

**Fix.** With `--replace-by` it always waits until no edit up to the dataset's revision is pending, as a `delete-rows` without matches does, and announces the wait.

**Cost.** One request, and up to about two minutes if any edit is pending.

**Test.** `DeletionIT.repeatedReplacementWaitsForThePendingDeletion`.
