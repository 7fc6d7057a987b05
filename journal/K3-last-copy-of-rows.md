# K3: row files were deleted on too little evidence, and needed an intact index file

**Found by** the project's own records ([lost-input](lost-input.md)). The three parts have different causes.

## Damage between the check and the deletion

**How it showed.** In the simulation, two replicas of each chunk had unknown damage when a version was retired. The check read the third, the row
files were deleted, and one further fault destroyed the chunk.

**Cause.** `ReplicaChecker` stopped at the first intact replica, so the interval after the check was exposed to a single fault.

**Fix.** It reads every replica on a live worker. A file is released only once each of them is intact, except for those that repair
cannot replace, as on a full disk. Waiting for those too would keep a retirement from freeing the space that their repair needs.

**What cannot be fixed.** No check covers the time after it. Damage to all three replicas just before the deletion leaves the same
disks as damage just after it, and that is [K4](K4-three-destroyed-disks.md).

## A row file without an intact index file

**How it showed.** In the simulation, one byte was damaged in all three copies of an index file, and a chunk was destroyed. The index file needs the
chunk for its rebuild, the chunk needs the index file's ids, and the next build failed.

**Cause.** `ShardIndex` refuses a file with any damage.

**Fix.** `DamagedIndex` verifies only the nodes, the ids and the summary, and skips the codes, which are most of the file.

**Cost of both.** A retirement or drain reads all three replicas of the input, on their own workers, instead of one.

## A row file without any index file

**How it showed.** Every copy of a chunk and of an index file was destroyed. That shard's rows of the chunk counted as missing, and its row file blocked a drain.

**Cause.** A row file held its values in leaf order, and only the index file had their ids.

**Fix.** Format 2 of the [row file](../docs/file-formats.md) adds the ids, and a frame with the subtrees' sizes, since a retired version has no manifest.
`SurvivingRows` reads them if the index file fails. A corrupt block of ids loses only its own rows, and the file is then kept, in case an index file returns.

- The ids follow the rows. The position of a row then does not depend on the first frame, so with an index file a damaged start still loses no other rows.
- `StartBuild` records the format. Refilling an old version's row file in format 2 gives one name two contents, which the simulation reports as `file-changed`.
- A local index has no chunks, and keeps format 1.

**What cannot be fixed.** A row file of format 1 has no ids. Once its index file and the chunk are destroyed, their only record is the chunk's 64-bit checksum, which does
not determine a permutation of thousands of rows. A dataset is therefore covered from its first build under 0.4.0.

**Cost.** 3 bytes per row for ids up to 16 million and 4 up to 4 billion, on disk and in the page cache of a preloaded file: 1.2% to 1.6% of a row file at 64 dimensions, and 38% to 50% at 2.
Measured on 300,000 rows of 64 dimensions: 78,004,486 bytes instead of 77,100,378. The writer buffers no ids, but passes over them twice more. Opening a row file reads one more frame.

This fix and [K200](K200-one-file-hangs.md)'s monitoring of reads cost no measurable time. Four workers on one 32-core AMD EPYC machine held 4 million `skewed` rows of 64 dimensions.
The times are those of the second `build submit --wait` and the second `query --file` of a new cluster, in three alternating runs, all with the same answers:

| | Before | After |
|---|---|---|
| Build | 4.77, 3.51 and 3.38 s | 3.25, 3.49 and 3.24 s |
| 2,000 queries with k = 10 | 5.52, 5.04 and 5.08 s | 5.44, 4.80 and 5.09 s |

**Checked on processes.** Versions of 0.2.0 and 0.3.0 answered and verified after an upgrade, and their refilled row files had the original SHA-256. A new build had the same digest.
With all its chunks and index files deleted on all workers, every file returned with its SHA-256 in 21 s.

**Tests.** `RowFileIdsTest`, and in `LostChunkTest`: `rowFilesAreDeletedOnlyOnceAllReplicasAreIntact`, `damagedIndexFileSuppliesTheIdsOfItsRowFile`,
`retiredVersionReturnsItsRowsWithoutIndexFiles`, `rowFileWithCorruptIdsIsKeptUntilItsIndexFileReturns`, `rowFileOfAnEarlierReleaseIsRefilledWithItsOriginalBytes` and
`chunkIsRestoredFromARowFileWithoutAnIndexFile`. `chunkIsRestoredFromARowFileOfAnEarlierReleaseWithoutAnIndexFile` is expected to fail.
