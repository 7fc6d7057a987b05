# Converting the shard files of 0.1.0

## Problem

Release 0.1.0 stored a shard's nodes, 4-bit codes and packed rows in one replicated file. Search now reads an index file and
a row file. Stored clusters and local indexes must keep their version numbers, digests and answers, whatever crashes.

## Options

| Option | Assessment (only the last was built) |
|---|---|
| Keep the old search for old versions | No unavailability, but two search paths and two sets of kernels to keep exact |
| Rebuild each version from its input | A shuffle per retained version, and a local index has no input |
| Convert in memory whenever a shard is opened | Works on a read-only directory, but every start pays for it |
| **Reconstruct the subtrees and call the normal writers** | A scalar reader of two classes; the result equals a rebuilt file bit for bit |

Bit equality makes every step repeatable: two workers, or two leaders, that convert one shard store the same bytes, and the
rebuild of a lost index file needs no special case. The recomputed subtree hashes are compared with the manifest's before
anything is written, so a decoding bug cannot replace good rows.

## Decisions

- The index file inherits the shard's replica list, and copies to replicas that are down are left to repair. The first plan,
  full replication before the commit, would have kept three workers with one of them down from answering at all.
- Each replica goes through its own shards and skips those that another has taken. There is no plan to lose with a leader.
- Unreferenced files are deleted after 60 s, which could hit an index file whose commit is late. It counts as referenced
  while its shard is in the catalog. A replaced shard file is deleted at once, since no query reads it.
- A local index needs no temporary names: while a shard file exists, nobody reads the two files that replace it.
- Row files hold plain float32. The packed rows of 0.1.0 depended on its codes.
- The verifier writes the index again from the rows and compares bytes. That covers codes and every later section without
  knowing them. It holds a whole shard's rows instead of a leaf's, so it takes a build task slot.

## Measurements

Measured on a shared 32-core machine with a load average from 50 to 200, so times are rough.

1 million `manifold` rows of 64 dimensions, written by 0.1.0, one run each:

| | Result |
|---|---|
| Local index | 238 MiB before; 53 MiB of index files and 245 MiB of row files after, identical to a new build |
| 20 local queries, whole process on two threads | 6.4 s with the conversion, 3.9 s afterwards; the same answers with a 48 MiB heap |
| Four workers, killed during a second build | 20 queries answered 10 s after the cluster was ready; the build finished with the same digest |

The index writer needs all subtrees of a shard at once, so a local build can no longer reuse one row block per thread.
`construction_seconds` for 4 million `skewed` rows on one thread, alternating:

| Row blocks | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| One per thread (0.1.0) | 5.43 | 5.10 | 4.95 |
| Allocated for each subtree | 5.07 | 5.45 | 5.14 |
| **Reused from the thread's previous shard, and filled directly before use** | 4.69 | 5.22 | 4.86 |

Three runs on 1 million rows had suggested that allocation costs 25%. On the larger input it is about 5%, within the noise.

## What failed

The first crash test stopped a node at the n-th event of the n-th attempt. With only one node down, the others finished
the conversion before n reached a reply or a commit, which its own coverage assertion showed. It now names each step and
crashes at the first occurrence of each name.

An independent check found two ways to lose rows once all replicas of a chunk were damaged, which 0.1.0 survived in its shard files.
`MigrationTest` fails without either fix.

- The conversion trusted heartbeats, which report a damaged file as present until it is read. Three copies became one. The workers now checksum
  every replica of the input first, once per leader. Checking one replica per chunk would read a third as much, but could leave two copies unnoticed.
- A drain deleted row files that could not be refilled. Index files now lose no replica while a chunk of their version has no confirmed one.
  Row files are still never copied, so such a drain does not finish, and damage that nobody has read yet does not protect them.

## The resulting rules

Stop all nodes, replace the program, and start them again. The cluster converts each shard file of its retained versions
to an index file and a row file. Version numbers, digests and answers stay the same, and a running build resumes.
0.1.0 cannot open the data afterwards, so copy all data directories first if you may want to return to it.

- The workers convert in parallel, starting with the latest version of each dataset. The upgrade is complete when no
  worker's `blobs` directory has a file named `*-shard-*`.
- Until a shard is converted, a query, `verify` or tree request that needs it gets a retryable 503, "is being converted".
- One reachable replica of a shard suffices. If the replicas lack disk space, another worker converts it. A shard without an intact replica is rebuilt from the input.
- Any node may crash meanwhile. The leader logs failed conversions and retries them.
- A shard file is deleted once its index file is committed and its input has been checksummed. A lost chunk is
  first restored from the shard files. `node remove` the workers that will not return.
- At 64 dimensions, a version with three replicas shrinks by about
  40%, and a local index or a version on a single worker grows by about 25%.

A local index is converted in place when it is first opened, which needs write access to its directory. Other processes wait
for the conversion, and continue it after a crash. A damaged shard file stops it with an error and is kept.
