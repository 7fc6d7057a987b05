# Box cells

The codes of an index are in a rotated basis, so every box decoded them: 119 to 131 ms for ±0.15 deviations on six axes of 5M
`manifold` rows, against 27 ms in release 0.1.0. One such box per second lengthened a rebuild from 64 s to 98 s. The target, Q5, is half
the release's processor time without more network bytes.

The choice is a cell file that never leaves its worker: one byte per value along the input axes, in columns. A builder writes exact cells,
and another replica decodes looser ones from its index. With exact cells, partial boxes meet Q5, and cubes take 0.6 to 0.8 of the
release's time. [earlier-performance.md](earlier-performance.md#boxes) has the final figures.

## Rejected on estimates, and not built

| Option | Reason |
|---|---|
| Cells on the heap | 64 bytes per row double the shard cache, and two versions do not fit |
| Only decoded cells | Their slack on each axis is the row's whole L2 error, which leaves about 2% of the rows as candidates of a narrow two-axis box. Measured later: 3% |
| A maximum-norm error byte per row in the index | Three times less slack, but a new replicated format |
| 4-bit cells first, and the low bits on demand | Half the bytes save about 20%, but a column then excludes about 20% less, and no read is saved |

## Each change

Measured processor time of one thread, in ms per query, for 24 boxes on 5M `manifold` rows in 1,024 subtrees, with exact cells. The
machine had 1 to 2 runnable threads per core. Separate processes differed by 25%, which hid most gains, so the variants were loaded into
one JVM and took turns on one thread. Compare only within a row; less than 5% is noise.

| Change | Cube | Partial box |
|---|---|---|
| Release 0.1.0, and the first cell file | 18.2, 37.6 | 21.5, 27.4 |
| Refine a half-space only if its first plane is near the box's extent | 37.6 to 35.6 | 27.4 to 23.6 |
| End groups with subtrees, and order axes by a histogram instead of the leaves' bounds; one rewrite, not measured apart | 35.6 to 24.5 | 23.6 to 17.8 |
| Test leaf hyperboxes only while they decide 75% of the leaves | 24.5 to 22.5 | 17.8 to 19.6 |
| Find the rows that are certainly inside in a second pass | 22.5 to 20.0 | 19.6 to 19.5 |
| Select untested leaves through their parents | 18.6 to 16.6 | 14.9 to 13.9 |
| One comparison per vector, and one kernel call per tile | 16.6 to 16.9 | 13.9 to 13.4 |
| Copy cached columns from a memory mapping | 19.9 to 13.4 | 17.4 to 10.4 |

Skipping leaf tests is the least certain gain: on the real set it gave 12.2 to 11.2 and 8.4 to 8.1.

The writer is on the rebuild's critical path. Rounding by adding 2^23, in SIMD, and transposing four rows per int took it from 141 to 50 ns
per row, without I/O.

## Memory mapping

With `pread`, 42% of a cube's time was in the kernel, for some thousand reads of about 5 KB. Mapping was first rejected for three
risks, and adopted when nothing else came near the target.

| Risk | Treatment |
|---|---|
| Bytes change after their verification | Blocks are copied to the heap and verified there, on every read |
| A page fault that waits for the disk delays every safepoint, and with it the heartbeats | A 1 MiB region is read through the mapping only if it was fully cached at most 2 s ago. An eviction within that time can still cause such a fault |
| Truncation or a disk error raises an asynchronous `InternalError` | It is caught around the whole scan of a segment. With 25 files truncated under compiled code, and in 3,000 more truncations after 20,000 queries, none escaped and all answers were right. The JVM does not specify when it is delivered |

## What did not help

- **The first profile blamed the router,** which was worth 5 to 14%. Flight Recorder counts native calls apart from Java samples, so the
  reads were missing from its list. `perf` showed them.
- **The cost of a row read,** which decides when to stop reading columns: 8, 16 and 32 tiles were within 6% for cubes.
- **Transparent huge pages** for the heap: 25.6 ms against 24.9, in separate processes.
- **Writing the file in blocks of 1 to 2 MiB** gained 10% with `pread`, and nothing with the mapping.
- **Scanning unrotated codes when a box needs more than ten columns per row.** It took `uniform` cubes from 47.6 to 28.3 ms with `pread`.
  With the mapping it gave 30.4 against 29.9, and 49.8 against 34.2 with AVX2, so it was removed.

## What remains

- In a cube on the real set, a quarter of the time is copying columns from main memory, and about as much is cache misses in the walk over
  621 small subtrees.
- No axis of a `uniform` cube is selective, so it reads about 20 bytes per row and is up to 1.2 times slower than the release.
- Decoded cells leave many rows to read: 11,500 for a partial box instead of 760, and 151,000 for a narrow one instead of 1,300. The
  maximum-norm error byte would address that.
