# Contradictions in the manual

An independent model tester listed every promise of the brief and of the manual at `89945c8`, and found 19 pairs of statements that conflict. The rule was to make the code
keep the stronger statement, and otherwise to keep the one that protects data.

## The code now keeps the stronger statement

| Statements | Change |
|---|---|
| Stopping a node is always safe; an only voter can need a forced recovery after a crash | [K16](K16-crashes-at-bootstrap.md) |
| Queries need no coordinator; a node that restarts without a leader answers none | [K15](K15-queries-without-leader.md). It still needs a majority, because a minority cannot prove which version is the latest |
| Version numbers only grow; a forced recovery reuses one | [K2](K2-version-number-reuse.md). A restored backup knows nothing of later numbers, so the procedure ends with a forced recovery |
| All attempts of a write share a key; three routes take none | [K35](K35-late-refused-requests.md) |
| Every node needs 1 GiB; `cluster start` gives 512 MiB | [K20](K20-loopback-heap-minimum.md) |
| A request has 120 s; long calls have no limit | [K74](K74-lost-reply.md): the limit counts from the node's last confirmation |
| A query fails within 30 s; its check allows 35 s | The check allows 0.1 s for the network. The code already met that. Labels that are streamed after the response has started stay outside the limit, since no limit fits every size and connection |

## Both cannot hold

| Statements | Kept | Reason |
|---|---|---|
| No fault loses acknowledged data; some do | The limits, which name those faults | No system keeps data whose every copy is destroyed ([K4](K4-three-destroyed-disks.md)), and a forced recovery is the operator's decision to give commits up |
| A committed version is never modified and keeps serving; the upgrade from 0.1.0 converts its files and replies 503 | The conversion | The tree, its digest and every answer stay the same, and an old file is deleted only after its replacement is committed. Serving both layouts would keep a second search engine for one upgrade, which stops all nodes anyway |
| An acknowledged build always commits and stays listed; builds fail and expire | Failure and expiry | A build that committed without lost rows would give wrong answers. Failure is reported, so the build is not dropped silently. An unbounded history would exhaust the catalog |
| A write needs two zones; one faulty worker stops no write | The second, only where the other zone is that one worker | [K69](K69-single-worker-zone.md) |

## One statement was inexact

| Subject | What holds |
|---|---|
| Hyperboxes of upper tree nodes | They are the union of their subtrees' stored boxes, so they contain every row |
| One build at a time | One makes progress; a waiting one can stay `running` |
| Order of starting nodes | Any order works, and coordinators first is faster |
| Indexes that exceed the heap | Their codes are paged out |
| Row files | A cache while the input is intact, and otherwise a source of rows; the only copy in a local index |
| File ids | They continue after those of a deleted dataset of the same name |
| `version` and `min_version` in Python | Every search takes them; `get_row` reads the input and has no version |
| `ready` | In `cluster status` it is `ready` and `voting` of `GET /node` |
| Bytes per row of an index | Measured again: 56 in the file and 57 in memory, and one more with ids above 16 million |
