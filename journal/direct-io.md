# Direct I/O and page faults

## Problem

The B3 build took 115 s against a calculated floor of 61 s. I had put the gap down to a disk that writes 200-300 MB/s.
That figure was wrong: it came from buffered writes. Measured with `dd` on one of the one-core machines, 1 GB each:

| Operation | Wall, s | System CPU, s |
|---|--:|--:|
| Buffered write and fsync, into memory that was free | 4.75 | 3.64 |
| The same, after the direct write below | 0.78 | 0.30 |
| Direct write, 2 MB blocks | 0.51 | 0.10 |
| Direct read, 2 MB blocks | 0.51 | 0.06 |
| Direct read, 256 KB blocks | 0.60 | 0.12 |
| Buffered read, into memory that was free | 3.97 | 2.46 |
| 10,000 direct reads of 8 KB | 0.80 | 0.24 |

The device is fast. The cost is the first touch of a page, and a system-wide profile showed it in the kernel's page
allocator. My reading is that the guest returns free pages to its host, which has to map them again. A growing page cache
pays this, and so does a growing heap. Shrinking the heap at the start of each build, which
[worker-memory.md](worker-memory.md) introduced to make room for the page cache, made every build pay it again.

## Changes

Single runs on 40 one-core machines with 200M `skewed` rows. The second build runs under the standard load.

| Change | First build, s | Second build, s |
|---|--:|--:|
| Before (`a5a5a6c`; the second build is from an earlier cluster) | 106.7 | 115.4 |
| Direct I/O for chunks, scratch files, shards, replicas and loading codes; the heap never shrinks; 8 MB regions; sorted runs | 101.8 | 97.7 |
| Also: sample candidates in the census, packed shuffle rows, a young generation of 12% | 94.2 | 106.2 |
| Also: later speculation, a cheaper query path, a pre-touched heap with huge pages | 83.5 | 87.2 |

The third row's second build was slower although it did less. One worker took 18.5 s for its passes against a mean of 6.1,
and the heap of the worker that I inspected was still growing, from 1,600 to 2,000 MB.

With 400 machines the faults were much slower, and every barrier waited for the worst of them. In a first build, sorting
took 10.5 s at the median and 35.5 s at most. **Huge pages made it worse:** the 200 workers that used them spent 14.1 CPU
seconds in that phase, and the others 7.4. In the `shards` phase they made no difference, 38.2 against 39.1 s. They are off,
and a worker now touches its whole heap when it starts.

| Collector setting | Reason, from profiles of single runs |
|---|---|
| 8 MB regions | A 2 MB message is no longer a humongous object |
| Young generation of at most 12% | With the default, evacuation failed and full collections took 200 to 600 ms |
| Marking from 65%, not adaptive | Marking ran almost continuously and took 1.2 to 1.4 s in 40; afterwards it was below 0.4 s in 25 |
| No concurrent refinement | That thread spun for 2 to 3 s in 5 in `Mutex::try_lock`, presumably behind a build thread of low priority |

## Costs

- Every pass over the input reads the device: five passes of 1.3 GB at B1, where a large enough page cache would need one.
  On a disk of 200 MB/s that would be 26 s more (calculated). No such disk was measured.
- A sparse sample became a pass of its own, 2.5 to 3.5 s per level. Collecting its candidates during the census removed it;
  see [root-contention.md](root-contention.md).
- A builder's thread waits for each write, so the background pool has one thread more than there are cores.
- A worker takes some seconds longer to start. A file system without direct I/O gets buffered I/O.
- Eight workers on one large machine with one disk rebuild 10M rows in 7.6 to 17.9 s, against the baseline's 5.7 to 8.2 s;
  see [worker-scale.md](worker-scale.md).

In return the page cache holds only the rows that queries read.
