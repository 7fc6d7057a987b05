# K4: three disks destroyed at once lose input, and labels have no other copy

**Found by** the project's own records ([lost-input](lost-input.md)).

**How it showed.** In the simulation, a chunk never returned after the disks of its three holders were erased. A label file never returned
after its three replicas were damaged at different positions, although every byte of it still existed.

## Damaged label files: fixed

**Cause.** A replica was copied only as a whole. Chunks had a restoration from intact blocks, and label files had none.

**Fix.** A holder that finds no intact source has `ReplicaMerger` take a majority vote on each byte, among the copies that reach that
position. The result is stored only if it has the size and the CRC32C of the catalog. The vote fails where two copies are
damaged at one position, or where only two exist and the first is wrong.

**Cost.** While a label file is lost, each attempt to fetch it reads its replicas once more.

## Destroyed disks: no fix is possible

A row is on the three replicas of its chunk and, after a build, in one row file. If those are on the three destroyed disks, no
remaining byte determines it: the catalog has checksums, and the index files have lossy codes. A label is on three disks only.

| Option | Result |
|---|---|
| Keep row files away from the holders of their chunks | Impossible: a shard has rows of nearly every chunk. It would not help before the first build, or for labels |
| A fourth replica, or parity | Moves the limit to four disks, for a third more space. A cluster of three workers has no fourth disk. Not built |

With any number of copies, destroying that many disks at once loses data. Disks that are lost in turn lose nothing, and copysets keep
the number of fatal triples low; see [catalog-and-placement](catalog-and-placement.md).

**Tests.** `LostChunkTest.damagedReplicasOfALabelFileAreCombined`. `chunkSurvivesTheDestructionOfAllItsDisks` is expected to fail.
