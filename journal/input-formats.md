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

## Ambiguous input

An independent check of 0.1.0 found inputs that gave wrong rows with exit status 0. The rule since: the right rows, or a refusal
that names the option that decides.

### Values that collapse in float32

A box that held 3 rows of 1.7e9 + i returned 65. Only the last option was built; the others fail on the examples given.

| Option | Outcome |
|---|---|
| Refuse any inexact value | Refuses every float64 embedding and almost all text |
| Refuse inexact values above 2^24 | Needs no state, but refuses N(0, 1e9), which loses nothing that matters, and misses 1 + i * 1e-9 |
| Compare the rounding error with the axis's range | One 0 that stands for a missing timestamp makes the range 1.7e9 and hides the loss |
| Refuse any two distinct values that become equal | Ordinary data has such pairs by the birthday effect, and a saturated tanh has many |
| **Count collisions per 1,024 rows, weighted by their size** | Chosen. `RoundingCheckTest` has seven axes that must be refused and nine that must pass |

The thresholds are judgement, not fitted to a corpus. Minimum and maximum clear an axis that is centred near 0, so only axes with an offset or large
values pay for a hash table. The check runs in the cursor, hence on the workers too, and over all rows.

### Identifier columns

A list of names missed `pk` and `timestamp`. Refusing every integer column beside fractional ones would also stop counts and flags, and dropping
such a column silently would be a misread of its own. The values decide: distinct, sorted or very large. A shuffled key with few distinct values
cannot be told from a count, so the list of names stays as a second check. Below eight rows almost any integers are distinct, and hand-typed
files would be refused, so only the strongest signs count there.

### Other decisions

- **Stray quotes** are valid RFC 4180, so no parser setting detects them. Disabling quotes for TSV would break the files of pandas and Excel, which
  quote in TSV too. A record is refused if more than one of its physical lines has numbers in all vector columns.
- **`0,34`** cannot be told from two integers, and `1,2` is an ordinary file. It is refused only on evidence, and the option always decides.
- **Table formats** are refused instead of read. A correct reader needs checkpoints, deletion vectors and column mapping for Delta alone.
- **Other files in a directory.** Refusing all of them would break every directory with a README, and a message alone would not stop a nightly job
  from losing `1.csv.bz2`. The extension and the first 16 KiB separate the two cases.
- **Angular files** are not normalized automatically: the stored rows would differ from the file's without the user's knowledge. Queries need no
  scaling for kNN, because |q - x|^2 = |q|^2 + 1 - 2 q.x for a unit row x.

### What went wrong

- **Hardwood reads past the end of valid files.** It looks at the first page header with a range sized by the whole column chunk, including the dictionary
  that precedes the page. A plain pyarrow file of 64 rows was refused as damaged, and so was the sample with a bare repeated field, which I had taken
  for a schema problem. Short ranges are now cut at the end of the file.
- **A Parquet footer can declare 0 rows** although its row groups have some, as in `repeated_no_annotation.parquet` of apache/parquet-testing. Alone
  such a file was refused, and among others it was skipped silently. The row groups are now added up. The repeated field itself was never the cause.
- **jHDF drops the cause** of an I/O error while it reads the superblock, so an S3 outage looked like a damaged file. The channel records the failure.
  `SourceFailureTest` found this by failing each read in turn.
- **Searching every field for line breaks** took CSV from 5.4-6.7 s to 8.1-9.4 s. Only the fields outside the vector need it.
- **301 automatic variants of seven samples** found no new misread. Reordering the columns of a lone file still reorders the axes, and an extra text
  column is still refused.

Seconds to inspect and read one file of dimension 64 from the page cache, in a new JVM with a 256 MiB heap. Three alternating runs each, at load
averages of 13 to 24.

| File | Rows | 0.1.0 | With the checks |
|---|--:|---|---|
| `.npy`, float32 | 2M | 0.66, 0.55, 0.72 | 0.63, 0.58, 0.58 |
| `.npy`, float64 N(0, 1) | 2M | 0.79, 0.86, 0.75 | 0.82, 0.78, 0.94 |
| `.npy`, float64 N(100, 1), the worst case: every axis is hashed | 2M | 0.91, 0.83, 0.80 | 1.78, 2.11, 2.16 |
| Parquet, float32 | 500K | 1.63, 1.75, 1.64 | 1.83, 1.67, 1.64 |
| Parquet, float64 | 500K | 1.74, 1.76, 2.24 | 1.64, 1.82, 1.78 |
| HDF5, gzip | 500K | 1.96, 1.89, 1.78 | 1.90, 2.02, 1.77 |
| CSV | 500K | 7.28, 6.86, 7.79 | 6.97, 7.04, 6.50 |
| JSON Lines | 500K | 5.25, 4.86, 4.86 | 5.47, 5.35, 5.21 |

