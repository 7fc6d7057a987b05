# K772: smaller faults of the dashboard, commands and exports

Found by independent model testers; those outside the dashboard were seen once, without a script. Each test below failed before its fix.

## Dashboard

| Symptom | Cause and fix | Test |
|---|---|---|
| "Group by" reset to `label` after a visit to another dataset | Nothing remembered the choice. The page keeps one per dataset | `PrintFormIT.keepsTheGroupColumnAfterAVisitToAnotherDataset` |
| 20 of 49 candidates were listed, cut within a tie | The page used the API's default limit. It requests 1,000, and says when it gets that many | `marksACandidateListThatReachesItsLimit` |
| A dataset without a version could not be selected | Only versions had links and attributes | `searchesTheUnindexedRowsOfADatasetWithoutAVersion` |
| 19-digit integers broke across lines | Every attribute column wrapped. Now only text does | `keepsALargeIntegerOnOneLine` |
| "1 hits" | One function now forms every count with its noun | `QueryFormIT.usesTheSingularForOneHit` |
| `1,5` in k became 15 | A number field drops the comma. Both k fields take text, and refuse it | `refusesADecimalCommaInK` |
| The status column was cut off at 1,280 px | The badges are below the dataset's name | `showsTheDatasetsWithoutHorizontalScrolling` |
| A token for other datasets was told that the dataset does not exist | The list omits those. The message names both causes | `namesTheTokenAsAPossibleCauseOfAnUnlistedDataset` |
| Errors for an uploaded print advised `--header` | The readers' advice is for imports. The route replaces it | `VectorFileDecoderTest.advisesNoOptionOfTheCommandLine` |

## Commands and exports

| Symptom | Cause and fix | Test |
|---|---|---|
| An `--on-workers` export to a full disk stayed open | `ENOSPC` gave 503, which every client retries. It gives 409 `insufficient_space`, which ends the export. [K841](K841-late-export-part.md) had already removed the temporary files; finished parts remain | `LateExportWriteTest.fullDirectoryFailsAndEndsTheExport` |
| A repetition of a failed export got 404 instead of the first refusal | Seed 10 of that test found it. The repetition saw only an ended export. The first refusal is now recorded, and replaces the errors of later attempts | The same |
| Only the workers' user could read an export | The unit's umask was 0077, and is 0027. Data directories keep mode 0700. Copying the directory's mode instead would clear its setgid bit, which the unit may not set | `ReleaseArchiveIT.unitLetsOnlyTheGroupReadAnExport`, which reads the unit but does not run it |
| An attribute `__filename` broke pandas | Arrow reserves four names. At feature level 2 their fields get another underscore; a restore reads by position | `test_pandas_reads_attributes_whose_names_arrow_reserves` |
| An attempt that got 403 looked interrupted | Its outcome was only in `refusals.jsonl`. It is also in `changes.jsonl` | `MonitoringTest.logsTheOutcomeOfAnAttemptThatIsForbiddenWhileItRuns` |
| `http://` on a TLS port gave a parser error | The node sent a TLS alert. It sends a constant 400 that names `https://`, so every client shows it and none retries | `AccessControlTest.explainsARequestWithoutTlsAndDoesNotServeIt` |
| An array stored null attributes silently | The command prints their names. Python logs them, since a warning could be raised after the commit | `AttributeImportIT.namesTheAttributesThatAMatrixLacks`, `test_logs_the_attributes_that_an_array_lacks` |
| Python reported "row 400 of chunk 1" | It adds the chunk's first row | `test_refusal_counts_rows_from_the_start_of_the_import` |
| So did the Java client | `DatasetImport` adds it too | `DatasetImportTest.refusalCountsRowsFromTheStartOfTheImport` |
| A slow worker was in `unreachable_nodes`, whose advice is to destroy its disks | Any late reply counted. A node with heartbeats is now in `blocking_nodes` | `ErasureTest.slowWorkerIsNotReportedAsUnreachable` |
| The archive had nine broken links | It lacked `benchmarks/README.md` | `ReleaseArchiveIT.documentsLinkOnlyToFilesOfTheArchive` |

The manual now has the 8 MiB limit of `--replace-by`. It says "a minute later" of the deletion that follows the rewrite; the 140 s that a tester saw for a whole erasure were not reproduced.

## Still open

**A killed restore** stays open until the idle timeout of 2 minutes, and its repetition starts over. The result is right. To resume, the session must list its stored parts, which changes the API, and an abandoned restore would stay open for 6 hours and block erasures.
That was not built. `ExportTest.repeatedRestoreKeepsTheStoredParts` is expected to fail.

**Training traffic.** At dimension 2,048, builds of 98 MB sent 438 to 818 MB for training. Two builds on four workers with 1 GiB each sent about 700 MB (measured), of which the root took almost half.
The profile shows that the root was trained on pieces, which pulls its sample again for each round because it exceeds a task's memory. More waves than the row count suggests followed, each with a new sample.

| Dimension, 12,000 skewed rows | 64 | 256 | 512 | 2,048 |
|---|---|---|---|---|
| Sample bytes per byte of input (simulated) | 0.6 | 1.8 | 2.8 | 6.6 |

It costs time only, and no fix was tried. `TrainingTrafficTest.trainingSendsAtMostTwiceTheInput` is expected to fail.
