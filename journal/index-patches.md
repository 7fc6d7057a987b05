# Sending index replicas only what they lack

**Problem.** Once a rebuild reads its rows where they are, the two copies of each index file are 110 of its 130 to 150 network bytes per row. On one-core machines
a byte that is sent and received costs [about 8 ns](data-movement.md) of that core. The replicas hold yesterday's codes of most of those rows.

## Design

1. **A shard has a parent.** The leader routes each subtree's centre through the old upper tree to an old shard, and packs a worker's subtrees by that shard.
2. **It keeps the parent's codebooks** for each subtree whose median error is at most 1.15 times that under a newly trained one, with at least 93% of that one's variance in
   the first 16 axes. Both are measured on 127 rows, so every build still trains a codebook, and a kept one cannot drift away over the nights.
3. **It keeps the parent's copyset,** the one of the builder's four that shares most workers with it. Placement thus keeps all of its rules.
4. **The builder encodes one patch** for both replicas. It has each row's number in the old file, in 19 bits for 500,000 rows, which also supplies its id.
   Arrivals, nodes, block boxes and attributes are sent as they are.
5. **A replica** transposes the old codes to one cache line per row, gathers them in the new order, and transposes them back. Unless the result has the blob's checksum, it copies the file.

**The codebooks are a fixed input.** While the tree trains, workers store the previous version's in [replicated files](codebook-files.md), which are
committed with the layout. Duplicates, a new leader and a repair therefore write equal bytes, whatever happens to the old version.

| Rejected | Reason |
|---|---|
| A file of the version's own codebooks | It would be written at the commit: 70 MB three times from the leader at 2 billion rows, calculated. It is used to replace a lost file |
| Reading the codebook from the parent's index file | A duplicate task that finds none would write other bytes under the same name |
| A codebook and replicas per subtree | A probe fills tables per codebook, so a shard's subtrees share one. Only 65 to 90% of the rows keep their subtree, but most of the others stay in the shard |
| Replicas that ask for missing ids | Each would hash the old ids, the most expensive step, and it takes a further round trip |

## Cost of assembling

One shard of 495,000 rows in k-d order, of which 11% are arrivals. CPU nanoseconds per row, the best of 15, at a load average of 40 to 80 on 32 cores.

| Rows | File, B/row | Patch, B/row | Choosing codebooks | Encoding, once | Loading the base, per replica | Assembling, per replica |
|---|--:|--:|--:|--:|--:|--:|
| `manifold` | 55.2 | 10.4 | 14 | 67-79 | 28-31 | 57-66 |
| `skewed` | 56.1 | 21.2 | 17 | 86 | 33 | 53 |

On `manifold`, about 270 ns per row thus replace 90 bytes. At TLS's 3 ns per byte for both ends that is a tie, and at the 8 ns of real one-core machines it
saves about 450 ns (calculated). Each replica also reads its old file, 56 bytes per row. That is a real trade-off, so the plan `codebooks: train` remains.

### A second round

Processor nanoseconds per row of one one-core worker in a night, from async-profiler, with two replicas to assemble per own file. The machine was a busy Xeon, about half as
fast as the one above. One profile each; the unchanged `SubtreeBuilder` took 658 and 601 ns in them, so about a tenth of each gain is noise.

| Change | Step | Before | After |
|---|---|--:|--:|
| Rows aligned to cache lines, and tiles transposed in registers straight from the table, without a staging copy | Assembling | 363 | 195 |
| One slot with the row and its hash, instead of a slot, an id and a bit | Looking up ids | 96 | 70 |
| Codes loaded during the pass that reads the ids | Loading the base | 160 | 200 |

The last change saves no time, but a replica reads its base once instead of twice. Transparent huge pages gained about 5% of a night's processor time here, and stay off because
of [what they did on real machines](direct-io.md).

### A third round

On 66 one-core machines, patches took 2.1 s of a worker's core per night, and their 29 bytes per row 1.9 s (measured). A patch of 11.1 bytes per row had 5.4 for its 10% of arrivals,
2.0 for row numbers, 2.0 for nodes, 1.0 for axis errors and 0.5 for block boxes.

Measured on one AVX2 core of the large machine with eight shards of 500,000 rows, in nanoseconds per row, old and new at the same time on two cores. Both warm rounds agreed within 2.

| Change | Step | Before | After |
|---|---|--:|--:|
| The replica takes the axis errors of kept rows from its base. Only files of feature level 2 have them, so the new operation needs no check of the level | Bytes per row and replica | 8.06 | 7.10 |
| Tiles are transposed in vectors, and move between the table and one block of lines as words. Ids are decoded in a plain loop | Loading the base | 53 | 37 |
| The same | Assembling | 59 | 47 |
| One frame buffer for all segments, and the loop over the ids | Encoding | 90 | 66 |

A row with two replicas thus takes 241 ns instead of 322. The first round, with a cold compiler, took 474 instead of 493. Large frames also bypass the 32 KiB window, which saves about
100 requests to the disk per base (calculated). What remains are cache misses: 27 ns to gather a row, and 41 to hash and find its id.

**On the real machines this gain is within the noise.** Two workers' patches took 2.6 and 1.7 s afterwards, and 1.9 to 2.6 s in six profiles before; their numbers of replicas differed.
The transposition fell from about 0.45 to 0.14 s, but moving the words took most of that back: gathering a row costs 38 ns there, presumably for its page walk.

| Not built | Reason |
|---|---|
| Row numbers as differences | Leaves change from night to night: the differences have 14 bits in the median, against 19. It would save half a byte |
| An entropy code for arrivals | The grid widens towards the tails, so that all cells are about equally likely |
| Boxes that the replica computes | About as much processor time as sending their half byte (estimated) |
| Several bases per shard | A row from another shard has another codebook, so no replica has its code |

## Nights

Six workers, 2.4 million rows, 0.5% appended each night, no load, on loopback. Network bytes per row as the build reports them.

| Rows | Build | Replication | All |
|---|---|--:|--:|
| `manifold` | First | 109.6 | 291.9 |
| | Nights | 20.7, 17.6 | 40.8, 40.2 |
| `skewed` | First | 110.6 | 290.0 |
| | Nights | 52.3, 60.8, 71.0, 45.6 | 75.2, 85.5, 105.5, 60.8 |

**`skewed` gains half as much.** A segment that is far tighter than its subtree has a grid of its own, which is fitted anew each night, so it is sent whole.

`run-nights` with 2 million `manifold` rows, six workers, 768 MiB heaps and the standard load, two nights per plan, in bytes per row from the kernel. The machine's load
average was about 200, so the times say little, and about 40% of the rows changed their worker in the `keep` run. All compared answers equalled a scan.

| Plan | Network | Read | Stored afterwards | Seconds | CPU ns/row |
|---|---|---|---|---|---|
| `keep` | 161, 145 | 267-300 | 1,263 | 5.9, 3.3 | 16,300-24,200 |
| `train` | 189-196 | 182-195 | 1,262 | 2.2-4.3 | 15,000-19,400 |

On loopback `keep` is thus no faster, and may be slower. It is the default for its bytes, which set the time on many small machines. Its time there is not measured yet.

**Failure.** The first packing gave each parent with 40% of a shard's rows a shard of its own. `WorkerLossTest` showed 390 shards after 362, for the same rows. The
smallest groups are now joined until a worker has as many shards as plain packing would give it.

## Not done

- Attribute frames are sent whole, since their values are offsets from each segment's minimum.
- A builder that lacks the parent's file, as after stealing a task, sends whole files.
- A file and its codebooks can be lost together: [K360](K360-lost-codebooks.md).
