# K235: the backup, restore and drain procedures omitted conditions

**Found by** an independent model tester (operator tools), on real processes.

| How it showed | Cause | Correction of the manual |
|---|---|---|
| A second `cp -a` backup into the same directory restored as the first one, and `verify` passed | Two log segments had the same first index, where `StorageScan` ends the log | Each backup needs an empty directory |
| A restore over existing directories kept the newer catalog | Their snapshot superseded the backup's log | Erase the directories first |
| A restore admitted a worker whose key had been revoked | The backup's `nodes` lacked its `generation` | Rotate the certificates |
| A worker that was down showed no blobs, and its removal lost rows | cli.md omitted that it must be alive | It states that |

**Not changed.** A coordinator still treats mixed log files as damage, logs a warning and drops the later entries. A refusal to start was not tried; it would also stop a
member that can catch up from the others.

**Tests.** None is automated. The tester's control runs, which follow the first, second and fourth correction, passed. So did its case for the third, with the certificates rotated in step 2: the revoked worker stayed out, and an import, a build and `verify` succeeded.
