# Labels, and snapshots with removed files

## Which files a build reads

Until files could be removed, a build stored a chunk count and read that prefix of the dataset. With removal the input
is an arbitrary subset, and the catalog keeps every build for ever.

| Option | Catalog growth | Verdict |
|---|---|---|
| Each build lists its chunks | 15,000 chunks x 365 builds = 5.5 million entries a year (calculated) | No |
| Each build lists the files removed before it | Removals x builds | No: still a product |
| Reference counts on chunks | None, but every submission and retirement rewrites every chunk | No |
| Each file stores the interval of build ids that read it | Two numbers per file | Chosen |

Build ids already grow in log order, so they serve as the timestamps of a multi-version table and no new counter is
needed. A removed file is collected when no retained version's build and no unfinished build falls in its interval; the
commands that can end such a pin run that check. `InputFilesTest` holds the growth below 1,000 bytes per build with
2,000 chunks.

A consequence: the input of a finished, unretained build can no longer be listed. A late task of a cancelled build
would have computed from a partial input under the build's file names, so `Catalog.getInput` compares the row count and
refuses.

Only the root's `minId` and `maxId` assumed dense ids. The simulation compares every digest with a one-thread build of
the surviving rows under their original ids.

## Where labels live

| Option | For | Against |
|---|---|---|
| In the shards | No extra round trip | Every build shuffles and rewrites them; variable-length rows in the shuffle, the shard format and the memory bounds |
| In the chunk file | No new blob kind | Rows and labels must arrive in one request |
| One file per chunk | Written once; repair, scrubbing and collection are those of any blob | One more round trip per labelled query; twice the catalog entries for labelled input |

The last was chosen, because build time is the headline figure. The alternatives were not built or measured.

The file has an offset table and the text in checksummed 1 KiB blocks, so one label of 100,000 costs under 4,500 bytes
of reads including the header (`LabelFileTest`). Files are opened per request; there is no cache to invalidate on repair.

Measured on a loopback cluster of three workers, on a 32-core machine shared with other jobs (load average about 190),
so only the ratios mean much. The same 500,000 rows of dimension 4 in 14 chunks were imported with and without labels of
about 17 bytes and queried alternately, and every label was checked. Each cell is the range of `elapsed_seconds` over
three series, of medians for kNN:

| Query | Without labels | With labels |
|---|---|---|
| kNN, k = 10 | 2.4 to 2.6 ms | 4.7 to 5.4 ms |
| kNN, k = 1,000 | 4.1 to 4.2 ms | 9.1 to 9.5 ms |
| Box with all 500,000 rows | 84 to 125 ms | 210 to 251 ms |

The extra round doubles a query whose search is this cheap. A worker reads its files one after another and opens each
anew; neither was tuned.

Imports with and without labels may share a dataset. Refusing the mixture was the alternative, but the cluster learns
that labels are absent only at the commit, after the whole upload.