## The client's cost of an upload

A 5 GB `.fbin` file through 16 workers took 56 s from a 4-core virtual machine, with 57 s of system time. There the first
touch of memory costs about 3.6 CPU s per GB, and each packet passes through a user-space tunnel. The rates in the docs had
been measured with `-Xmx256m`, which hid the first cause below.

Profile with `perf`, `strace` and a GC log: a 2.05 GB file in the page cache, TLS, 16 uploads at a time through two loopback
workers on three cores, and the client on two other cores with `-XX:MaxRAM=16g -XX:ActiveProcessorCount=4`.

1. **Each chunk was allocated three times**: as floats, as bytes, and by `BodyPublishers.ofByteArray`, which copies the whole
   body. All three lived long enough to be promoted, and the serial collector grows the old generation instead of collecting
   it: one full collection in 528, at 5.4 GB. Zeroing new pages was 28% of the samples. The floats and the bytes are now
   reused, and the body is streamed.
2. **Half of all writes had 55 bytes.** The HTTP client cuts a body into 16,384 bytes, slightly more than the JDK puts into a
   TLS 1.3 record, and the remainder became a record and a system call of its own. Pieces 128 bytes shorter reduced the
   writes from 243,600 to 126,400. Both counts were taken after change 1.
3. **A late liveness probe cancelled an upload that was advancing**, and the chunk was sent again. This is from reading the code
   and from a test with a congested fake node; on loopback no chunk was sent twice. Progress of the body now counts as an answer.

Three alternating runs, measured. The three cores of the cluster also limit the elapsed time.

| Version | Elapsed s | User s | System s | Peak resident MiB | Page faults |
|---|---|---|---|---|---|
| Before | 17.7, 26.6, 18.1 | 18.9, 19.4, 19.1 | 8.9, 18.3, 8.7 | 6,263 to 6,273 | 1,610,000 |
| Change 1 | 16.6, 15.7, 15.8 | 19.9, 18.2, 19.1 | 3.9, 3.5, 3.9 | 670 to 680 | 176,000 |
| Changes 1 to 3 | 14.1, 17.7, 15.2 | 16.2, 16.0, 20.0 | 3.0, 5.8, 3.5 | 681 to 701 | 180,000 |

The first two runs of the old version, on a machine whose memory had not been touched yet, took 43 and 31 s, with 30 and 24 s of
system time.

| Not adopted | Result |
|---|---|
| A fixed young generation, `-Xmn48m` | The same memory and no less CPU time |
| `jdk.httpclient.bufsize=262144` | 80 to 170 MiB more, and no clear gain; the client still writes one TLS record at a time |
| `-XX:FreqInlineSize=50 -XX:LoopOptsCount=5` | The compilers are 30% of the CPU time. This saves about 3 s of it, but a 325 MB CSV file took 12.4 and 10.8 s instead of 11.3 and 10.5 |
| Transparent huge pages | A sixth of the page faults for the same bytes touched, and no clear change in system time. The option exists only on Linux |
| Direct I/O for the input | Not tried. It would save the first touch of the page cache for a file that is not cached, and read a cached one from disk |
| Writes larger than one TLS record | Not tried; it needs another HTTP client |

## Where an upload waits

After the changes above, 5 GB through 16 of 40 workers still took 50 to 55 s, and I suspected the HTTP client's selector thread and its 16 KB
writes. **Both guesses were wrong.** All figures are measured on virtual machines whose speeds vary by up to a factor of 2: three one-core
coordinators, one-core workers, a four-core client, TLS, and 20M uniform rows of dimension 64 (5.12 GB) in the client's page cache.
The 50 to 55 s did not recur: the old version took 21 to 41 s.

### Diagnosis, on 16 workers

