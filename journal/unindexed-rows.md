# Searching unindexed rows

## Problem

A morning's enrolment could not be found until the nightly build. The rows that the latest version lacks, the *tail*, are up to 0.5% of the
dataset: 10 million rows at the lab, in up to 86,400 imports. They are not clustered, so every probe of a print must visit all of them.

## Who searches them

The figures are calculated for 400 workers and a print of 2,900 probes, with 15 µs per probe and index for its tables and descent.

| Option | Calls per batch | Probes sent per print | Verdict |
|---|--:|--:|---|
| The replicas of each chunk, with an index per chunk | 400 | 300 MB | One enrolment per second makes 86,400 indexes: 1.3 s per probe |
| The replicas, with one index per worker | 400 | 300 MB | Six times the traffic of the version's search, which calls 71 workers per probe. It needs relays, and a failover changes the rows of several indexes |
| The worker of the shard that the upper tree assigns | none more | none more | A shuffle per import. The router's regions do not enclose the new rows, and a first import has no tree |
| **One worker per segment of ids, which fetches the chunks** | 53 | 39 MB | Chosen |

A segment fills half of the largest subtree, 190,000 rows of 64 dimensions at most. Any worker can serve any segment, so failover needs no replica of the cache,
and costs the next worker one load. With a single owner per segment, 53 workers would carry the whole tail. Every 50 workers therefore hold a copy, and a receiving
node always asks the same copy. Nothing is stored, and the catalog has no record of it.

The tail is searched after the version, whose k-th distance among 200 times as many rows excludes nearly every code. Searching both at once would save a round
trip, but each segment would then find and send its own k nearest.

## Runs

A worker holds a segment as a few *runs*: rows, columns and an index in the shard format, which the ordinary scan searches. New rows become a run of
their own. A run is merged in the background with the later ones once it has at most eight times their rows.

A request names ranges of ids and their row count, not chunks. It stays small with any number of imports, and runs survive the merging and compaction
of their chunks. A worker that lacks rows asks for the chunks, which costs one more round trip per import. Reading them from its own catalog would have
saved that, but a deleted unindexed row is erased within seconds, and a print that began earlier could then not be answered at its revision.

Deletions and removed files become masks. A run serves only requests from its own edit revision on, and the row count exposes one that lacks a removed file.

## Freshness

| Option | Verdict |
|---|---|
| Acknowledge an import once every node has it, as a deletion does | Every enrolment takes 132 s while one node is down |
| The clients send the import's revision | Helps only the client that enrolled |
| **The query reads the leader's catalog** | Chosen. Concurrent queries share one log entry. Without a leader the query fails, since a silent omission would look like a person without a record |

Delegates of a candidates request had to be at the receiver's revision, which one import per second makes rare. They now limit their snapshot
to the receiver's last id, and compare the edit revision and the row count before they search.

## A large tail

The tail must fit the workers' cache. Above that, a scan of the chunks would be exact, but a print would time out and keep the cores from the build that ends
the problem. The query instead submits a build and replies 503, which clients retry. Imports submit none, so a program that never sets the field sees no version
that it did not ask for. After a rollback, or a failed or cancelled build, the operator decides.

A token that may only query triggers that build too. Requiring a stronger one was rejected: the examiners' queries would then fail until the night, although the
rows are there because an authorized client imported them. A query cannot create the condition, and it chooses no parameter. The idempotency key is the version
number, so all nodes together submit at most one build per version, and the next needs another full tail. The build retires an unpinned version, as any does.

## Measurements

`benchmarks/measure-enrolment`, on `manifold` rows of 64 dimensions with two attributes. All nodes and the client shared three cores with other jobs, at a load of
about 200, so the nodes' processor seconds (in parentheses) are the steadier figure. The disk held 8 million rows with one replica, not the 20 million of the target.

Each round adds 0.5%, and then 0.5% more while it deletes 2% of the persons. A print is the median of five candidates requests. The target was 1.2 times.

