# Rolling upgrades

## Problem

[Feature levels](feature-levels.md) admitted mixed releases, but nothing had selected a format by level, and no upgrade had run under load. An operator had to poll each node for
`ready` and `voting`. A previous program that returned after `finalize-upgrade` kept running without connections, and logged "install the same release on both".

## When a zone can stop

`can_stop` holds if all other members are ready, and have a majority of the voters and a confirmed replica of each file.

| Option | Result |
|---|---|
| Use the leader's heartbeats | Not built. A killed node is `alive` for another 5 s, so a script that restarts one zone and asks about the next would stop both |
| **The leader calls every member** | Chosen. One call per member and request. A node that does not reply within 3 s counts as not ready |
| Require enough workers for writes | Rejected: a cluster of three workers could never stop one. Writes wait instead |
| Count files without any confirmed replica | Rejected: one lost file would prevent every restart |

The status is no lock. Two operators who ask at the same time can stop two zones.

## Refusing the previous program

The transport compares the peer's levels with the catalog's level at each frame, not only at the hello, because a restarted node learns that level late. Its refusal ends the peer's process. Only the *catalog's* level
has that effect. If the ranges alone had it, one node with a too new program would end all the others.

## The second program

`NextProgram` compiles edited copies of a few source files, and puts the classes first on the class path of a copy of the distribution. Its level 2 has catalog format 7, a new command, a new field in every call
to the leader, and row files of version 3. The product has no code for it. An edit whose target text has gone fails the test with that edit's name.

The simulation has one set of classes, and its checkers decode the log, so its two programs differ only in their levels.

## Guarding the formats

A level covers whatever a node sends or stores, but only commands have a check at run time. `FeatureLevelGuardIT` compares three listings with those of the release.

| Listing | Size when written | Finds | Misses |
|---|---|---|---|
| Methods, records, fields and enum constants, reached from all class literals and static codecs | 106 methods, 1,080 fields | Every change of a CBOR or JSON schema | A changed meaning |
| A hash of the methods that access a byte buffer | 98 classes | Changes of search messages, shuffle segments, patches, samples and Raft files | A value that another method computes differently |
| Checksums of the files that one worker writes for two imports, two builds and a deletion | 24 files | Any byte, also from other codes or another tree | Cell files, which the encoder hashes cover |

Stored samples of each binary message were considered instead of the hashes. About a dozen methods reply with a bare buffer whose layout is in their handlers, and a new codec would be missing from such a list.
The hashes also flag harmless edits of an encoder, after which the developer records the listing again.

Once the level is raised, the guard allows other encoders and files, so it cannot show that the new program still writes the old bytes at the old level. `benchmarks/measure-upgrade` with the two real releases does.
`@SinceLevel` does not cover enum constants, since `api` and `core` cannot depend on it; the listing shows them.

## Results

Measured once, with 3 coordinators and 6 workers with TLS that shared three cores. A first version of `RollingUpgradeIT` upgraded all three zones, reverted all, upgraded again and finalized, in 775 s.
Its history had 15,392 answers, all equal to a scan, and 10,293 queries on the running nodes during the restarts, of which none failed. All 57 acknowledged builds committed or were cancelled by the workload.
The test now reverts one zone only.

## Under the standard load

`benchmarks/measure-upgrade` ran three times, by a tester who had not written the upgrade. Its second program was `system-tests/target/next-program/bin/gngtree`, which `RollingUpgradeIT` leaves behind.
Three coordinators, six workers with 1 GiB heaps and the load generator shared three cores of a busy machine, with 1M `skewed` rows. Each run upgrades three workers and commits a build,
then upgrades, reverts and upgrades all zones, and finalizes. A build starts 10 s after the previous one. All figures are measured.

| | At `c2bc9f69`, beside Maven builds on the same cores | At `6d5743c0` | At `6e001c28`, beside the test suite |
|---|---|---|---|
| Queries; failed after the client's failover | 49,110; 0 | 42,166; 0 | 30,804; 0 |
| Answers compared with a scan; different | The check failed | 3,044; 0 | 2,464; 0 |
| Builds | None failed | 26, all committed | 26, all committed |
| The build with half of the workers on each program | 4.6 s | 8.3 s | 4.7 s |
| The restart of a zone | 46 to 92 s | 27 to 51 s | 28 to 52 s |
| p50; p99; maximum of the whole run | 31 ms; **22.9 s**; 43.8 s | 15 ms; 681 ms; 4.2 s | 32 ms; 2.3 s; 8.3 s |

During the second run's restarts and builds, the p50 was 30 ms and the p99 1.05 s, against 6 and 44 ms afterwards. The first run's tail comes from one minute in which the load generator itself
sent up to 9.6 s late; the cause of that stall was not determined. Outside that minute, no 20 s interval had a p99 above 3 s.

The script had two faults, and the product none. The answer check refused versions that another client had built and that were retired, so it now reads their row counts from the build history.
Three zones of two workers also never gave a half on each program.

## From 0.4.0

The changelog's steps were followed once, on a TLS cluster of 0.4.0 with four workers and three versions of up to 420,000 labelled real rows. 93 kNN, radius and box queries gave the same ids, distances
and labels as before, and every version verified. A deletion and a correction applied to the old versions. Nights, a new attribute, a rollback, erasure, and a named token with its revocation on all seven nodes worked,
and the answers of two nights and of the rollback equalled a scan. Starting 0.4.0 again elected no leader within 25 s, and the data verified afterwards.

One step was missing. Release 0.4.0 did not record the label column, so a first import without `--label-column` stores no labels, with only the message that names the omitted column.

## The guard's listing

A listing that `config/record-feature-level` wrote equalled that of a second run on the same machine.

## From 0.5.0 to 0.6.0

One run of `benchmarks/measure-upgrade` with the two real programs, the second at `07a5dad3`: 300,000 rows, 700 MiB heaps, and all processes on three cores of a busy machine. Measured:
48,572 queries and no failure, 4,428 answers compared with a scan and none different, and 30 builds, all committed. A zone's restart took 57 to 73 s. The p50 was 31 ms, the p99 2.6 s and the maximum 11.5 s.