| Observation | Conclusion |
|---|---|
| Plain TCP from the client, 16 connections: 631 MB/s with 1 MiB writes, 695 MB/s with 16,300-byte writes | The write size does not matter. The network's floor is 7 to 8 s |
| The same with 4 connections: 236 MB/s | One connection carries about 60 MB/s, so one transfer of a 32 MB chunk takes 0.5 s |
| The selector thread used 1.1 s of CPU in 41 s. The reader waited for a free slot, and 1 to 5 of 16 sockets had unsent bytes | The client waits for replies |
| Each worker was idle for about half of the time | No processor is the limit |
| A chunk took 2.7 s: roughly 0.8 s to the endpoint, 0.7 s from there to the storing worker, 0.2 s to write and sync, and 1.0 s to the two replicas (the stages are from another interval of the same series) | Three store-and-forward transfers in sequence. The rate is the bytes in flight divided by that latency |
| The first upload after a start took 41 s and the second 33 s, in which a worker still compiled for 2 to 5 s | Young JVMs on one core add to the latency |

Single runs of a prototype, with chunks of 32 MB:

| Variant | Seconds | Client's peak MiB |
|---|--:|--:|
| 16 chunks in flight | 31.6 | 708 |
| 32 chunks | 28.7 | 1,918 |
| 48 chunks | 28.8 | 2,796 |
| 16 chunks, and the endpoint stores the chunk itself | 20.8 | 710 |
| 32 chunks, and the endpoint stores the chunk itself | 21.5 | 1,236 |

More memory gains little. Storing at the endpoint gains a third, but was rejected: with 16 endpoints of 400 workers, all chunks would be in
the copysets of those 16.

### Changes

1. **The client sends a chunk to the worker that stores it.** The import's `chunk_endpoints` lists the workers in chunk order. It is only a
   hint: the receiving node still chooses the worker, so placement is unchanged, and a stale list costs the forwarding again. The client uses
   only its configured endpoints, because other workers may be unreachable from it.
2. **The limit counts bytes instead of chunks.** Every worker gets at least eight chunks, so on 40 workers this file has chunks of 16 MB,
   and 16 uploads used half of the 512 MiB allowed. Smaller chunks now get up to four times the uploads. A label counts with its maximum size.

On 40 workers, with the same servers for all clients. The first, fourth and fifth row alternated, as did the second and third. Cold means the first
upload after a restart of all workers.

| Client | Endpoints | Warm, seconds | Cold, seconds | Peak MiB |
|---|--:|---|---|---|
| Before (`072ca6d`) | 16 | 24.5, 21.9, 21.4 | 32.3, 31.0, 30.2; 35.6 on the new cluster | 421 to 471 |
| Change 1 alone | 40 | 18.1, 17.4, 18.8 | | |
| Change 2 alone | 16 | 17.5, 17.5, 17.0 | | |
| Both | 16 | 20.8, 18.2, 16.3 | 28.6, 25.8, 28.2 | 687 to 1,051 |
| Both | 40 | 19.3, 17.6, 17.3 | 24.3, 25.0, 35.2 | 726 to 1,105 |

The 35.2 s were not investigated. The buffers take 488 MiB instead of 244; why some cold runs peak 350 MiB above the warm ones was not
isolated. The two gains do not add up, and in the warm runs the client's four cores are now 55 to 65% busy: 30 s in the command, 6 s of them
compiling and 3 s in collection pauses, and 8 s in the tunnel. A cold cluster costs about 9 s more in either version. Compiling the JDK's
ciphers earlier on the workers (`CompileThresholdScaling` 0.02 for `com.sun.crypto.provider`) gave 26.8 s in one cold run with 40 endpoints,
which is no gain.

With 40 endpoints, one worker killed and another paused for 10 s, the upload took 20.8 s. Its tree had the digest of the old client's import,
and a kNN query for one row of each of the 320 chunks returned that row's id at distance 0.

Not tried: replicating a chunk while it arrives, which would leave one transfer's latency, and routing in the Python client.

## Silent losses in libraries and fallbacks

The second independent check found five. A search for the same causes found the others.

| Cause | Found by the check | Found by the search | Fix |
|---|---|---|---|
| An error taken for absence | `GZIPInputStream` ends the file at any `IOException` in a later member's header | The test for a table's log took an S3 outage for "no log" | Commons Compress, with the source's exceptions tagged so that an outage stays resumable. Only a denied permission counts as "no log" |
| A guess from names | The table's root was sought only above directories like `city=oslo` | Iceberg's hashed directories; a symbolic link to a partition | Every ancestor of the real path is tested, at five S3 listings each |
| Metadata read in part | 12-bit integers; `distance` as an array | Bit offsets, exponent biases, integer labels; the attribute on a group | Refused. Decoding was not worth code for forms that need h5py's low-level interface |
| A lenient decoder | Java's UTF-32LE drops a leading U+FEFF | Invalid UTF-8 in Parquet became U+FFFD; trimming replaced a CSV label's inner no-break spaces | Exact, or refused |