| Seconds | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Print | 1.85 (2.91) | 2.62 (3.54) | 1.82 (2.96) |
| With unindexed and deleted rows | 1.97 (3.23) | 2.12 (3.40) | 2.22 (3.31) |
| The first of those, which builds runs and masks | 2.75 (5.02) | 2.95 (4.35) | 2.93 (4.21) |
| Night | 16.1 (30.4) | 19.3 (31.8) | 15.5 (29.1) |
| Night with deletions | 19.3 (35.1) | 16.2 (31.7) | 14.3 (25.9) |

By processor time, prints took 0.96 to 1.12 times as long and nights 0.89 to 1.15. The worst elapsed ratios were 1.22 and 1.20.

| Import of 100 rows until a candidate list has the person; median (maximum after the first) | 8M rows, one worker | 1M rows, three coordinators, four workers |
|---|--:|--:|
| HTTP | 0.18 (0.43) | 0.16 (0.20) |
| Python | 0.27 (0.44) | 0.18 (0.21) |
| Java | 0.27 (0.40) | 0.20 (0.23) |
| Two commands | **6.8** (7.1) | **4.1** (5.0) |

The commands miss the target of a second through the JVM's start: `--version` alone took 1.6 to 1.9 s there. See [command-line](command-line.md) for the options.

On the larger cluster, 2,900 rows were found after 0.25 s, and the first query after an import of 100,000 took 0.39 to 0.47 s. The leader's catalog
costs a single query 8 to 11 ms on top of 13, and could overlap the search of the version. No run has checked the calculations for 400 workers.

### At 20 million rows

Measured with the same script, on one coordinator and one worker with a heap of 10 GB, because the disk allowed only one replica. Nodes and client shared eight cores
with other jobs, at a load of 50 to 175 on 32 cores. An open export delayed each compaction until the old version was deleted, also to save space.

| Seconds (processor seconds of the nodes) | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Print | 0.73 (3.20) | 0.97 (3.32) | 0.97 (3.21) |
| With 0.5% unindexed rows | 1.33 (3.14) | 1.44 (3.60) | 0.89 (3.16) |
| Print after the night | 0.70 (3.03) | 1.37 (3.42) | 0.92 (3.25) |
| With 0.5% unindexed and 2% deleted rows | 0.63 (2.98) | 1.43 (3.50) | 1.04 (3.63) |
| The first of those, which builds runs and masks | 2.30 (5.54) | 3.62 (6.64) | 2.63 (5.58) |
| Night | 13.7 (49.7) | 21.0 (44.8) | 10.7 (33.4) |
| Night with deletions | 10.6 (34.6) | 13.5 (34.6) | 9.8 (35.9) |

With unindexed and deleted rows, prints took 0.91 to 1.14 times as long, and nights 0.64 to 0.91; by processor time 0.98 to 1.12 and 0.69 to 1.08. The first print after a
deletion misses the target of 1.2. So do two elapsed times with unindexed rows alone, at 1.5 and 1.8, whose processor times are within 1.08. Compilations and tests shared half of those cores.

| Seconds for a person of 100 rows at a load of 58; median (maximum after the first) | Import until a candidate list has the person | Deletion |
|---|--:|--:|
| HTTP, 20 times | 0.06 (0.07) | 0.07 (0.09) |
| Python, 20 times | 0.07 (0.24) | 0.07 (0.11) |
| Java, 20 times, by a separate program | 0.07 (0.15) | 0.08 (0.10) |
| Command line, 5 times | **1.69** (1.69), of which the import takes 1.04 (1.06) | 0.62 (0.64) |

The command line still misses the second; [command-line](command-line.md#enrolments) has the reasons. A first Java run enrolled uniformly random rows and took 0.45 (0.72) s.
Probably its probes, which lay far from the data, pruned little. The first query after a deletion took about 0.5 s longer.

## A wrong answer that the simulation found

The tree builder reorders its rows once they exceed a leaf, and the masks still assumed id order. Every scripted test had runs below 1,024 rows, and the
row count matched. One seed of `DeletionFaultTest` returned the wrong neighbours.
