# K836: once all rows of a file were erased or exported, its changed version restored them

**Found by** an independent model tester (clients).

**Symptom.** A file with only one person's rows was refused after that person's deletion if a line was appended. After the erasure, or in a restored export, it was imported, with the deleted rows.

**Cause.** A file without rows loses its name, because a path can name a person. The rule for a held path looks files up by name.

**Fix.** The name becomes `(deleted rows)` followed by 128 bits of the path's SHA-256. The command and the commit look a path up in that form too, and refuse other contents, also with `--replace`.
The advice, `--allow-duplicates`, works. The file that it appends then takes over the path, because an erased file cannot be removed. `remove-file` releases a path, as before.

| Option | Result |
|---|---|
| Keep the path | Names a person in every listing and export |
| A new field for the digest | Changes the catalog, the merged records and the manifest. In the name, all of them carry and index it already |
| A keyed digest | The cluster and each export need the key, so it hides nothing from their readers |

**Cost.** Whoever can read the file identities, a backup or an export can test a guessed path. The manual already advises against naming files after persons.

**Limits.** At feature level 1 an erasure must drop the name as 0.5.0 does. Such a path, and any that 0.5.0 has erased, is not recognized. Exports have the digest at both levels.

**Changed test.** `ErasureTest.emptiedFileLosesItsNameAndStaysHeld` imported other rows from the erased path, as the first design of the erasure intended.
The cluster cannot tell those from the deleted person's rows, so the test now expects the refusal.

**Tests.** `FileStateTest.pathOfAnErasedFileStaysHeld`, with single and merged files, and `ExportIT.pathOfAFileWithoutRowsStaysHeldAfterARestore`.