The gzip program ignores zeros after the last member. They are refused here, because a preallocated, half-written file looks the same.

## The resulting rules

### Formats

The extension, in any letter case, selects the format. The dimension is 1 to 2,048, and values are
rounded to float32.

| Extension | Contents | Labels |
|---|---|---|
| `.fbin`, `.u8bin`, `.i8bin` | uint32 row count, uint32 dimension, then rows of float32, uint8 or int8; little-endian | |
| `.fvecs`, `.bvecs` | Per row a little-endian int32 dimension, then float32 or uint8 values | |
| `.npy` | A NumPy array of float16, float32, float64 or integers, in either byte order, C or Fortran order. The shape is (n, d), (n, 1, d), or (d,) for one row | |
| `.npz` | Such an array from `savez` or `savez_compressed`. By default the only one, or the only one with several axes | A one-dimensional array of strings or integers |
| `.hdf5`, `.h5` | A two-dimensional dataset of float16, float32, float64 or integers, contiguous or chunked. By default `train` in the root group, as in ann-benchmarks, or else the only one in the file | A one-dimensional dataset of UTF-8 strings or integers |
| `.parquet`, `.pq` | A list column, a repeated field, or one column per axis, of floats or integers. Uncompressed, Snappy, Zstandard, gzip, LZ4 or Brotli | A string, integer or UUID column |
| `.csv`, `.tsv`, `.txt`, each also with `.gz` | Delimited text | A column |
| `.jsonl`, `.ndjson`, each also with `.gz` | Per line an array of numbers or an object. UTF-8 or UTF-16, with or without a byte order mark | A string or number field |

HDF5 chunks may use gzip, LZF, LZ4, shuffle, bitshuffle (also with LZ4 or Zstandard) and Fletcher-32, which is verified. Other
filters, unwritten chunks, compact, virtual and external datasets, and numbers with a custom precision or bit layout are
refused by name. `--vector-column group/name` selects a dataset in a group. Soft links are followed. An external link is
refused, and like a dataset of the shape (n, 1, d) it counts as a second candidate for the vector. So does a store of pandas'
`to_hdf`, which is refused: save the frame as Parquet or CSV.

A Fortran-order array in an `.npz` file is extracted to the
JVM's temporary directory while it is read.

NaN, null, infinity, a value beyond the float32 range, a differing dimension and a truncated file are refused, and the
dataset is unchanged. The message names the file and the row, counted from 0 within that file. A truncated Parquet or
`.npz` file has lost its metadata, so its message names row 0; that of a damaged gzip or ZIP stream names no row. A gzip
file may have several members, and nothing after the last. An uncompressed text file that is cut between two rows, a gzip
file that is cut exactly between two members, or a CSV file that is cut inside its last field, equals a valid file and is accepted.
The last case is refused if at least 20 earlier rows all have more fields, or more digits in a fixed format.

### Rounding

float32 has about seven significant digits. Without `--allow-rounding`, an import refuses:

- a value that float32 changes by 1 or more, such as a Unix timestamp, and any value from 2^53 that is not stored as float32;
- an axis on which, within 1,024 consecutive rows (fewer above dimension 256), four values become equal to one that differs by 1 or more,
  or an eighth of the values to one that differs by more than about 0.001 or a millionth of the axis's range.

Subtract an offset from such an axis. Other fractions, such as float64 embeddings, are rounded without a message.

### Directories and globs

A directory stands for all files below it with one of the extensions above, except `.txt` and `.txt.gz`. A quoted glob can
use `*`, `?`, `[a-z]`, `[!a-z]` or `[^a-z]`, `{a,b}` and, across directories, `**`; `**/` also matches no directory, and a matching
directory stands for its files. Both skip names that start with `.`, `_` or `~$`, with a message, and sort by
path, character by character, so `10.npy` precedes `2.npy`. Ids follow that order, and the order of the arguments. One
import takes up to 10,000 files.

A name that exists is never a pattern, and neither are brackets without a choice, as in `run[1].fbin`.

