# Index format 2

Filters, a streaming nightly rebuild and a faster scan each need another
index file, and every released format must be read, rebuilt and tested for ever. The format therefore changes once.

## What format 1 prevents

| Need | Obstacle |
|---|---|
| Write a subtree while the next one is built, and place subtrees singly | The content key and the basis precede all frames, and depend on every subtree of the shard |
| One set of lookup tables per probe and subtree | Each segment has its own grid |
| Send a replica only the codes that it lacks | Basis and grids change with every build, and so does every code |
| Tight boxes around blocks of 64 codes | A leaf's rows are in id order |
| Evaluate a filter where the index is | Attributes are in id order, in the column files of thousands of chunks |
| Load only the columns that queries use | The file is read whole, and has no directory |

## Layout

A file is a header, parts, a directory and a footer with the directory's position. The directory has the shard summary and the
key, position and size of each part. The comment of `IndexWriter` leads to the bytes.

| Part | Frames | Loaded |
|---|---|---|
| Codebook | One basis, centre, exponent and grid | On opening |
| Tree of a subtree | Nodes, segments, ids and ball, as in format 1 | On opening; codes can be paged out |
| Column of a subtree | A column header, then one frame of values per segment | On first use, into the shard cache |

- **Parts are relocatable.** A frame's salt is its part's key, and its position counts from the part's start. The writer needs one
  subtree at a time, and a replica can assemble a file from parts. The first design had a descriptor frame per subtree, and an
  empty codebook frame where an earlier subtree had the same codebook. That made a subtree's bytes depend on its file, so
  codebooks and columns became parts of their own, and the descriptor merged into the directory.
- **The feature level of a build selects the format,** so a repeated task and a repair write the original bytes.
- **Row order** is leaf order, and k-d order of the rotated rows within a leaf. Leaves stay contiguous, so the tree
  remains the index. Ids, codes, attributes, masks, row files and cell files share this order. `TreeHash` still takes a leaf's rows
  by id, so the verifier sorts them. The keys of row and cell files must cover the codebook hash, since the order depends on it.
- **Bits per code** is 6 or 8. A scan prototype took 580, 670 and 340 microseconds per probe with 6 bits on real, `manifold`
  and `skewed` rows, and 520, 640 and 230 with 8 bits, at 56 against 72 bytes per row. Only 6 is implemented, and
  the field allows 8 without a format 3. [batch-scan](batch-scan.md) has the measurements, and the segments that keep a grid of their own.
- **The codebook is an input of the writer.** A build may train it or keep the previous version's. A row's code depends only on
  the row and the codebook, so a replica with yesterday's subtree needs the nodes, the ids and the arrivals, and checks the
  result against the blob's checksum. A kept codebook cannot be recomputed, so each version also stores its codebooks in one
  replicated file: about 17 KB per subtree at dimension 64. A deletion in the subtree forces a new one. Subtrees may share a codebook.

## Attribute frames

A column header has the dictionary if there is one, and each segment's frame has its minimum and range. Strings
compare by their UTF-8 bytes. The label is the column `label`. A column that a subtree does not list is null, so adding a
column touches no version.

| Encoding | For | Values of a segment |
|---|---|---|
| Offsets | Integers and dates | Null bits if any row is null; each value minus the segment's minimum, unsigned, in as many bits as the range needs |
| Dictionary | Strings with at most 4,096 distinct values in the subtree | As offsets, of indexes into the dictionary, which needs no order |
| Plain | Other strings | Null bits; lengths as offsets; the concatenated text; the text position of every 64th row |

The first plan was a sorted dictionary for every string column. A model of one subtree refuted it: 500,000 rows with strings of
12 bytes, drawn at random. Times are CPU nanoseconds per row, the best of 12, with the JDK's hash map and sort on a loaded machine.

| Possible values | Distinct in the subtree | Bytes per row with a dictionary, calculated | Building it | A range test on its indexes | Equality on plain text |
|--:|--:|--:|--:|--:|--:|
| 10 | 10 | 0.5 | 110 | 0.7 | 6.0 |
| 1,000 | 1,000 | 2.0 | 70 | 0.5 | 2.5 |
| 100,000 | 99,323 | 5.6 | 313 | 0.6 | 3.0 |
| 1,000,000 | 393,218 | 13.2 | 829 | 0.5 | 2.5 |

A person's rows scatter over the whole tree, so with a million persons nearly every value in a subtree is distinct. The
dictionary is then larger than the 12 bytes of plain text, and building it costs most of the roughly 1,000 ns that a whole
rebuild should take per row. The writer therefore abandons a dictionary at its 4,097th value. A condition on plain text takes
about 1.3 ms per subtree, once per request, and masks can be cached.

Attributes cost network bytes in every build until replicas receive differences: a person of 12 bytes, a finger, a date and a
site take about 15 bytes, or 30 for two replicas. Integer keys take a third of a string's bytes.

| Rejected | Reason |
|---|---|
| A sibling file per shard | Repair could move it away from its index |
| Hashes of strings | A collision is a wrong answer, and ranges need the order |
| A bitmap or row list per value | Scanning indexes takes 0.3 ms per subtree already |
| Ordering a leaf's rows by an attribute | Serves one column, and loosens the block boxes of every query |
| Attributes in row files too | A rebuild can read them from an index replica by their directory entry |

A [mask](row-masks.md) alone does not speed up a filter that keeps a random 10% of the rows. With one codebook per subtree, a
search can [gather the matching codes](filters.md), which needs nothing further in the file.

## From the chunk to the index

A row's [payload](id-gaps.md#payload) is a LEB128 bitmap of its non-null columns, with the label as bit 0 and the attributes in the
dataset's order, followed by their values: zigzag LEB128 for numbers, and a LEB128 size with the bytes for strings. An empty
payload is all null. The column list only grows at its end, so a payload stays valid.

Attributes stay out of `TreeHash`. The shard summary gains an attribute checksum, the wrapping sum of a hash of each non-null
(id, column name, value), and the commit compares it with the column files'. Sums of disjoint rows add up, so a deletion can
subtract its rows. That needs version 2 of the summary, and with it of the manifest.

A correction never rewrites a version. The filter is evaluated on the frames, where ranges may skip segments, and then again
for each corrected row. Ids no longer ascend within a leaf, so finding edited rows takes one pass over the ids per shard and
revision. Dictionaries and ranges hold values, so erasure waits for a version's retirement, as it does for codes.

## Versions in format 1

They keep their reader, and their writer for repair. They have no attribute frames, so a filter on one is refused with the
advice to rebuild. The `attributes` of hits come from column files in any version.
