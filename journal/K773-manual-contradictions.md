# K773: 19 contradictions in the manual of 0.5.0

An independent model tester found them by reading the documents. Each was compared with the code, by the rule of [the first list](contradictions.md).

## The code now keeps the stronger statement

| Statements | Change |
|---|---|
| No repeated import restores deleted rows; a deletion misses a removed file | [K602](K602-deletion-misses-rows.md). Only `--allow-duplicates`, which asks for it, appends them, and the promise now names that option |
| No file is stored twice; those from before 0.5.0 or from memory are excepted | [K603](K603-reencoded-copy.md). Over HTTP without a fingerprint, the cluster has no bytes to compare, so a copy that decodes to other rows is a new file |
| A query token only reads; it can retire a version | [K609](K609-query-retires-version.md) |
| Memory depends on the heap; the catalog grows with the files | [K62](K62-catalog-size.md): an import that would exceed the heap is refused |

## The promise stays, and the defect is a known issue

| Promise | Defect |
|---|---|
| A lost index file is recreated bit for bit | [K360](K360-lost-codebooks.md). The leader now submits the build, so the latest version needs no operator |
| An overload ends no node and stops no build | K500, which is part of the contradiction about memory above |

## Both cannot hold

| Statements | Kept | Reason |
|---|---|---|
| A version is never modified; deletions change its answers | Its files never change, and an answer equals a scan of its version and revision | A pinned version that served an expunged person would defeat the deletion |
| Queries continue without coordinators; only while most workers are connected | The condition | A cut-off minority cannot know of a deletion ([read lease](read-lease.md)) |
| Three coordinators tolerate one failure; not at a restart of all | The restart rule | With two of three, one old disk loses acknowledged commands ([K15](K15-queries-without-leader.md)) |
| Ids are never reused; restored workers may have forgotten some | The first, and raising the floor is now a step of the procedure | No restored disk has the lost ids ([K132](K132-restore-reuses-ids.md)) |
| A removed node's key is refused; not if an earlier release removed it | The first, and the manual asks for the rotation | The catalog has no record of those removals ([K31](K31-removed-node-key.md)) |
| A deletion cannot be undone; `--discard` serves the rows again | The option, which the warning now names | It applies only after the restore of an older catalog, and returns no erased row |

## One statement was inexact

| Subject | What holds |
|---|---|
| `EXPLICIT_ERRORS` | Its list was that of the recorded workload, for which `ErrorCheck` still enforces it. A fault gives 503, except 409 for a commit whose chunk must be sent again, and K61 |
| 30 s or 100 s | A candidate list may compute for 100 s, but fails within 30 s without a replica. `CandidatesTest.failsWithinThirtySecondsWithoutAReachableReplica` now shows that |
| The default for removed files | The command appends them, and HTTP with fingerprints skips them. Each page was right for its interface, and the API now names the equivalent option |
| Bytes of a row's label and attributes | 1,048 of JSON on average, which is 32 MiB for 32,000 rows. Labels of 1,024 bytes therefore fit |
| What the tree depends on | The rows, their ids, the seed and the leaf size. It changed in 0.5.0, as the changelog says |
| When a worker opens its port | After at most 20 s of warm-up, whether or not its indexes are loaded. The changelog's minute includes the start of the JVM |
| The default vector | The rule of the input page. The help no longer abbreviates it |
| The limit of one attempt | 120 s, counted for a long call from the node's last confirmation. Without any, K211 applies |

An independent check found three of these rewordings weaker than the promises, so P1, the list of `EXPLICIT_ERRORS` and the 30 s until a node opens its port are restored. The guarantees name deletions and corrections under their limits.
