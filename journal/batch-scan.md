# The batch scan

## Problem

A print is 2,900 probes. On 2.47M real rows, release 0.4.0 was only 2.3 times as fast as Faiss' flat index at k = 10, and slower at
k = 1,000. The targets were 8 times at k = 10 and 3 times at k = 100. A profile of batches of 256 had the scan kernels at 34%,
tables and rotations at 13%, and split planes at 16%. Reading a row took two system calls, which were 44% of the time at k = 1,000.

All times are measured thread CPU microseconds per probe on one core of a Zen 5 virtual machine with a load of 30 to 300, with
cached rows. **Equal runs differed by up to 30%,** so variants alternated in one JVM where possible, and counts decided the rest.

## Result

The real rows in 32 subtrees and 6 shards, as a cluster divides them, without the network. Cells are the medians of three alternating
rounds. Faiss 1.10 `IndexFlatL2` used OpenBLAS with AVX-512, in one batch of 1,024. The distances of all answers equalled those of 0.4.0.

| | 0.4.0 | Now | Faiss | Faiss over now, by round |
|---|--:|--:|--:|--:|
| k = 10, 2,816 probes at once | 1,240, 1,060, 1,390 | 780, 710, 690 | 3,680, 4,040, 4,740 | 4.7, 5.7, 6.9 |
| k = 10, batches of 256 | 1,290, 1,010, 1,420 | 840, 840, 850 | the same | 4.4, 4.8, 5.6 |
| k = 100, batches of 256 | 2,360, 2,560, 2,570 | 1,980, 1,700, 1,690 | 3,860, 4,450, 5,380 | 1.9, 2.6, 3.2 |
| k = 1,000, batches of 256 | 10,590, 10,730, 10,150 | 7,050, 6,490, 6,090 | 4,240, 5,260, 4,570 | 0.6, 0.8, 0.8 |

**Both targets are missed,** and k = 1,000 is still slower than Faiss. There a probe decodes 25,000 rows, which with their offers is half
of its scan, and reads 2,800.

| Other queries, one run, medians | 0.4.0 | Now | Rows read before | Now |
|---|--:|--:|--:|--:|
| Real rows in subtrees of 17,000: k = 10 in batches of 256 | 1,610 | 1,010 | 23 | 31 |
| The same, singly: k = 10; 100 | 4,520; 6,860 | 4,260; 6,700 | 24; 250 | 31; 321 |
| 2M `manifold` rows: in batches | 1,050 | 560 | 20 | 22 |
| The same, singly: k = 10; 100 | 1,890; 3,770 | 2,090; 3,730 | 20; 192 | 22; 213 |
| 2M `skewed` rows: in batches | 340 | 280 | 38 | 81 |
| The same, singly: k = 10; 100 | 490; 1,020 | 320; 850 | 34; 227 | 48; 269 |
| 2M `duplicates`: in batches; singly | 28; 31 | 24; 32 | | |
| AVX2, real rows: in batches; singly | 3,140; 6,190 | 2,270; 5,710 | | |

Single `manifold` probes were between 6% faster and 11% slower in the last two comparisons. Boxes read cell files, as before: twelve
comparisons at a load of 500 took 0.75 to 1.3 times as long, with a median of 1.0. **The price of a shared grid is more row reads,**
which costs time where rows are not cached.

## Roofline

Per real probe at k = 10, 21,000 of 38,700 blocks pass their boxes, and 8,000, 2,000 and 600 reach the next three stages.

| Term | Basis | Microseconds |
|---|---|--:|
| Lookups, by the hardware | 31,600 times 16 shuffles and 16 additions, on four pipes at about 4 GHz | 63 |
| Lookups, in Java | `selectFrom` masks each index, and the best loop takes 5.2 ns per block and stage | 165 |
| Lookups, in the scan | 8.5 ns; the disassembly has no spill or extra check, and its samples are spread over the loop | 270 |
| Codes from memory | 120 MB per 512 probes, at the 5 GB/s that this machine gives a core | 47 |
| Decoding, and reading rows | 950 rows at 70 ns, and 30 at 0.7 microseconds | 90 |

Eight times Faiss is about 450. The last three rows alone take 410, so the target needs fewer lookups, and no option below gives them.
A prototype without masks, checksums or other dimensions took 565 on the same day, with nearly the same counts.

## What each change gains

