# K203: `--skip-imported` stored two versions of a file if both were new

**Obsolete since 0.5.0,** in which [`--replace-by`](deletion.md#replacing-by-a-key) has replaced the overlap detection and its tests.

**Found by** an independent model tester (clients). **Fixed,** within the limits of [K5](K5-renamed-partial-copy.md).

**Symptom.** One command stored a file and its sorted or edited copy. Two overlapping commands stored `day1.csv` and `day1.csv.gz`.

**Cause.** Rows were compared only with the files that the dataset held at the command's start. Within a command, only an exact prefix was found.

**Fix.** `CommandRows` applies K5's checks to the files of a command, from the shortest to the longest, with their labels. A [conditional commit](K202-parallel-first-imports.md) applies them to the files that were committed meanwhile.

**Cost.** `NewRows` parses each new file once, also for a new dataset, and twice if several have labels. It keeps 8 bytes per row, in a temporary file above 64 MiB.

**Tests.** `OverlappingFileIT.twoVersionsInOneCommandAreRefused`; in `ConcurrentImportIT`, `convertedCopyIsRefusedAndThenSkipped` and `copyWithoutItsFirstRowIsRefused`; `NewRowsTest` for the temporary file.
