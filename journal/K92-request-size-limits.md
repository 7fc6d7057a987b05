# K92: imports within the documented limits were too large

Found by an independent model tester (clients).

| Refused import | Cause | Fix |
|---|---|---|
| 10,000 paths of 185 characters with `--on-workers` | `load` has each path twice, and took 4 MiB | 32 MiB, which holds 10,000 ASCII paths of 1,024 characters |
| 32,000 labels of 882 bytes with quotes | The limit of 32 MiB counted JSON escapes | An escape counts as one byte. The parser streams, so the memory bound is the same |

Smaller chunks would have solved the second case too, but the worst case of six bytes per character needs six times as many
chunks in the catalog. The old body limit also kept the request within a log entry of 4 MB. That is now checked on the
compressed command, with advice.

**Cost.** Opening an import compresses its command once more.

**Tests.** Three in `ImportRecoveryIT`, each of which got the old 413 before the fix.