| Change | Gain by itself |
|---|---|
| A probe keeps its tables while the codebook stays, and passes are grouped by codebook | 74 table stages instead of 290 without the grouping; 0.4.0 filled up to four for each of 170 segments |
| Scanning a copy of the tile in aligned native memory | 5.2 instead of 7.4 ns per block and stage, in a microbenchmark |
| Tiles of 32 blocks | 5.1 ns, against 5.7 with 16 and 6.1 with 64 |
| k-d order inside leaves | 4% fewer blocks in stage 0, and 9% fewer in stage 1 |
| No planes inside a subtree that 8 tasks share | `manifold`: 560 instead of 990, for 15% more blocks; real: 1,020 instead of 1,320, for 3% more |
| In a batch, one plane for a subtree below 65,536 rows | Planes fell from 11% of the samples to 1%, for 4% more blocks |
| Groups of 512 probes per copy, instead of 128 of 256 | 650 instead of 690; 1,024 gained nothing more, and all 2,900 at once lost |
| Mapping a row file of which a round needs a row per 512 KiB | Reads take 35 instead of 90 at k = 10, and 1,700 instead of 3,300 to 4,800 at k = 1,000 |
| Candidates in primitive arrays | Their pruning took 10% of the samples at k = 1,000; not timed alone |
| Testing nibbles only while they exclude most blocks | Within the noise: 4,660 against 4,870 for single `manifold` probes at k = 100 |
| Touching the cache lines of scattered blocks before copying them | Single real probes: 4,990 instead of 5,620 |

A sparse round keeps `pread`: the mapping costs a residency check per mebibyte and page faults, which few reads do not repay.

## Which codebook

A shard trains one codebook. The median error of 64 sampled codes, over the median distance between those rows, is by calculation 0.02 for
normal rows with a fitted grid. A subtree of 8,192 rows above 0.03 gets another grid, and a segment above 0.06 stores its own, as in format 1. Real rows
then have 30 codebooks in 11 shards and no segment grid. `skewed` has 67 in 9 shards, and 8% of its rows in segments with their own.

