# K3: row files were deleted on too little evidence, and needed an intact index file

**Found by** the project's own records ([lost-input](lost-input.md)). The two parts have different causes.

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

**What remains.** If those frames are damaged in the builder's copy and no other copy is intact, the rows still count as missing, and
the row file is kept. Once every copy is destroyed no fix is possible: a row file holds the values in leaf order, and the
only record of their ids is then the chunk's 64-bit checksum, which does not determine a permutation of thousands of rows.
Ids in the row file would be a fourth copy of them. That needs a new format, and would not help any stored version, so it was not built.

**Cost.** A retirement or drain reads all three replicas of the input, on their own workers, instead of one.

**Tests.** `LostChunkTest.rowFilesAreDeletedOnlyOnceAllReplicasAreIntact` and `damagedIndexFileSuppliesTheIdsOfItsRowFile`.
`chunkIsRestoredFromARowFileWithoutAnIndexFile` is expected to fail.
