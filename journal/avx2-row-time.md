# Core time per row on one AVX2 core

Figures are nanoseconds per `manifold` row of 64 dimensions, and measured unless labelled. *Local* is one core of a shared Zen 5 machine with `-XX:UseAVX=2` and a worker's JVM options.
Its speed moved by 1.5x within minutes, so two versions always ran at once on the same core, and were compared by thread time. *Cluster* is the profile of two or three of 66 one-core AMD EPYC workers during a night.

## Problem

A night's building took about 3,000 ns per row. The aim was 1,500, with the same trees. **It is missed by far: the changes below save about 70 ns of 2,000 locally.**

## The limit

The aim came from a roofline with AVX-512. A loop of nothing but 256-bit fused multiply-adds (FMA), in C, takes 0.21 ns per instruction locally, and the Java kernels take 0.22 to 0.26. In the cluster they take 0.24 to 0.33.

| Work per row of a night with 2 billion rows | FMAs, calculated |
|---|--:|
| Four levels of 32 centres | 1,024 |
| The last level, and the training in a shard | about 150 |
| The rotation of the codes, and its inverse for the axis error | 1,024 |
| The projection that orders a leaf | 128 |

Those 2,330 take 650 ns in the cluster. In the rest of a shard's tree and files, no method has more than 50 ns: it is passes over memory, three row hashes, checksums and the disk's system calls.
So only less arithmetic would gain much, and the attempts at that failed.

Later, 300 workers that had AVX-512 took 300 for the subtrees and 560 for the files, where the 66 with AVX2 had taken 550 to 590 and 1,060 to 1,120 before the constant strides.
Their subtrees were smaller too, so that is no measure of these changes.

## What each change gained

Each pair is before and after, on one core. Index, row and cell files and the trained centres kept their bytes, also for `skewed` rows, for 3, 117 and 760 dimensions, and with AVX-512.

| Change | Stage | Pairs |
|---|---|---|
| A leaf's ids are sorted through buckets. `Arrays.sort` uses no vectors for them on AVX2 | Subtrees | 477, 437; 442, 405; 321, 300; 326, 293 |
| The encoder works on row-major tiles, so it transposes codes instead of floats, and quantizes 64 rows per loop. Measured with the cell kernel that was then dropped | Files | 594, 544; 655, 605 |
| Constant strides in the rotation, and the sorter's variances in vectors | Files | 547, 531; 531, 514; 812, 799 |
| A bisection finds a row's side without storing its residual, and sums the residual once | An upper gas of 262,144 rows, ms | 343, 233; 348, 272 |

| All changes | Subtrees | Files | Upper gas, ms |
|---|---|---|---|
| `manifold` | 435, 396; 313, 286; 382, 313; 411, 334 | **665, 693;** 548, 531; 670, 625; 667, 663 | 401, 273; 308, 208; 388, 277; 402, 289 |
| `skewed` | 484, 385; 356, 324 | 761, 713; 575, 553 | 411, 321; 331, 227 |
| AVX-512 | 232, 231; 336, 332 | 391, 363; 530, 506 | 228, 181; 326, 263 |
| 760 dimensions | 1,712, 1,690 | 7,397, 7,233 | 194, 138 |
| 3 dimensions | 224, 198 | **189, 220** | 125, 119 |

With three dimensions a row fills only three lanes of a tile, which costs what the sort gains.

One real worker with 2.5M rows, all threads, in three runs:

| Build | Before | After |
|---|---|---|
| First | 3,628, 4,164, 3,896 | 3,520, 4,156, 3,808 |
| Second | 2,440, 3,164, 1,916 | 2,332, 3,008, 1,824 |
| Third | 1,836, 2,008, 2,044 | 1,840, 1,956, 2,016 |
| Fourth | 2,072, 2,080, 2,204 | 1,984, 2,056, 2,072 |

A tile's lanes are axes, so the sum of a row's squared offsets depends on the vector width. The encoder repeats it in axis order where the error byte could differ, for about 1% of the rows.
Without that, 11 of 10 million rows got another byte. `CodeFormatTest` has one of them.

## What failed

| Attempt | Result |
|---|---|
| **Dot products instead of distances,** around one centre as the origin, with an error bound and an exact check of near ties | The same trees. Routing three levels took 307 and 361 instead of 283 and 344. The subtractions run on other pipes than the FMAs, so dropping them saves 20%, and shifting the rows and finding ties cost more. I had expected 2x, because I took a cluster profile with one rotation for one with two |
| Ten or twelve sums per loop instead of eight | C2 loads all operands first, and spills: 185 to 217 per rotation instead of 130 |
| The cell kernel with its grid in registers, and 64 rows per loop | Its strided reads missed the cache: 58 instead of 21. With a prefetch, 40 |
| Passing a leaf to its consumers in batches that fit the L1 cache | 634, 633, 773 instead of 620, 622, 715 |
| No prefetch for consecutive rows | An upper gas took 275 and 423 ms instead of 239 and 340 |
| One checksum over many blocks of a row file | Not built: CRC32C takes 10 per row on 64 KiB, and 13 on the blocks of 1 KiB |
| Huge pages, once more | Files 666, 605 instead of 692, 567 |
| Three times the C2 thresholds; less loop unrolling and unswitching; less inlining and speculation | One of three loaded workers each, once. C2 took 13%, 10% and 5% less from the start through two or three nights, of 16 to 18 s. With the second, queries took 10% more |

C2 took 6 s in the first night after a start, 2 s in the second and 1.3 s in the third. It compiled 1,279 methods in the first, and the largest had 2% of the code, so there is no method to fix.

## Not built

- **Reusing the codes of kept rows.** About 80% of a shard's rows are in its parent, and encoding takes 450 to 500 in the cluster. Looking rows up by id and transposing their codes twice is what the decoder of a patch does,
  in 210. That leaves 150 to 190 (extrapolated), or a second of a worker's night, for 45 MB per running shard. A patch is checked against the file's checksum, but nothing would check a reused code,
  and a corrected row keeps its id. A mistake would be a wrong answer.
- **16-bit products.** The Vector API has no widening multiply-add, so a whole dot product must fit 16 bits. Its error bound would then leave about 30% of the rows undecided (calculated).
- **Excluding centres for a block of 64 neighbouring rows,** by the distance of its ball from their bisectors. Among 4M rows that excluded none of the 31 other centres. With the radii times 0.68, as extrapolated
  for 2 billion rows in 16 dimensions, it excluded 3.3 at the root and 0.4 one level down. A vector holds eight centres, so that saves nothing.
- **A cheaper axis error.** Its rotation takes 190 in the cluster. Rotating half of the axes, and bounding the others by their norm, would loosen the byte by about half (estimated).
- **Fewer copies and checksums on the way to the disk.** In the cluster, each of the row file's staging copy, its whole-file CRC, the cell file's buffer and the copy of pulled rows takes 13 to 24.
- **Taking the row checksum from the leaves** would save a hash, about 20. But that hash is the only check of the rows between the partitioning and the files.
