# The final check of 0.6.0

Independent model testers, who wrote none of the code, ran these on real processes. The machine's load exceeded 100 for part of the time.

## Histories

All had TLS and five coordinators. **None showed lost confirmed data or a wrong answer.** One found [K1105](K1105-revived-import-blocks-edits.md).

| Clients | Commit | Entries | Faults |
|---|---|--:|---|
| HTTP | `243d6742` | 20,621 | A restore, a forced recovery, power loss of all nodes, slow and empty disks, a one-way partition, kills, changing leaders |
| The command, Python, Java | `db59f8b6` | 4,477 | One-way partitions, slow disks, power loss, a drain, pauses, kills; 460 faults of endpoints and 112 of S3 |
| HTTP | `db59f8b6` | 23,731 | One-way and other partitions, drains, corrupt files, a lost zone, a clock jump, power loss; slow, full, empty and old disks |
| HTTP | `8b4d817a` | 18,569 | One-way partitions, a slow disk, power loss, a restore |
| The command, Python, Java | `8b4d817a` | 820 | One-way partitions, slow disks, power loss; 69 faults of endpoints and 6 of S3 |

The checkers caught 78 of 79 falsifications, and the last one, a lost pin, after a repair. 44 digests equalled those of a local build. After `8b4d817a`, the product changed only in the rows that a repeated decision counts.

**Not checked:** on `8b4d817a`, drains, forced recoveries and completed erasures, because K1105 stalled that history. On any commit, partitions longer than the lease, the erasure of attributes, `--discard`, token expiry, the audit log, upgrades and overload.
Other testers ran upgrades from real nodes of 0.5.0, `--discard` and an overload, each against a model of their own.

### Later histories

| Commit | Histories | Entries | Result |
|---|--:|--:|---|
| `fcb5bc63` | 8 | 101,000 | [K1140](K1140-restore-forgets-erasure.md) |
| `209ad86d` | 7 | 70,000 | [K1175](K1175-empty-coordinators-after-a-restore.md) |

Three of each set had five coordinators. Both sets had all clients, a completed drain, restores, forced recoveries, power loss, one-way partitions, slow disks, and disk scans after erasures; the first also had partitions longer than the lease. Neither lost a confirmed row or returned a wrong hit.
In the second set, the checkers caught 162 of 166 falsifications, since they excuse too much around restores, and an eighth history was aborted because its script could not handle a documented 409.
After `209ad86d`, the product changed for K1163, K1164, K1170 to K1173 and K1175.

## Reproduction scripts

All 157 scripts of earlier bugs ran, with 17 of the latest finds, on commits from `3a08ea3f` to `5add6068`. 162 passed unchanged, 70 of them without their controls. Ten passed as copies: eight follow a changed procedure or retry their set-up,
one needs another trigger, and one keeps only its control, because its plan no longer exists. K6 and K1105 failed; the latter passes since its fix. On `4b44af85`, the 33 scripts for formats and clients ran again, with the same results.

## Leads

- After a corruption, retired index and row files stayed for over 200 s instead of a minute.
- Two replies of `erasure-status` had pending rows, but named no blocker: [K1115](K1115-erasure-status-omits-build.md).
- After `node remove`, an edit stayed pending for 407 s across elections: [K1116](K1116-elections-restart-lease-wait.md).
- `recover-deletions` once refused a dataset from an export for rows that no file lacked: [K1143](K1143-omitted-ids-count-as-lost.md).
- By reading: recorded refusals count towards the catalog's limit for seven days; the deleted ids of `verify` are not reserved; a copied data directory keeps its id. The last one lets a worker move to a new disk without a trace of the old one, which is then one of the copies that [no erasure reaches](K607-erasure-limits.md#out-of-reach).
- A Python bound at midnight without a zone becomes a date, so `gt` and `lte` should misplace a row with a zone at exactly that time: [K1139](K1139-date-as-a-bound.md).
- After a forced recovery that lost no commit, 4 of 8 datasets needed `recover-deletions`. Under load, that command got 503 for up to 67 s although all nodes ran.
- A midnight without a zone in Parquet's INT96 is stored in a string attribute as a timestamp, not as the date.
- By reading: `--discard` on an old backup, a compaction and then the restore of a newer backup may bring back old values; `orphan export` may write a deleted dataset's erased rows from an old copy without its option.
