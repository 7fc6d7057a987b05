# K752: at 2 billion rows, most workers stop for full collections

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3).

**Symptom.** 281 of 400 one-core workers had 457 full collections in 22 minutes of builds and queries. The median pause was 0.48 s and the longest 1.2 s. The median collection left 1.35 of 2.19 GB.

**Cause.** The logs of 66 such workers have two full collections, which went the same way. The heap stood at the threshold for marking for the whole night, so it always held 100 to 200 MB of old garbage.
Then about 400 MB of humongous arrays were allocated between two young collections. The next, mixed, collection had no room to evacuate, and no marking could finish in time.

The largest such arrays are the row blocks of shards. `RowBlockPool` dropped a block for any shard that was one row larger or a third smaller, and at any young collection between two shards.
The dropped block stayed on the heap while its successor was allocated. Sorts for replaced row files add up to 400 MB, which may be why the 400 workers had so many more: each of their nights replaced some.

Standing at the threshold also made each patch's table of 36 MB start a marking cycle. A cycle takes 0.08 s of the core, and 0.06 s more in the entry barriers of compiled methods, which it arms again.

**A first fix** gave a block a quarter more room and held it for 5 s, limited the indexes during a build, and raised the threshold. On 300 workers it left 4, 8, 31, 21 and 20 full collections in five nights, **nearly all of a second kind:**
the heap held mostly 1.1 to 1.6 GB, but had no 19 contiguous regions for a block. Old regions, sorted runs and survivors were scattered over it.

With 10M rows on each of 30 workers it left 4, 56 and 58. There, a builder without a task filled the cache with the next version, beside row blocks that no pool counted. Its next task found up to 93% of the heap live.
Loading that version during the build was my own addition.

**Fix.**

- `ShardBlockPool` keeps one block per task slot, large enough for any shard, **from build to build.** The first build allocates them in an empty heap. They are dropped only while the pools need their memory.
- Until the commit, the serving and upcoming indexes take at most 3/8 of the heap. A larger version is loaded at its commit, in place of the blocks. Standby indexes yield an eighth of the heap at a build's start, instead of one at a time. See [shard-priorities.md](shard-priorities.md).
- Marking starts at 70% instead of 65%.

Measured on 66 workers with 5M rows each, per night. The programs ran in this order, and differ in other changes too.

| Program | Marking cycles per worker | Marking thread, s | Failed evacuations in the cluster | Full collections |
|---|---|---|---|---|
| 0.5.0 | 8.0, 7.6 | 0.7, 0.6 | 2, 5 | 0, 1 |
| The priorities alone, with a third of the heap for standbys | 9.2, 8.7, 8.6, 9.3, 9.3 | 0.8 to 0.9 | 6, 0, 0, 1, 0 | 1, 0, 0, 0, 0 |
| The first fix | 6.5, 5.7 | 0.6, 0.5 | 0, 1 | 0, 0 |

On the 300 workers the first fix had 7.3 and 8.5 cycles, with 0.9 and 1.0 s.
With the kept blocks, but not yet the limit for idle builders, nights on the 30 workers, which held up to 18M rows, had 2 and 71 full collections, and 163 with two workers dead. The whole fix was not measured for this entry.

**Cost.** A worker's two blocks keep 330 MB of its heap, which no pool counts while they are free. A hedge during a night may wait for its index. With 10M rows, the commit loads about 12 indexes from the disk.
Both versions then need the blocks' memory, so the next night allocates them again, and may still meet a full collection.

## Other collectors and options

One pinned AVX2 core with 5M rows, a heap of 2,200 MiB and 15 queries a second; the third night after a start, measured once each on a busy machine.

| | Collector threads, s | Longest pause, ms | Whole process, s |
|---|--:|--:|--:|
| **G1** | 0.3 | 27 | 16.3 |
| G1 with transparent huge pages | 0.2 to 0.3 | 19 | 17.1 |
| ZGC | 1.0 | below 1 | 25.3 |
| Generational Shenandoah | 1.8 | below 1, but a full collection of 308 ms in the second night | 18.5 |

