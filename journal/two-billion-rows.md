# The rebuild from row files on separate machines

## Questions

The pipeline that reads row files, the index patches and the new router have only run on one machine, where a byte on the loopback interface is
almost free and all workers share one disk and one page cache. Two runs answer what that machine cannot.

1. **36 one-core workers with 5M rows each.** What does a night gain over 0.4.0 when bytes cross a network? Do kept codebooks pay for their assembly?
   What limits a night, a print and the p99? Does a build survive the loss of 5% of the workers and the leader? The run also tests the procedure of the next.
2. **400 workers with 2 billion rows.** Are R1, R4, S2 and S3 met, against 0.4.0 on the same machines? What grows with the number of workers?

All figures are measured once, on `manifold` rows with the defaults and retention 1, by `benchmarks/measure-cluster`. Workers have one AMD EPYC core **without AVX-512** and 4 GiB, and
their traffic runs through tunnels on that core. **The programs did not alternate:** each ran all its builds in turn on the same machines. No compared answer differed from the scan, of at least 24 distinct queries per finished night.

## 36 workers, 180M rows

| Program, in order | Build | Seconds | `partition`, `shards` | Network B/row | Moved | p50, p99 ms |
|---|---|--:|---|--:|--:|---|
| `43e7357d` | First | 57.4 | 6.1, 44.2 | 325 | | |
| | Night | **90.4** | 7.4, 79.8 | 68 | 10% | 122, 14,164 |
| | Night | **185** | 11, 171 | not recorded | | not recorded |
| 0.4.0 | First | 54.9 | 3.6, 42.4 | 326 | | |
| | Nights | 65.8, 62.3 | 7.9, 51.7; 4.9, 51.3 | 329 | | 120, 1,384; 119, 796 |
| `4fbdf8d0` with `aa350418` | First | 61.2 | 6.5, 48.0 | 325 | | |
| Patched not to steal | Nights | 48.4, 45.9 | 7.4, 37.5; 7.7, 35.2 | 29, 33 | 4%, 5% | 86, 1,444; 92, 1,039 |
| | Night | **42.5** | 6.2, 33.0 | 45 | 9% | 99, 1,018 |
| `codebooks: train` | Night | 50.4 | 6.7, 40.9 | 133 | 9% | 115, 1,795 |

A night is 1.5 times as fast as that of 0.4.0, and kept codebooks save 8 s. One print took 3.0 to 3.5 s at `43e7357d`, and 2.8 to 3.5 s with 0.4.0. Sixty at once all failed at `43e7357d`;
see [prints-at-scale](prints-at-scale.md) and [busy-workers](busy-workers.md). The first load after a first build overloaded the cold JVMs for 25 s, with medians of 6.0 and 2.3 s, against 66 ms with 0.4.0.

**The first two nights collapsed without a fault.** Three quarters of the first one's shards were done after 36 s. Stolen and duplicated shards then pulled 120 MB each from the busiest workers, where every page waited behind
whole index files in the background pool. After 8 s a pull was hedged, which replaces its source's row files by a scan on all workers. That made other pulls late. `aa350418` changed four things at once, so their own gains are unknown:

- A pull's delay counts from its last page.
- Row files are read on threads of their own.
- A shard that is costly to move is duplicated after six median durations instead of 1.5.
- The pass waits at least 12 s instead of 4 for a holder.

I expected stealing to lose on one core, where sending a shard costs most of building it. It seems to gain 3 to 6 s, though that night also had the warmest JVMs. Without it, workers ended between 30 and 46 s.

**A wasted first attempt.** The benchmark waited until all listed workers were alive, but a worker is listed only once it has registered. The rows went to the early ones, whose disks held 2.3 to 11 GB, and that first build took 65.6 s.

## 400 workers, 2 billion rows

| Program, in order | Build | Seconds | scan | train | partition | shards | commit | p50, p99 ms |
|---|---|--:|--:|--:|--:|--:|--:|---|
| `ea55df69` | First | 115.0 | 13.7 | 8.8 | 12.6 | 75.4 | 3.9 | |
| | Night | 92.3 | 2.9 | 6.1 | 19.0 | 58.1 | 4.8 | 151, 1,024 |
| | Night | 75.7 | 2.7 | 5.2 | 14.8 | 47.5 | 3.9 | 180, 860 |
| | Night | **Cancelled after 510** | 3.2 | 5.3 | 13, and again | | | 68,289, 108,134 |
| | Night with a print every 4 s | **Stopped after 160** | 3.5 | 9.1 | 35.6 | | | not recorded |
| 0.4.0 | First | 108.5 | 13.5 | 17.9 | 6.0 | 65.1 | 4.9 | |
| | Night | 95.0 | 4.2 | 13.2 | 6.0 | 65.5 | 4.6 | 323, 4,114 |
| | Night | 106.3 | 5.9 | 22.8 | 8.5 | 64.3 | 3.6 | 289, 2,210 |
| | Night | 88.8 | 4.4 | 12.9 | 6.3 | 61.4 | 2.7 | 326, 2,861 |

