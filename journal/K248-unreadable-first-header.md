# K248: an S3 failure skipped the check of the column order

**Found by** an independent model tester, as a lead. **Fixed.**

**Symptom.** A dataset without recorded names had its first file, with the header `x,y`, on S3. One request for that file failed, and a file with `y,x` was stored by position.

**Cause.** `UnrecordedNames` took every `IOException` for a deleted or converted file.

**Fix.** A transient S3 failure ends the command before its commit. A missing object, denied access and an invalid location still count as a file that is gone ([K124](K124-unrecorded-names.md)).

**Cost.** Such an import fails during an outage of `--s3-endpoint`, even if its new files are local.

**Test.** `UnreadableHeaderIT`.