Symbolic links are followed. If several paths of a command lead to one file, as with `latest -> day2`, only the one with
the fewest links is read, and a message names the others. A link whose partition directories give other values counts as a file of its own. Local commands read every copy of a file, and a path that is named twice, twice.

| A directory also holds | Result |
|---|---|
| Other data: an archive, a spreadsheet, another known data format, JSON records or vectors under another extension, or text that is mostly numbers | Refused. Convert or move the file, or select the others with a glob |
| A vector file with rows whose own name starts with `_` | Refused, also for a glob that matches it. Rename the file, or exclude it with `[!_]*` |
| Any other file, such as a description, a `.json` file with one array, or a `.tmp` file | Omitted, with a message |
| The log of a Delta Lake, Iceberg, Hudi or Paimon table, or of a Spark stream | Refused, also for a glob or any directory within the table, because only the log says which files are current. Export the current rows, or name each current file. Named files are read whole, without the table's deletion vectors |

A log that the user may neither list nor read is not detected in S3, nor locally for Iceberg and Paimon. An Iceberg log without `version-hint.text` must be listed.

These files without rows are skipped: arrays, Parquet, empty text named `part-*`, and CSV with only the header of the other
files. Any other text file without rows is refused.

Each file adds about as much to a build as 40 rows of 64 dimensions, so files of a few hundred rows need no merging.

### S3-compatible storage

```sh
export GNGTREE_S3_ACCESS_KEY_ID=... GNGTREE_S3_SECRET_ACCESS_KEY=...
gngtree dataset import prints s3://lab/prints/ --s3-endpoint https://s3.lab.example --s3-region us-east-1
```

A location is an object, a prefix that is treated as a directory, or a glob. The credentials need to list the bucket,
with ListObjectsV2, and to read objects. All four settings are required: there is no lookup in `AWS_*` variables, profiles or instance
metadata. Requests use path-style addresses, trust the JDK's certificate authorities and follow no redirects. Temporary
credentials also need `GNGTREE_S3_SESSION_TOKEN`; if they expire, repeat the command with new ones. The tests run against SeaweedFS 4.18.

Status 429 and 5xx, such as `SlowDown`, are retried for two minutes. A request that receives no data for 15 s, or cannot
connect, is tried four times. The import then fails and can be resumed.

### Reading on the workers

By default the command reads the files and uploads their rows through its endpoints. A chunk goes to the worker that
stores it if that worker is an endpoint, spelled as in `cluster.json`; any other node has to forward it. For a large
upload, list 16 or more workers as endpoints. With `--on-workers` it only lists and inspects them, and
the workers read them in parallel. A worker that fails is replaced by another one. A file can itself end the process that reads it, so a
unit of work that has lost two workers waits for one of them to restart. The import fails with status 500 if neither does within 10 minutes, or
after five losses. Repeating the command resumes it.

A worker reads no file and writes no export unless its environment allows it, because an admin token would otherwise give access to the
worker's own files and network. Set this for every worker, or before `cluster start`:

```sh
GNGTREE_IMPORT_SOURCES=/mnt/lab,https://s3.lab.example
```

The entries are absolute directories and S3 endpoints. Symbolic links must stay within the listed directories, and are
resolved once: a read never follows a link that appears later. The worker needs permission to list every directory from the entry down
to the file. An entry may itself be a link, so only operators should be able to replace it. A file must have the same path, size,
modification time and link target for the command and for the workers. The S3 credentials travel to
the workers with the request, over TLS between machines, and are neither logged nor stored.

| Formats | Unit of work | The command reads |
|---|---|---|
| `.fbin`, `.u8bin`, `.i8bin`, `.fvecs`, `.bvecs`, `.npy`, HDF5 | A chunk of at most 32 MiB | The header, and the first rows of a type that is rounded; all rows if those have large integers |
| Parquet, `.npz` | A file | The metadata and the first rows |
| CSV, JSON Lines | A file | The whole file, to count its rows; eight files at a time |

A worker gives up on a shared directory that does not respond for 30 s, and another one takes its task. It reads the
directory again once that responds, which it tests every 30 s, or less often after a long outage. A stalled source
delays only other imports that the workers read or generate.

Split large Parquet and text inputs into at least as many files as there are workers.

### Memory for Parquet and HDF5

