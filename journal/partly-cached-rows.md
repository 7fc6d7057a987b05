# Row files that the page cache has partly lost

**Problem.** A build read a row file through the page cache if the worker had ever loaded it there. A 4 GiB worker's cache holds most of its 1.3 GB of rows, but each page that the pass missed
evicted one that it would read later. On 66 such workers the pass read 1.1 GB from the disk. These reads took 0.77 s of a worker's core, two thirds of it in the kernel's read-ahead,
whereas direct reads of the chunks took 0.14 s per GB (measured, profiles of three workers in one night).

| Option | Verdict |
|---|---|
| Always read directly | As cheap for the processor, but a machine that holds all rows would wait for its disk |
| Decide per file | Queries keep single pages of every file, and lose others |
| **Ask `mincore` for each 2 MiB, and read directly unless all of it is cached** | Chosen. The check takes about 40 µs (measured), or 0.05 s in a night |

The build then loads nothing into the cache, so the rows that queries use stay there. On the same 66 machines, reading row files then took 0.17 and 0.35 s of the core in two nights, and the checks 0.07 s, against 0.86 and 0.59 s before.
The time outside the JVM during the pass fell from 12 or 13% to 8% (measured; other changes landed between these nights).

`PartlyCachedSourceTest` counts the bytes of both ways.