G1's pauses are short already, so the concurrent collectors only add work. The totals vary by a third between equal runs, so ZGC's is not all its own.

Two workers at half that scale, in their second and third night, gained nothing from further options. The default had 2 and 2 marking cycles, with 130 and 126 ms of pauses.
Larger survivor spaces (`SurvivorRatio=3`, `MaxTenuringThreshold=3`) had 1 and 2, with 177 and 175 ms. Marking from 76% had 2 and 1, with 161 and 174 ms, and leaves less room for a burst.

The 300 workers ran four sets of options side by side, 75 each. The figures are a worker's seconds in the first build and two nights; a total has a standard error of 0.2 to 0.3.

| Options | Whole JVM | Optimizing compiler | Searches, in the nights |
|---|---|---|---|
| As before | 35.4, 22.6, 21.4 | 7.7, 4.1, 1.9 | 1.72, 1.60 |
| **Transparent huge pages** | 35.4, 22.1, 20.9 | 7.8, 4.2, 2.0 | 1.59, 1.47 |
| Four times the optimizing compiler's thresholds | 35.0, 22.8, 21.8 | 6.4, 4.0, 2.2 | 1.72, 1.63 |
| Half the inlining limits | 33.7, 21.7, 21.4 | 5.6, 2.9, 1.3 | 1.78, 1.75 |

Huge pages are now the default where the heap is touched at the start; [without that](direct-io.md) they had been slower. Less inlining saves compilation once, and slows every later night and query.

**Wrong guess.** I expected the collector to be most of the JVM's 9 s. On the 66 workers it had 1.0 s, and the entry barriers 0.6. The optimizing compiler had 8.7, 2.5 and 1.0 s in the first three nights after a start, and the virtual
threads and disk threads 2.5 s, which is the build's own work. Write barriers, page faults (0.13 s) and deoptimization were negligible.

**Tests.** `ShardBlockPoolTest` checks that unequal shards share a block, and that it outlasts collections. `ShardPriorityTest.indexesLeaveRoomUntilTheCommit` and
`standbyIndexesYieldAtTheStartOfABuildAndReturnAfterIt` check the limits. Each failed with its mechanism disabled.
No test counts full collections, which depend on timing.

## At full size

With all of these changes, the three plain nights on 400 workers had 1, 8 and 7 full collections in all, of about 0.35 s. Those that were read left 0.9 to 1.0 GB, so the heap was not full.
Nights with 10 million rows on each of 30 workers had 1 to 82 without a fault, and up to 450 in an overload. The bug stays open.

## Three further causes

They were found by reading and by counting allocations. **Their effect on full collections was not measured on separate machines.** A one-core worker with 3.5M rows and 770 MiB, which are the proportions of 10M rows,
had none in four builds before these changes, without replicas or queries. Its heap stood at 68 to 75% during `shards`, and it ran 37 marking cycles.

| Cause | Fix |
|---|---|
| A worker is sent three tasks. Three small shards fitted the memory of two slots, so the third allocated a further block of full size, which was discarded afterwards | A task reserves the memory of a full shard. Where three of these fit, the pool keeps three blocks |
| A shard of under half the size got a block of its own size, which then took the place of a full one in the pool | Every block has the full size |
| Each patch allocated a table of 36 MB, about 46 times in a night of 10M rows. Unused ones stayed until the next young collection | Patches pass their table on, by a weak reference |

In `ShardPriorityTest`, three builds now allocate 3 blocks instead of 7 to 10. `gngtree_build_row_blocks_total` counts them. `PatchTest.patchesShareOneTableWhateverItHolds` has the table.

**What remains.** A worker whose two versions exceed 3/8 of the heap drops its blocks at each commit, and allocates them again in the next night. `nightsOfALargeVersionShareTheirRowBlocks` shows that, and is expected to fail.
Keeping them would put 75% of the heap live at the switch, beside the young generation and the night's garbage (calculated); the nights above with kept blocks and both versions had up to 71 full collections.
The fix is a shard's rows in several arrays, which every construction kernel would have to accept.
