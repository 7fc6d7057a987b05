# Keeping codebooks despite deletions, and at any shard count

**Problem.** [Index patches](index-patches.md) need the previous version's codebooks as a fixed input. The first design had two limits.

- Any deletion ended all inheritance for a build, because a codebook may reveal its training rows, and those move between shards. A gallery deletes
  some persons every day, so it would have sent whole index files every night: 110 network bytes per row instead of 15.
- The leader collected one file and sent it to three replicas and to the tasks. At 2B rows that is 68 MB, five times through one core, within the few seconds
  of the pass. Above 8,000 shards it kept nothing, and 10B rows have 20,000.

## Deletions

A codebook lists the ids of its training rows: 2,048 for the basis, and 512 for a further grid. They take about 6 KB beside its 17 KB, and
stay with it from version to version. A codebook with an id that the build's input lacks is never copied into a codebook file, so no file of the new
version derives from a deleted row. A shard that uses none of its parent's codebooks skips the patch.

| Deleted share of the rows, at random | Codebooks that are dropped (calculated) |
|---|--:|
| 1 in 100,000: 20,000 rows of 2B | 2% |
| 1 in 10,000 | 19% |
| 1 in 1,000 | 87% |
| 2% | all |

| Rejected | Reason |
|---|---|
| Dropping only the codebooks of subtrees that had a deleted row | A kept codebook's training rows may be in any shard by now. It also drops far more: one row in 500,000 instead of one in 2,048 |
| Filtering on the builder | The codebook file would keep the dropped codebook as long as the new version |
| Fewer training rows, so that 2% leave some codebooks | Even 128 rows survive with a probability of 7.5% |
| Calling a rounded basis harmless | Nothing bounds what one outlier among 2,048 rows contributes to it |

A night with 2% of the rows deleted is therefore a night of the plan `codebooks: train`.

## Files

Sixteen consecutive shards share a file, and mostly a builder. The leader asks that worker to collect, filter and replicate it, and learns only its
checksum. A task names a file and an entry, which the builder reads from any replica. The catalog grows by one blob per 16 shards. A file that is
late costs its own shards their patches, where the single file cost all.

One file per shard would have doubled the catalog's blobs of a version. One file per worker would need no further call, but its size grows with a worker's
rows, and each entry's read verifies the whole file.

**Cost.** A running build now needs one replica of each file. Before, its leader had them in memory. The files use the copysets of the input, whose loss
stops a build anyway. If all three copies are damaged, the leader has the file collected again. My first version failed the build instead, which the
simulation rejected.
