# Input formats and repeatable imports

The import read three binary formats from local paths, through the client, and a repeated command appended its rows
again. A lab has Parquet, HDF5 and text files, often in S3, and runs the same command every night.
[Input files](../docs/input.md) has the current behaviour and rates. All figures here were measured on a shared
32-core machine.

## Recognizing a repeated import

| Option | Outcome |
|---|---|
| A random idempotency key, saved in a local state file | Rejected: another machine or a wiped directory loses it, and the rows are duplicated |
| One key for the whole command, derived from its files | Not enough alone: a directory that gains one file gets a new key and duplicates the old files, and the key outlives a deleted dataset |
| A hash of each file's contents | Recognizes copies, but the client must read all input before the workers may, which defeats reading on the workers |
| A hash of samples of the contents | Rejected: a file that changed only between the samples would be skipped, which loses rows silently |
| **A fingerprint of path, size, modification time and options per file, stored in the catalog** | Chosen. Its error is the recoverable one: a touched file is appended again, with a message, and can be removed |

The idempotency key derives from the new files' fingerprints, so a repetition finds the open import and its stored
chunks. Ctrl-C does not abort the import, because that would discard exactly the chunks that a retry can use.

The first version skipped every file that the dataset held, unless `--append-again` was given. That broke the interface,
in which `dataset import` "creates or appends". Fingerprints alone cannot tell a deliberate second import from the retry
of a command that lost the reply to its commit. The command therefore acknowledges the commit after it has printed the
result, and the catalog records that. Keys are permanent, so the key has a counter that passes over acknowledged and
aborted imports, at one request each. Acknowledging before printing was rejected: a kill between the two would duplicate
rows silently, whereas now the next command omits an append and says so.

Skipping remains as `--skip-imported`. The client's check alone has a race: the commit of a killed command can arrive
after the next command has listed the files. With that option the commit therefore checks the fingerprints too.

Check of the first version with 2.4M rows in a CSV, an `.fbin` and a JSON Lines file:
SIGINT, then SIGKILL, then two complete runs. The runs
resumed at 6 and at 10 of 24 chunks, and the last one skipped all files. A second dataset was read on the workers while
one of three was killed and restarted. Both had 2.4M rows and the digest of `local build`.

## Reading on the workers

Chunk indexes must be consecutive, so the row count of every file is needed first. The client gets it from the headers,
and for text by a counting pass. Counting on the workers would remove that pass, but needs a second distributed phase
and a second implementation of the recognition above; it was not built. Splitting one text file among workers is unsafe
for CSV, whose quoted fields can contain line breaks.

Workers read nothing by default. "Any file with a vector extension" was the tempting default, but error messages quote
values, and a client-chosen S3 endpoint would let a token holder direct requests into the workers' network.

## S3

The AWS SDK's S3 client resolved to 45 jars and about 15 MB, including two HTTP stacks and a Netty 4.1 beside our 4.2.
Three read operations need only its signer (`http-auth-aws`) and the JDK's HTTP client. The credential chain and the
metadata client are then not even on the class path. All formats together grew `lib/` from 49 to 61 MB, 8.6 MB of which
are the Snappy and Zstandard native libraries.

## What went wrong

- **Hardwood reads ranges of 128 MiB.** Mapping local files hid that: 2M rows imported in a 256 MiB heap. Through a plain
  channel, as from S3, the same file failed at row 488,960. With 8 MiB ranges it was read in a 96 MiB heap. The only
  controls are two `hardwood.internal.*` properties, so check them when upgrading. The mapping was then removed.
- **Hardwood fails on an empty row group**, as pyarrow writes it for an empty table. A file without rows is skipped before
  decoding. A byte-range filter did not exclude an empty group among others; removing it from the metadata does.
- **Hardwood logs to standard error** at level INFO when it first decodes a page.
- **A Parquet file with 2,048 scalar columns is slow**: 3,000 rows took 19 s at a load average above 100. Not pursued; a list
  column does not have the problem.
- **Automatic variants of three samples** (145 files: separators, encodings, titles, number notations) found two silent
  misreads in CSV. A `Total` row is well-formed when there is a label column; a last row with such a label is now refused.
  Reordered columns permute the axes; this is now refused within one command, but cannot be seen in a single file. A row
  of units below the header was taken for the header, and is now skipped.
- An extra text column stays a refusal. Dropping it silently would also drop a numeric column whose first cell is mistyped.

## Text numbers

A number is parsed as float64 and then rounded, like a float64 file and a query's coordinates, so that all three agree.
The decimal mark is decided per file from the first value that cannot be a thousands group, never per value.
