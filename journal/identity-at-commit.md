# File identity at the commit

## Problem

Up to release 0.4.0, repeating a successful command appended its files again, whereas repeating an interrupted one must not. Telling them apart took an
acknowledgement after the result was printed, a search for unacknowledged imports under other keys, a wait of 5 s for running commands, and a
conditional commit. It could not be made right: a command that is killed between printing and acknowledging is undecidable (K14), and the waits and retries
caused K189 and K202.

## Decision

The commit skips every file that the dataset holds. A repetition then has one meaning, so all four mechanisms are deleted. Users who
want a file twice pass `--allow-duplicates`, and only they lose the protection against a repetition after the commit.

## The digest of the vectors

A compressed or converted copy has other bytes. The catalog must compare its vectors without reading them, and the chunk size depends on the
import's row count and the number of workers.

| Option | Result |
|---|---|
| One SHA-256 over all rows | Sequential. One large file could no longer be read by many workers, and a resumed import would reread its stored chunks |
| The client computes it in advance | Parses every text file once more, and does not cover `load` |
| SHA-256 of fixed blocks of rows | Chunks would have to end at block boundaries, but the API allows any chunk size |
| The sum of SHA-256(row number, row) | A worker does not know the row number of an uploaded chunk before the commit |
| The 64-bit checksums in the chunk names | Free, but comparable only between equal chunk boundaries |
| **A polynomial over the rows' SHA-256 digests** | Chosen. The digest of a concatenation follows from the digests and lengths of its parts |

Each row's digest gives one coefficient to each of four polynomials modulo 2^61 - 1. Files that differ by chance collide with a probability of about 2^-244.
The combination is linear, so it is weaker than SHA-256 against someone who constructs two files on purpose. Such a person needs the admin
token, which can also delete the dataset. Generated rows and rows from memory are not digested.

## The command's own selection

The command still omits held files before it uploads anything; otherwise a nightly import of a directory would send all of it, and need the disk space.
It compares the digest of the bytes, and then the chunk checksums of held files with the same row count, which usually ends after one chunk. Those
checksums also identify the files of earlier releases and of the clients, which have no digest of their vectors. The commit alone recognizes
these only by their bytes or by equal chunks. Digesting all stored chunks at the upgrade would close that gap, at the price of reading every dataset.

| Case | Decision | Reason |
|---|---|---|
| The same bytes, and the command has no read options | Skipped unread | The first import needed options that later ones omit |
| The same bytes, with other options | Read and compared; refused if the rows differ | `train` and `test` of one HDF5 file are different data, and a skip would hide that |
| The same bytes, unreadable with those options | Skipped | The options are meant for the new files of the directory |
| The same vectors, without labels | Skipped | Nothing is lost |
| A removed file with other labels, under `--skip-imported` | Skipped; 0.4.0 appended it | Removed rows must not return by accident |
| `--replace` at a path with several held files | Refused | A `latest.csv` that 0.4.0 appended every night would lose all earlier nights |
| `--replace` after log rotation | Replacements are applied first | Otherwise the rotated copy is skipped as held, and then removed |

The overlap detection of `--skip-imported` lost the conditional commit. It is repeated once before the commit, so a similar but unequal file that is
committed during that last comparison passes.
