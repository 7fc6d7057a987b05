# K752: at 2 billion rows, most workers stop for full collections

**Found by** the measurements for the [time table](time-table-0.5.0.md#night-3).

**Symptom.** 281 of 400 one-core workers had 457 full collections in 22 minutes of builds and queries. The median pause was 0.48 s and the longest 1.2 s. The median collection left 1.35 of 2.19 GB.

**Cause.** The logs of 66 such workers have two full collections, which went the same way. The heap stood at the threshold for marking for the whole night, so it always held 100 to 200 MB of old garbage.
Then about 400 MB of humongous arrays were allocated between two young collections. The next, mixed, collection had no room to evacuate, and no marking could finish in time.

The largest such arrays are the row blocks of shards. `RowBlockPool` dropped a block for any shard that was one row larger or a third smaller, and at any young collection between two shards.
The dropped block stayed on the heap while its successor was allocated. Sorts for replaced row files add up to 400 MB, which may be why the 400 workers had so many more: each of their nights replaced some.

Standing at the threshold also made each patch's table of 36 MB start a marking cycle. A cycle takes 0.08 s of the core, and 0.06 s more in the entry barriers of compiled methods, which it arms again.

**Fix.**

- A block has a quarter more room than its first shard, serves any smaller one, and is softly held for 5 s. A night allocates about one per task slot.
- While build tasks run, the serving and upcoming indexes take at most 3/8 of the heap, and standbys yield to them. See [shard-priorities.md](shard-priorities.md).
- Marking starts at 70% instead of 65%.

Measured on 66 workers with 5M rows each, per night. The programs ran in this order, and differ in other changes too.

| Program | Marking cycles per worker | Marking thread, s | Failed evacuations in the cluster | Full collections |
|---|---|---|---|---|
| 0.5.0 | 8.0, 7.6 | 0.7, 0.6 | 2, 5 | 0, 1 |
| The priorities alone, with a third of the heap for standbys | 9.2, 8.7, 8.6, 9.3, 9.3 | 0.8 to 0.9 | 6, 0, 0, 1, 0 | 1, 0, 0, 0, 0 |
| **The fix** | 6.5, 5.7 | 0.6, 0.5 | 0, 1 | 0, 0 |

LARGE

**Cost.** A worker's two blocks take 66 MB more, which no pool counts. With 10M rows, the commit loads about 12 indexes from the disk.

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

**Wrong guess.** I expected the collector to be most of the JVM's 9 s. On the 66 workers it had 1.0 s, and the entry barriers 0.6. The optimizing compiler had 8.7, 2.5 and 1.0 s in the first three nights after a start, and the virtual
threads and disk threads 2.5 s, which is the build's own work. Write barriers, page faults (0.13 s) and deoptimization were negligible.

**Tests.** `RowBlockPoolTest` checks that unequal shards share a block, and that it outlasts a collection. `SmallHeapTest.indexesLeaveRoomWhileABuildTaskRuns` checks the limit. All three failed without the fix.
No test counts full collections, which depend on timing.
