# Chunks with id gaps, and rows with a payload

## Problem

Erasing a row must remove its bytes and keep all other ids, and so must restoring an export. Renumbering is no option: users
hold ids, and training samples hash them, so the tree would change. Builds, label reads, row reads and repair all computed a
row's id as the chunk's first id plus its index.

## Where the ids are

| Option | Cost, calculated | Verdict |
|---|---|---|
| NaN in place of an erased row | No format change | NaN already means "lost", which repair restores. A sparse chunk would keep its full size |
| Ranges in the catalog | 110 KB if 2% of 2 billion rows go in runs of 2,900; 310 MB if they go at random | Simplest, and repair would know every id. But each node holds the catalog, and one filter could fill all heaps |
| An id in each row's record | 1.6% at dimension 64 | Every block stands alone, but reading a row by id becomes a binary search on disk |
| **One frame of runs in the file** | 8 bytes per run, and one integer per chunk in the catalog | Chosen |

`ChunkIds` is that frame. The chunk file and the column file each have it, so neither needs the other.

- **A chunk's first and last id belong to rows.** The root's id range, which the digest can depend on, thus comes from the
  catalog alone and equals that of a local build. A replacement chunk must drop its leading and trailing gaps.
- **The content hash numbers rows by their offset from the first id.** Without gaps that is the row index, so names and
  `InputChecksum` are unchanged. With gaps, a row under a wrong id changes the hash.
- **A file without gaps is still written in version 1.** Repair compares a restored chunk with the recorded size and checksum,
  so a single new version would have made every older chunk unrestorable.

## Repair

When all replicas are lost, so are the gaps. `ChunkAssembly` collects distinct ids within the chunk's range until it has the
recorded count, and the hash decides. It searches only the row files of builds that read this chunk, so rows erased earlier
cannot enter.

If rows stay missing, a gap cannot be told from a lost row. The partial file then omits both, and reading either gives 503. A
damaged replica is usable only while its frame of ids is intact.

## Payload

Attributes must reach the index in leaf order, and the build should not know their types. `RowPayloads` gives each row of a
`RowBlock` an opaque byte string, which `RowSegments` sends with the row. A chunk's payload is its column file; it is not in the
chunk file, so a correction rewrites only the small one.

`RowPartitioner` moves every row once per level. Copying payloads there would grow their array by its size per level, and
looking them up by id afterwards needs a hash table per subtree. The partitioner instead moves an 8-byte handle. A block
without payloads has no array, and its segments have the same bytes as before.

## Cost

`local build` of 1M `manifold` rows on one thread, alternating, on a heavily loaded machine. The digests were equal.

| | Construction seconds |
|---|---|
| 0.4.0 | 0.84, 0.81, 1.00, 0.84 |
| With gaps and payloads supported | 0.85, 0.97, 0.91, 0.72 |
