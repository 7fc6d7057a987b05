# Version layout

Release 0.1.0 stores each shard's rows three times, although the input already holds them three times. Two thirds of a rebuild's network
bytes were those copies. A version now replicates only index files, with [codes](codes.md) and ids. Exact distances come from a row file on
the builder (`row_files=on_builder`), or [from the input chunks](remote-rows.md) (`none`).

## Runs

B3: 200M `skewed` rows on 40 one-core workers, with TLS, retention 1 and the standard load. All runs used the same machines and their
root disks. Each change of program restarted all nodes and ran one build without load first. The idle window was 20 s, so its p99 is one or two bursts.

| Program | Rebuild, s | Idle p50, p99, ms | During the build |
|---|--:|---|---|
| 0.1.0, round 1 | 95.1 | 26, 317 | 107, 871 |
| `on_builder`, round 1 (`e161e53`) | 73.4 | 29, 441 | 97, 1,035 |
| 0.1.0, round 2 | 103.6 | 31, 307 | 111, 938 |
| `on_builder`, round 2 (`0d19a32`) | 73.8 | 30, 270 | 92, 776 |
| 0.1.0, round 3 | 107.5 | 30, 422 | 104, 1,179 |
| `on_builder`, round 3, on the upgraded data of 0.1.0 (`3aabbb1`) | 80.2 | 36, 407 | 93, 848 |
| `on_builder`, a further run of `e161e53` | 72.2 | 27, 242 | 95, 902 |
| `on_builder` with the partition balancer (`a895924`) | 73.1 | 33, 226 | 96, 765 |
| `none`, while serving a version with row files | 67.9 | | |
| `none`, while serving a version without | 103.3 | 72, 584 | 314, 1,390 |

Every build had the same digest, and no query failed. In each run three answers from the new version equalled a full scan. Retention 1 had
already retired the old version, so its sampled answers could not be compared.

| | 0.1.0 | `on_builder` | `none` |
|---|--:|--:|--:|
| Shuffle, GB | 45 | 45 | 45 |
| Replication, GB | 88 to 90 | 23 | 23 |
| All bytes against the 51.2 GB of input | 2.6x | 1.34x | 1.34x |
| Disk per version against the input, calculated from the bytes per row | 2.6x | 1.66x | 0.66x |

## Choice

`on_builder` is the default. Omitting row files saves about 5 s of a build. But a nightly rebuild runs while the previous version is served, and queries
without row files call many workers: that rebuild was as slow as the release's, with 2.5 to 3 times the median latency. `none` remains for small disks.

**The rounds gave 1.30x, 1.40x and 1.34x, so the target of 1.5x is missed.** The phases before the shards still take 20 to 24 s, as in the release, and a worker
is idle for half of them. Over 57 s of `partition` and `shards`, a worker's largest items were, in seconds: the network tunnel and interrupts 12.8,
time stolen by the host 12.5, build threads 7.7, the JIT compiler 5 (2 in a third build), queries 3.5, bulk I/O 3.4, idle 2.6 and disk threads 2.
The next steps are fewer passes and barriers before the shuffle, and overlapping those passes with it.

## What became slower

| | 0.1.0 | Now |
|---|---|---|
| [Box queries](codes.md#boxes) on correlated data, one core | | 3 to 11 times the processor time |
| p99 of box queries at B3, idle, rounds 1 and 3 | 53, 65 ms | 137, 97 ms |
| The same during the build, round 3 | 244 ms | 542 ms |
| Median query, idle | 26, 31, 30 ms | 29, 30, 36 ms |
| Local construction of 4M rows after row assignment was shared with the cluster; median of four alternating runs | 3.33 s | 3.65 s |
| Size of a local index | | 25% more |

A search also needs its whole index file on the heap, and a version now depends on its input. B7 leaves about 11 bytes per row,
which unrotated codes for boxes could use.

## What failed

Moving partitions from slow workers to their other replicas shortened the slowest worker's `CountChildren` from between 9.6 and 11.1 s to 7.9 s, and the phases before the
shards from between 20.1 and 22.7 s to 19.2 s. The whole rebuild gained nothing in its one run, so the balancer was removed.

In the first build after a restart, `scan` takes 13 to 19 s instead of 5, in both layouts. The cause is unknown.
