# K769: a repeated `export --on-workers` got 404, although the export was complete

**Found by** an independent model tester (access).

**Symptom.** After one broken connection the command reported "has no open export", and the location held a complete export.

**Cause.** The first attempt continued, and ended the export while the second was writing parts. The second had looked for the manifest only at its start.

**Fix.** Before an attempt reports a final error, it looks for this export's manifest again. The temporary files of other attempts are now deleted after the manifest is written,
so an attempt that fails for that reason finds it too.

**Rejected.** Recording the completion in the catalog needs a new feature level, and the manifest already tells it.

**Cost.** One more call for a failed export. Both attempts still write all parts.

**Test.** `ExportIT.attemptsThatOverlapReturnTheSameSummary`.
