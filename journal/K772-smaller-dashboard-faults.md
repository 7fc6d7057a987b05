# K772: smaller faults of the dashboard, commands and exports

**Open.** Found by an independent tester (dashboard). No fix was attempted.

| Fault | Test, expected to fail |
|---|---|
| "Group by" resets to `label` after a visit to another dataset, because `setQueryTarget` replaces the options and nothing remembers the choice | `PrintFormIT.keepsTheGroupColumnAfterAVisitToAnotherDataset` |
| The summary says "1 hits" | `QueryFormIT.usesTheSingularForOneHit` |
| A candidate list does not say that it is cut, even within a tie | None |
| A dataset without a version cannot be selected, although its unindexed rows can be searched | None |
| Errors for an uploaded print advise options of the command | None |
| `1,5` in the field k becomes 15 | None |
| The datasets' status column is cut off at 1,280 px, and 19-digit integers break across lines | None |
| A token for other datasets is told that the dataset does not exist | None |

Other testers saw these once, and none has a test:

- An `--on-workers` export to a full disk leaves temporary files and stays open. A killed restore stays open, and its repetition starts over.
- With the systemd unit's umask, only the workers' user can read their exports. An attribute named `__filename` breaks pandas.
- By the audit log's documented rule, an attempt that got 403 looks interrupted.
- A filter with the allowed 100,000 values of ten characters exceeds the 1 MiB body of a query.
- `http://` against a TLS port prints a parser error that does not name the cause.
- An import of an array stores null attributes without a message, and an error of a Python import counts rows within a chunk.
- A leader took 42 s to become ready after 5 s of a full disk. Under a saturating mix, `verify` gave no reply in 70 s.