Both failures are [K400](K400-replacement-cascade.md), and 17,697 queries failed in the first. No query failed in a finished night. Two conditions blur the comparison. The host withheld 60% of the leader's four cores in the second night of
`ea55df69`, and a quarter in the last minutes of 0.4.0. Four machines were lost for unknown reasons while 0.4.0 ran, so its nights had 399, 398 and 397 workers.

| Until 5 s after a night's commit, mean of 30 workers | `ea55df69` | 0.4.0 |
|---|--:|--:|
| Sent, read and written bytes per row | 68; 850-900; 545 | 345-360; 2,560-4,100; 705-735 |
| Seconds in which the core was busy or withheld | 57, 49 | 80, 83, 77 |
| Idle seconds | 40, 30 | 19, 26, 14 |

| Prints, s | `ea55df69` | 0.4.0 |
|---|---|---|
| One | 1.9, 1.4, 1.1, 1.3, 1.0, 1.0, 1.0, 0.9 | 10.4, 2.5, 1.9 |
| 60 at once | 52; none failed | 42 had failed when it was stopped after 85 |

**Not run:** the loss of 5% of the workers and the leader, in either cluster; `verify`; a new seed. The collapse took their time.

### Bottlenecks

| Miss | Bottleneck |
|---|---|
| Night: 1.1x instead of 2.5x | Even without idle time it would take about 45 s on these cores, or 2.1x. In the faster night, the median worker ended its shards after 59 s and the last after 70; `partition` was half idle; and `scan`, `train` and `commit` took 12 s, with under 2 s of a worker's JVM |
| First build: 0.94x instead of 1.3x | It moves the same 343 bytes per row as 0.4.0. Training saves 9 s, and the pass and `shards` lose 17 |
| p99: 860 ms instead of 500 | The bursts, with a median of 648 ms. Single kNN queries had 564 ms, against an idle median of 54 ms |
| 60 prints: 52 s instead of 10 | A print takes about 0.4 s of each worker's JVM, which gives 25 s. The mean worker was also idle for 40% of the time; the cause is not isolated |

Eleven to twelve percent of the rows moved, and replication took 38 bytes per row, against 9% and 25 on 36 workers.

| Profile of the faster night's 47 s of `shards` | Seconds |
|---|---|
| Two workers' threads | Building 8.2, virtual threads 2.8, queries 1.8, reading row files 1.7, compiler 1.6, bulk transfers 1.5, disk 1.4, concurrent marking 1.3. The kernel, the tunnel and the host took 13 outside the JVM, and 12 were idle |
| One worker's samples | `IndexWriter` 4.2, `SubtreeBuilder` 2.5, reading files 2.3 |
| The leader, which owns the build: 32 in all | Heartbeats 4.1, of which `SpeedTracker.addReport` 3.4; starting tasks 3.5, with `findEmptyPartitions` 1.0; `describeCluster` 2.4, for the benchmark's poll; `HedgePolicy.getDelayNanos` 0.8 |

During 60 prints, `scanStage`, `scanNibbles`, `joinBlock` and `selectBoxes` were half of a worker's samples, and the split planes a tenth.

## What 10 billion rows on 996 workers will meet

These are extrapolations; [ten-billion-rows](ten-billion-rows.md) has the disk, the manifest and the catalog.

- **K400 first.** With 2.5 times the workers, some are always slow or lost: four vanished here in ten minutes. Each replacement scans twice the rows per worker.
- A night takes twice a worker's 45 s plus the barriers: 150 to 180 s on these cores, against a target of 90.
- The leader's work per heartbeat grows with the members, so its total is quadratic: six times the 3.4 s per 47 above. `findEmptyPartitions` grows with shards times partitions, 25-fold.
- `train` has 33 tasks whatever the workers, so its 5 s grow with the sample, fivefold.
- A first build's builders call all workers: 22 million pairs of shard and source instead of 1.7.
- The procedure costs time. Starting 404 machines took 6 minutes, generating 80 s more, and each night 60 s beside its build. Limit a night with `--build-timeout-seconds`.
