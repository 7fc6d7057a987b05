# Merging small files

## Problem

Each import adds a file record, at least one chunk and a column file: about 1.3 KB on every node, and a copy of the list of files per command. One
enrolment per second reached the [limit of a million files](K62-catalog-size.md) in 12 days. Builds pay [0.17 ms per file](small-files.md).

## The records

| Option | Verdict |
|---|---|
| Merge only the chunks | The records are a third of the memory, and the commands still copy their list |
| Records in a replicated file per chunk | The catalog would stop growing. But the commit decides identity from the catalog alone, so each import would need a lookup and a conditional commit, and a restored backup would lack the files. Not built |
| **Compressed records in the catalog, one array per chunk** | Chosen |

A commit decodes only the arrays in which a 32-bit hash of a name or a key matches. Digests do not compress, so named files stay expensive.
Rows without a name keep only their count and their import's id. Their two checksums would be nine tenths of the record, and serve only to skip a later *file* with
exactly those rows.

A deletion changes no record. The listing counts each file's rows in the edit files, and a compaction stores the remaining counts and drops the names of emptied files.

## Which files

Neighbours are merged if their imported ids are adjacent, they have no pending deletion, and every retained version and unfinished build reads all or none of them.
One interval of build ids then describes them all. A gap would be filled from old row files when a lost chunk is restored.

Merging starts at 64 chunks, so a few files stay as they are. A merged file is rewritten with later ones until it has a quarter of a chunk's rows or 1,024 files.

## Removing a merged file

| Option | Verdict |
|---|---|
| A deletion | Hides the rows in pinned versions too |
| A deletion that only later builds apply | A real deletion of the same rows would subtract their checksum twice |
| **Split the chunk first** | Chosen. Removal and `--replace` then meet an ordinary file |

No chunk may be replaced during a build, and a removal should not wait for three hours. A split during a build keeps the old record for that build and all earlier ones,
until none is running. Queries never read it, because it lacks later deletions.

## Restored catalogs

A backup lists small chunks that have been deleted since, or a merged one that was split. A successor's name now has its last id too, and the recovery takes each id from the newest
orphaned chunk that spans it. Row files can restore the rows of such a chunk but not its labels, so a lost column file now starts the recovery as well.

The first test of this passed without that rule: the simulated power cut had undone the deletions of the old files. Once they were really gone, a build that started before the
recovery waited for ever for the names that it had cached. Failing it broke the promise that a build commits, so it now resumes from its checkpoint in a new workspace.

## Measurements

1,000 enrolments of 100 rows, five per second, on the [cluster of four workers](unindexed-rows.md#measurements) left 9 merged chunks. The median enrolment took 0.23 s
in the first half and 0.20 s in the second, and a print with those 100,000 unindexed rows 1.01 s against 1.04 s without. Removing a merged file took 0.26 to 0.39 s.
Builds were not compared with the unmerged layout.

| Record | Bytes per import | A year at one per second, calculated |
|---|--:|--:|
| Unmerged | 1,300 | 41 GB |
| A named file with digests (calculated) | about 200 | 6 GB |
| Rows without a name (`MergedFilesTest`) | under 3 | under 0.1 GB |

Only unnamed rows thus last for years at that rate. The command also downloads the record of every named file before an import. Independently of merging, an import and its
idempotency key stay in the catalog for 7 days, which is 600,000 of each.

## Limits

A merged file takes about 200 bytes of the catalog, and 2 without a name. A million other labelled files with names of 70 characters take 1.5 GB of a coordinator's heap,
and 0.9 GB of every worker's, plus up to 0.4 GB for those that it stores. That is the most that nodes with 4 GiB hold, and a node then takes minutes to start.
Merged rows that were sent without a file name no longer make an import of a file with the same rows a repetition.