The [margins](codes.md#proof-of-the-margins) never assumed that a grid fits: a row outside it falls into an unbounded cell and gets a
large or infinite error. `CodeSoundnessTest` encodes every kind of input with a codebook of every other kind.

## Cost in the build

Writing the index, row and cell files of 250,000 rows took 453 instead of 415 ns per row on `manifold`, and 462 instead of 398 on
`skewed`, in medians of 30 alternating runs. That is 5% to 8% of building and writing a subtree, and by calculation 2% to 3% of the
1,900 ns of a rebuild in 0.4.0. Whole rebuilds were not compared. The first sorter normalized and copied each leaf twice, and cost 65 to 80 ns.

## Failures and wrong guesses

| Tried | Outcome |
|---|---|
| Expecting much from the k-d order | A leaf has 7.5 blocks, and three cuts hardly narrow a box of 16 axes |
| Expecting a whole print in one scan to be best | The state of 2,900 probes comes from memory for each segment: no faster than batches of 256 |
| A block in registers and a loop over probes | 7.0 ns, against 5.2 with the tables in registers |
| Copying all blocks of a stage in order after two misses | 718 instead of 691 |
| A vector loop to copy a block | Single real probes were 20% to 45% slower than in 0.4.0, until slices removed the bounds checks; `MemorySegment.copy` then replaced the loop |
| More passes, nearest subtrees first; a larger seed | At most 10% fewer decoded rows, and no gain in time |
| An exact bound in advance | Only 8% fewer blocks in stage 0, so measuring rows during the scan was not built |
| 8, 6, 6 and 4 bits for the four stages | Calculated from the real rows' errors: about the same or larger, since the last stage's error grows fourfold |
| Fitting step and curvature by least squares | 10% smaller errors in a model; not built |
| Stricter limits for a shared grid on `skewed` | 79 reads instead of 81 at 0.035; 60 when the largest sampled error decides; 48 with no shared grid |
| Transparent huge pages | 930 instead of 953 |

The codebook's first byte allows 8-bit codes. [Prints at scale](prints-at-scale.md) has the later work on planes and on AVX2.

## A second machine

On an Ice Lake core at a load of 200, with subtrees of 17,000 rows and [the new planes](prints-at-scale.md#planes), in three alternating rounds of elapsed time:

| | Now | Faiss | Faiss over now |
|---|--:|--:|--:|
| k = 10, 2,816 probes at once | 1,750, 1,470, 1,290 | 12,440, 10,240, 10,080 | 7.1, 7.0, 7.8 |
| k = 100, 1,024 | 4,410, 2,640, 2,400 | 13,540, 10,530, 10,450 | 3.1, 4.0, 4.3 |
| k = 1,000, 256 | 15,010, 11,130, 10,000 | 12,830, 10,590, 9,750 | 0.85, 0.95, 0.97 |

**The processor improved these ratios, and not the code,** which took 0.87 to 1.03 times its earlier time. The lookups are 32% of the profile at k = 10, and nothing else exceeds 5%. They need 48
instructions per block on two ports, or 8.6 ns at 2.8 GHz. At k = 1,000 the largest item is decoding single rows, at 10%; by calculation, keeping a tile's decoded rows for later probes would save 8%.

Eight-bit codes were rejected by calculation. A lookup resolves only 6 bits, so they would save decoding and reads alone, which was 10% in the prototype. They add 16 bytes to each of three
replicas, which makes 559 written bytes per row against a limit of 550.

### Single queries against 0.4.0

Both releases alternated in one JVM, each on its own index of 2 to 2.5 million rows. Cells are the median ratio of 7 to 15 passes; single passes range from 0.5 to 2.

| Now over 0.4.0 | k = 10 | k = 100 | k = 1,000 | Radius | Cube | Partial box |
|---|--:|--:|--:|--:|--:|--:|
| `manifold` | 0.98 | 1.04 | 1.04 | 0.99 | 0.98 | 1.01 |
| `skewed` | 0.93 | 1.01 | 1.08 | 1.02 | 0.93 | 0.99 |
| Real, with copied stages | 1.20 to 1.34 | 1.16 to 1.24 | 1.11 | 1.16 | 1.08 | 0.95 |
| Real | 1.01 | 0.97 | 0.87 | 0.98 | | |
| `duplicates` | **1.28** | **1.17** | 1.06 | **1.14** | 0.88 | 1.09 |

Copying a block into the aligned tile pays only if several probes scan it, so up to three now scan the later stages where they are. Side by side that gained 7%, so the step between the
two rows of real figures is partly noise. Always testing nibbles, and three other ways of prefetching, each changed at most the noise.

`duplicates` is slower by 5 to 25 microseconds. On the release's own index, the ratios are 1.07 to 1.10, so part of it comes from the new tree; its largest cost is testing the boxes of exact leaves.

## The last changes

Measured in thread CPU time on the Zen 5 machine at a load of 50 to 380, with the workers' compiler options. The variants alternated in one JVM, and a ratio is the median of 5 to 21 passes.

| Change | Gain by itself |
|---|---|
| A node's ids are tested before its box | Single `duplicates` probes took 0.89 and 0.91 times as long as in 0.4.0 at k = 10 and 100, instead of 1.08 and 1.05 |
| A tile keeps its decoded blocks for later probes | Real batches: 0.98, 0.95 and 1.02 at k = 10, 100 and 1,000; a correlated filter: 0.95. I had calculated 0.92 for k = 1,000 |
| **No slice of the tile's buffer per block** | See below |
| Tables of 128 instead of 512 probes per pass | 1.05; dropped |

**The kernel allocated in some JVMs.** Batches were no faster than in 0.4.0, and took 1.26 MB per probe, which is one `MemorySegment` per scanned block. Probably slices of mapped row files
had spoiled the type profile before the kernel was compiled. Such JVMs took 1,630 to 1,760 microseconds per probe, against 880 without slices. In a JVM that apparently removed the allocation, slices were 8% faster in batches
and 13% singly. With AVX2 they were 29% slower in batches and 5% faster singly. On an AVX2 worker with a million rows, a print took 1.8 to 2.0 s instead of 2.4 to 2.8, in one run each on different cores; both collected equally often, so that is not the allocation.

| Real rows, microseconds per probe, three alternating rounds | Now | Faiss, 1,024 at once | Faiss over now |
|---|--:|--:|--:|
| k = 10, 2,816 at once | 825, 838, 1,042 | 5,436, 7,820, 5,063 | **6.6, 9.3, 4.9** |
| k = 100, 512 | 1,811, 2,088, 1,937 | 6,141, 7,010, 6,209 | 3.4, 3.4, 3.2 |
| k = 1,000, 256 | 7,347, 7,785, 8,225 | 6,871, 6,032, 6,135 | 0.94, 0.77, 0.75 |

k = 10 stays missed: its bottleneck is the 31,600 block lookups of the [roofline](#roofline), which no option above reduces. At k = 1,000 the bottleneck is decoding and offering 25,000 rows, at 42% of the samples; the lookups are 21% and the row reads 16%.

| Now over 0.4.0, seven passes | k = 10 | k = 100 | k = 1,000 | Radius | Cube | Partial box | k = 10 in batches of 256 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `manifold` | 0.86 | 0.93 | 0.91 | 0.87 | 1.00 | 0.98 | 0.66 |
| `skewed` | **1.18** | 0.93 | 1.05 | 0.94 | 0.94 | 1.00 | 1.00 |
| Real | 1.05 | 1.08 | 1.04 | 1.01 | 0.97 | 0.92 | 0.72 |
| `duplicates` | 0.89 | 0.94 | 1.00 | **1.10** | 1.04 | | |

The bold cells were 0.98 and 1.03 in the run before the kernel's change, in which single real probes had 1.13 to 1.20. Differences under 10% are thus within the noise between runs, and "no query is slower" is not shown.
`skewed` at k = 1,000 was 5 to 8% slower in all three comparisons. Single real probes are bound by memory: joining the nibbles of stage 0 is a third of their samples.
