# K884: every backup delayed a pending erasure by six hours

**Found by** an independent model tester (restore), as a regression of the fix of [K725](K725-backup-hold.md).

**Symptom.** With a backup between a deletion or a file's removal and the builds that retire its last version, the rows stayed on disk. For a removed file, `pending_row_count` was 0 meanwhile.

**Cause.** The hold took the files that the retirement and its compaction unlisted. With regular backups, that is every erasure.

**Fix.** A dataset's hold ends when it retires a version while it has a removed file or an unreleased edit. The backup procedure already excludes builds during the copy.

| Option | Verdict |
|---|---|
| Document the delay | Weakens the promise for everyone who runs backups |
| No hold while an erasure is pending | A merge during the copy would lose rows again |
| End the hold at any compaction | The leader can start one by itself just after the backup |

**Cost.** A build that commits during the copy, against the procedure, can now remove files of such a dataset from it.
A backup between the retirement and the compaction still delays that erasure, because it needs those files; the rows count as pending meanwhile.

**Tests.** `BackupHoldTest.backupDoesNotDelayTheErasureAfterALaterBuild`, which fails without the fix. `compactionForAnEarlierDeletionKeepsTheReplacedFiles` built a version after the backup.
It now builds before it, and an export postpones the compaction.
