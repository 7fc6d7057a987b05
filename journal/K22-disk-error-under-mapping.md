# K22: a disk error under a mapped cell file could halt the node

**Found in** the project's own records ([box-cells](box-cells.md)), as a risk. Truncation had proved harmless, and an I/O error was untried.

**The risk.** A failed page fault becomes an `InternalError`, and the JVM does not specify when it is delivered. One that escaped `CellFile.filterRows` would halt the node.

**Experiment.** Three unchanged workers had their data on a FUSE file system that returns `EIO` for every read of a marked file. Six clients sent box
queries for 100 s. From the 20th second on, each cell file was marked and its cached pages were dropped, again after every refill.

| Measured, one run at `c2bca7e` | |
|---|--:|
| Files that failed while they were mapped | 42 |
| Logged as a fault in the mapping; the others that were inspected failed in `pread` | 20 |
| Answers, all equal to a scan | 37,803 |
| Failed queries; halted nodes | 0; 0 |

**Second attempt.** Row files are now mapped too, and have the same handler. The truncation tests of both kinds of file passed with the C1 compiler alone (one run), and with the serial collector and no AVX (three runs).
A run with C2 alone did not finish in its 100 s on a loaded machine. Reading without a mapping was not built, since the mapping saves a third of the time of a box and no failure is known.

**Result.** Not reproduced, so nothing was changed, and there is no expected failure. The delivery of the error remains unspecified. Only Temurin 25 on x86-64 was tried.

**Tests.** `CellFileTest.truncationUnderCompiledCodeRaisesNoError` raises real faults in a mapping, and
`CellFileRefillTest.filesWithADiskErrorUnderTheirMappingAreBypassedAndReplaced` covers the recovery. Both existed.
