# K841: a paused worker wrote a part of an old export into the next one

**Found by** an independent model tester (core).

**Symptom.** An export was moved away, and another one written to its path. A worker that had been paused during the first then added its parts.
pandas read 58,800 duplicates and 600 deleted rows.

**Cause.** The worker checked the export before it encoded a part, and resolved the path afterwards. No check before a write can suffice, since the pause can follow it.

**Fix.** `ExportWriter.writeFencedFile` creates a temporary file, then confirms with the leader that the export is open and that the directory has no other manifest, and then renames.
The temporary file was therefore in the export's own directory, and has moved or vanished with it, so the rename fails in any other. The manifest is written the same way.
In S3 the rename is a copy and a deletion. No message changes, but a worker of 0.5.0 is not fenced.

**Options.** A staging directory does not exist in S3, and makes one worker move every part. A multipart upload that the completion aborts needs two more permissions.
A conditional `PUT` needs a placeholder, which can itself be late.

**Cost.** Two catalog reads and one lookup per part. In S3, also one copy on the server and one deletion, which needs that permission; a versioned bucket keeps the temporary object.

**Limit.** A worker that is paused directly before it creates the temporary file can create that, and its directory, late. It deletes the file at once, unless it is killed first.
Readers of Parquet ignore the name.

**A bug of this fix.** A server that ignores `x-amz-copy-source` stored empty files with status 200, and the export succeeded. The reproduction script of [K708](K708-s3-error-with-status-200.md) showed it.
A copy now needs a `CopyObjectResult`. Without one, the worker reads the temporary object and uploads it again, which a pause between those two steps can outlast.
Refusing such servers was rejected, since 0.5.0 exported to them. `S3ClientTest.copyNeedsTheConfirmationOfTheServer` covers the detection.

**Test.** `LateExportWriteTest` stalls a worker before the creation and before the rename. `ImportIT.exportsToS3AndRestoresOnEitherRoute` covers the copy, without a pause.
