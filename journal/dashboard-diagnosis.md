# Which node the dashboard blames

Two panels drew a conclusion from absent data, and so blamed healthy nodes.

## Stragglers

**Problem.** A straggler was a worker whose last task ended later than the median worker's. After a throttled worker
had restarted, its spans were gone, and a healthy worker that had waited for it was named instead.

**Measurement.** Six workers and three coordinators on loopback, sharing six cores of a busy machine; 2M `skewed` rows of
dimension 64, which is one or two shards per worker. One worker was throttled with SIGSTOP and SIGCONT. Each row is one
build. The slowdown is a worker's time in local steps, divided by the median worker's time for as many steps.

| Worker stopped for | Finished late | Slowdown in shard steps: throttled, worst healthy | With partition scans too |
|---|---|---|---|
| 0% (four builds) | Nobody | –, 1.29 to 1.86 | –, 1.16 to 1.73 |
| 50% | The throttled worker | 2.56, 1.65 | 2.26, 1.63 |
| 75% | The throttled worker and a healthy one | 3.29, 1.31 | 2.92, 1.26 |
| 90% | The throttled worker | 19.5, 1.39 | 13.7, 1.22 |

| Option | Result |
|---|---|
| Keep the finish time, and mark missing data | Insufficient: the 75% build blames a healthy worker without any restart. |
| Store spans on disk or send them to the leader | Not built. It adds writes or leader traffic to every build, and a lost machine still leaves a gap. |
| Slowdown in shard steps | Separates these builds, but cannot see a worker that is too slow to build any shard. |
| Slowdown in shard steps and partition scans, and mark missing data | Chosen. |

Healthy workers vary more than expected, probably because spans carry no row count and these builds have few shards of
unequal size. The threshold of 1.4 for a late worker is below that variation; the minimum delay of 0.5 s kept the healthy
builds free of stragglers. Row counts in spans would make the comparison exact. No large real cluster was measured.

A worker reports for how long its recording is complete. That alone would mark every worker that was added after a build,
so the leader also records which workers were up in each phase.

## Nodes after an election

**Problem.** `alive` means that this leader has received a heartbeat. In the simulation, the first status after an
election listed four of five healthy workers as down.

| Option | Result |
|---|---|
| Count a node as alive until its timeout | Rejected: every election would revive the dead nodes for five seconds, and scripts that wait for a healthy cluster would proceed. |
| Wait until every node has been heard or has timed out | Rejected: the dead leader times out after 15 s at 400 nodes, and the call after 10 s. |
| Wait for one heartbeat interval, and report the rest as `heartbeat_pending` | Chosen. On loopback, only the old leader was ever shown as unknown, after a kill and after a pause (one run each). |

## The resulting rules

### Stragglers

A healthy worker finishes late when it waits for a slow peer or takes over its tasks. The timeline therefore compares the
steps that involve no other node: scanning partitions, and building, writing and syncing shards. A straggler takes over
twice the median time for them, or over 1.4 times if it also finishes late. A delay counts from 5% of the build's duration
and at least 0.5 s. A slow network makes no straggler; it shows as long `Pull` and `Replicate` tasks.

Nodes keep the tasks of their last four builds in memory. A worker that is unreachable, or has restarted since the build
began, is marked as missing data.

### Query form

Changing the query or the selection removes the answer and discards a pending one. An answer is marked once a newer
version exists. A page that is opened while there is no leader cannot list the datasets; type the name to search one.

| A vector may be | Example |
|---|---|
| Numbers separated by commas, semicolons and spaces, by tabs, or by line breaks | `0.5, 1.25`, `0.5 1.25`, a row or column of a spreadsheet |
| The same with decimal commas, if they are quoted or no comma separates them | `0,5;1,25`, `"0,5","1,25"` |
| Either in brackets, braces or parentheses | `[0.5,1.25]`, `[[0.5 1.25]]`, `(0.5, 1.25)` |
| Printed by NumPy or PyTorch | `array([0.5, 1.25], dtype=float32)`, `tensor([0.5, 1.25])`, `[np.float32(0.5)]` |

The form refuses everything else, such as thousands separators and formulas, and text with two readings, such as `0,05`,
`1,000` or `0,5, 1,25`.

### Security and load

The page loads nothing from another origin, and keeps the token in the tab's session storage. Its
Content-Security-Policy forbids inline scripts and styles and, through Trusted Types, turning a string into markup.

A visible tab asks every node for its query counters every 3 s. During a build it also collects their profiles, every 2 s
for up to 40 workers and every 20 s for 400. Open it on a coordinator to keep that work off the workers.
