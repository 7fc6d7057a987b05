# K1112: a deletion after the restore of an older backup missed the files of a newer one

**Found by** an independent model tester (operator). It is a remainder of [K1041](K1041-rows-that-a-lost-edit-lacks.md).

**Symptom.** The operator restored an older backup, deleted a person, and then restored a newer one. `--apply` succeeded, and the person's rows in a file that only the newer backup had were served.

**Cause.** An edit file named the files that its catalog had dropped, but not those that its catalog had never had.

**Fix.** The scope of an edit has, for each earlier epoch, the id after the last file that its catalog had (`gapStartIds`). The decision treats a file from that id on like a dropped one: it fails with 409 and names the file.

**Rejected.** Adding the gaps to the missed ids: a gap has up to a billion ids, which take about 15,000 bitmap containers in every edit file (calculated).

**Cost.** One id per earlier epoch in each edit file, and nothing in a cluster that was never recovered. It needs feature level 2.

**Test.** `LostImportTest.editAfterAnOlderBackupDoesNotCoverTheFilesOfANewerOne`, which failed before.
