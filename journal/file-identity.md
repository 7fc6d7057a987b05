# Recognizing imported files

## Problem

Release 0.1.0 identified a file by path, size and modification time ([input-formats](input-formats.md)). That entry
called a duplicate "the recoverable error". It is not: after a directory is renamed, no name matches, so every file is
appended again without a message. A rewritten file with a restored time was skipped, and a removed file returned with the
next nightly import.

## Options

| Option | Result |
|---|---|
| The entity tag for S3 | Depends on the part size of the upload, and differs from a local copy. Rejected |
| Only the row checksums in the chunk names | Costs nothing at import, but a nightly run would parse every old file, at about 60,000 rows/s for CSV. Other read options would bring a removed file back |
| One SHA-256 per file | One thread per file, so `--on-workers` with one large `.fbin` would lose its parallelism |
| **SHA-256 over the digests of 64 MiB segments** | Chosen. Threads or workers share a file. Every import pays one more read, since a later run may skip |

Measured seconds for a 512 MB `.fbin` in the page cache, into three loopback workers on a 32-core machine with a load
average of about 20. The versions alternated, after one warm-up each. A cold disk and S3 were not measured; there the
extra read doubles the transferred bytes.

| Reader | 0.1.0 | With digests |
|---|---|---|
| The command | 4.5, 4.1, 4.7 | 4.2, 4.3, 4.9 |
| The workers | 2.9, 4.1, 4.1 | 3.1, 4.5, 5.5 |

The row checksums remain for files whose fingerprint cannot decide: those of 0.1.0, those from the clients, and the same
bytes under other options. Only files with the same row count are compared, and the first differing chunk ends the read.
Refusing such files was the alternative, but daily files often have equal row counts, and the refusal would never end.
Writing the digest back after a match would save later parsing. It was not built, because it would overwrite
fingerprints that other programs chose.

At first, two different digests decided that files differ. The independent check then compressed an imported directory with
gzip, as log rotation does: every file was appended again, and a removed one returned. Rows are now compared whenever no
digest matches, which also covers changed line ends and converted formats.

## Changed files

A changed file used to be appended beside its earlier rows, with a message and exit status 0. The independent check imported
a half-copied CSV file of 600 rows, and again at 1,000 rows, and got 1,600. Nobody reads the messages of a nightly job.

| Option | Result |
|---|---|
| Append only the new rows | Right for a log. But a half-copied file usually ends inside a number, so its last stored row is wrong, and one file would become several, which no later comparison or `remove-file` treats as one. Not built |
| Replace the earlier file | Right for a corrected file, but deletes yesterday's rows if `latest.csv` is overwritten daily. Not built |
| **Refuse, and name both remedies** | Chosen. It also holds back the command's other files until someone decides |

The path alone misses a file that grew and was then rotated or compressed. The catalog has one checksum per chunk, so the
command compares the start of each new file with the first chunk of every stored one. That costs one more parse of at most
32 MiB of rows per new file. The commit repeats the check of the name, because two commands can overlap; a flag in the
command lets older log entries replay to the same state.

A second check found two more ways to 1,600 rows. A file that was cut inside a number matches no checksum, so only its path
identifies it, and a symbolic link hid that. Links are now resolved at the time of the check, in stored names too, which leaves the
catalog unchanged. Two new files of one command were not compared at all. They are now grouped by their first row, and only a group of
several is read further: parsing a chunk of every file would serialize a first import with `--on-workers`.

Resolving a stored name at the time of the check refused a link that had been retargeted to a new file. Every import now records the real path.
Names from earlier releases are still resolved, because their former target is unknown.

## Removals

The catalog keeps the name and fingerprint of a removed file, and its checksums. A flag in the
command enables that, so entries of 0.1.0 replay to the same state. The same holds for the check of a rollback, which
compares with the latest version: a file that is still being served is not brought back by anything.

## Stalled sources

S3 reads ran on the 16 disk threads. With as many task slots, a stalled endpoint starved the disk probe, and the worker
stopped its heartbeats. Reads of paths ran on the threads of builds, with the same effect on those.

A separate pool alone is not enough for a hung mount: its system calls cannot be interrupted, and each abandoned thread
would keep a chunk of up to 32 MiB outside the memory budget. Each system call therefore runs on one of 16 threads per
allowed directory, with a buffer of at most 1 MiB, and the parser unwinds normally after the timeout.
