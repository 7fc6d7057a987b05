# K98: repeating an interrupted import duplicated rows

**Found by** two independent model testers (clients, operator).

**Symptom.** After a commit whose result was not printed, the same command appended its files again if a link in their path had another target, if release 0.2.0 had
made the commit, or if one of the files had been removed.

**Cause.** The idempotency key was a digest of the request, whose file names have their links resolved. And "holds some of the files" counted as "holds none".

**Fix.** The key is the digest of the same request with unresolved names, as in release 0.2.0; a test pins it. The cluster compares the fingerprints of a repeated
request without their names. The repetition appends only if the dataset holds none of the files, or was deleted.

**Cost.** An import that is still open cannot be resumed under other names, because its stored chunks carry the old ones. The command is refused, and names the
`import abort` that lets it start over.

**Tests.** In `RepeatedImportIT`: `repetitionIsRecognizedAlthoughALinkHasAnotherTarget`, `keyDependsOnlyOnTheCommandAndTheContents`,
`openImportIsNotResumedUnderOtherFileNames` and `repetitionAppendsNothingAfterOneFileWasRemoved`.