A reader holds the dictionary and one page of each selected Parquet column, or one row of an HDF5 dataset's chunks. A worker
reserves that from a third of its heap, and the command may use its whole heap. A file that needs more is refused with the
amount. Import it without `--on-workers`, raise the heap, or write it with smaller row groups or chunks.

| File of float32 rows, with the writer's defaults | MiB |
|---|--:|
| pyarrow or Polars, a list column | 10 |
| pyarrow, 1M rows in 64 columns | 83 |
| DuckDB, a list column of dimension 64 | 155 |
| DuckDB, a list column of dimension 768 | 515 |
| pyarrow, 200,000 rows in 768 columns | 728 |
| HDF5, one compressed chunk of N MiB | 2 N, or 3 N with a second filter |

An HDF5 dataset is refused if one row of its chunks exceeds 256 MiB as float32.

### Import rates

Measured at `5807dfa`, with earlier readers for Parquet, HDF5 and CSV, for the whole command, including the start of the JVM, with a 256 MiB heap: 64-dimensional rows, one
file in the page cache, and a loopback cluster of one coordinator and three workers with three replicas, with the
coordinator as the only endpoint. The command and the cluster shared five cores of a 32-core AMD EPYC machine whose load
average was about 4. Seconds are the median and range of three runs; MiB is the command's highest peak resident memory.
performance.md has an upload on separate machines.
These times exclude the read for the content digest.

| Format | MB at 2M rows | 200K rows: seconds | Rows/s | MiB | 2M rows: seconds | Rows/s | MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `.fbin` | 512 | 3.0 (2.5-3.0) | 67,000 | 155 | 5.8 (5.6-6.4) | 344,000 | 225 |
| `.fvecs` | 520 | 2.8 (2.6-2.8) | 73,000 | 159 | 6.0 (5.8-6.0) | 333,000 | 225 |
| `.bvecs` | 136 | 2.8 (2.7-2.8) | 72,000 | 150 | 5.5 (5.5-6.1) | 361,000 | 223 |
| `.npy` | 512 | 2.9 (2.9-3.0) | 69,000 | 158 | 5.7 (5.2-5.8) | 351,000 | 236 |
| HDF5 | 512 | 2.7 (2.6-2.9) | 73,000 | 161 | 5.8 (5.4-6.3) | 348,000 | 231 |
| HDF5, gzip | 474 | 3.3 (3.0-3.7) | 61,000 | 208 | 9.6 (8.7-10.9) | 209,000 | 370 |
| Parquet, Snappy | 514 | 4.0 (3.2-4.0) | 51,000 | 387 | 11.4 (11.0-11.6) | 175,000 | 407 |
| CSV | 1,396 | 5.7 (5.0-6.0) | 35,000 | 161 | 32.3 (30.7-32.9) | 62,000 | 228 |
| JSON Lines | 1,424 | 4.8 (4.1-5.3) | 41,000 | 153 | 24.9 (22.3-25.0) | 80,000 | 233 |
| `.fbin`, on the workers | 512 | 2.8 (2.5-3.3) | 72,000 | 110 | 4.2 (4.1-4.5) | 471,000 | 118 |
| Parquet, on one worker | 514 | 4.3 (4.3-4.5) | 46,000 | 183 | 9.2 (9.1-9.6) | 217,000 | 190 |

The command holds one chunk while it reads and 4 to 64 while it uploads, in buffers that it reuses. The latter take
32 MiB per endpoint and at most a quarter of the heap, within a range of 128 to 512 MiB. A 5 GB `.fbin` file through 16 or
40 endpoints peaked at 687 to 1,105 MiB of resident memory with an 8 GiB heap limit. Parquet and HDF5 add
their pages or chunks. One thread parses text.

```sh
python benchmarks/write_import_files.py small 200000
python benchmarks/write_import_files.py large 2000000
benchmarks/measure_import.sh ./gngtree small/* large/*
IMPORT_OPTIONS=--on-workers benchmarks/measure_import.sh ./gngtree {small,large}/rows.{fbin,parquet}
```

## Variants before 0.6.0

187 automatic variants of a plain CSV file, and of CSV and JSON Lines files with a label and three attributes, went through `dataset import` and a query. 56 of them were appended to an existing schema, and none of those was misread.
In a first import, which defines and prints the schema, reordered columns reorder the axes, and spreadsheet serial numbers in place of dates give an integer attribute. An extra text column is still refused there, with the options that decide.
