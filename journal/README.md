# Journal

One file per design decision: the problem, the options with their numbers, the failures, and the choice.

Each [bug](#bugs) has a file named with its id: who found it, how it showed, its cause, the fix
with its cost, and the test. The open ones are the [known issues](../docs/known-issues.md).

| Area | Entry | Decision |
|---|---|---|
| Tree | [training-scheme](training-scheme.md) | Synchronous batch GNG and its schedule |
| | [stable-training](stable-training.md) | Training the upper tree from one sample, so that rows keep their worker |
| | [determinism](determinism.md) | Integer statistics and bit-identical kernels |
| | [construction-speed](construction-speed.md) | One-core construction, and packed rows |
| Build | [root-contention](root-contention.md) | Exchanging statistics against gathering samples |
| | [skew](skew.md) | Splitting large children in place, and balancing shards |
| | [data-movement](data-movement.md) | A pulled, direct shuffle and copied replicas |
| | [version-layout](version-layout.md) | Replicating codes instead of rows, with and without row files |
| | [pass-balancing](pass-balancing.md) | Delegating partitions, retained rows and broadcasts before the shuffle |
| | [one-dispatcher](one-dispatcher.md) | One mechanism for stealing, retries and duplicates |
| | [bucketed-shuffle](bucketed-shuffle.md) | One pass that assigns and sorts; rows that stay in row files |
| | [subtree-placement](subtree-placement.md) | Building each subtree where its rows are; contiguous or scattered regions |
| | [row-file-sources](row-file-sources.md) | Reading the previous version, and recomputing lost row files by routing |
| | [stragglers](stragglers.md) | Hedging, speculation and avoiding slow workers |
| | [worker-memory](worker-memory.md) | Dividing 4 GiB between heap and page cache |
| | [shard-speed](shard-speed.md) | Bytes, passes and compilation from the sort to the stored shard |
| | [direct-io](direct-io.md) | Bypassing the page cache, and a heap that never grows |
| | [no-rereads](no-rereads.md) | Replicating, loading and deleting a version without rereading it |
| | [index-patches](index-patches.md) | Kept codebooks, and replicas that assemble their index files |
| | [codebook-files](codebook-files.md) | Kept codebooks despite deletions, and without the leader |
| | [worker-scale](worker-scale.md) | Ten times the rows on one core, and resident rows on 32 cores |
| | [rebuild-runs](rebuild-runs.md) | Every large rebuild, and how much the machines vary |
| | [release-runs](release-runs.md) | The cluster figures of release 0.1.0 |
| | [rebuild-under-load](rebuild-under-load.md) | A reservation for builds, later hedges, and fewer transfers in flight |
| | [earlier-performance](earlier-performance.md) | The targets and figures before 0.4.0 |
| | [two-billion-rows](two-billion-rows.md) | The rebuild from row files on 36 and on 400 machines |
| | [ten-million-rows-per-worker](ten-million-rows-per-worker.md) | 10 million rows per worker, on 66 and on 496 machines |
| | [time-table-0.5.0](time-table-0.5.0.md) | Where the time of a night goes at 2 billion rows, and what starts K500 |
| | [night-at-full-size](night-at-full-size.md) | The time table of 0.6.0 beside 0.5.0, and what stands in the way |
| | [final-run-0.6.0](final-run-0.6.0.md) | The night at full size on the release candidate |
| | [final-check-0.6.0](final-check-0.6.0.md) | The histories and scripts on the release candidate, and the open leads |
| | [night-on-66-workers](night-on-66-workers.md) | Successive commits on one cluster |
| | [one-machine-0.6.0](one-machine-0.6.0.md) | First builds, nights and prints of 0.6.0 and 0.5.0 on one machine |
| | [faults-on-30-workers](faults-on-30-workers.md) | Nights and queries with dead workers, slow workers and an overload |
| | [serial-training](serial-training.md) | Pushing levels without a barrier, and the pull of the samples |
| | [pass-barrier](pass-barrier.md) | Where the time of `partition` goes |
| | [holder-replacement](holder-replacement.md) | One rule for slow holders, and why row files get no second copy |
| | [speed-placement](speed-placement.md) | Placing by speed, and moving work only when that pays |
| | [pull-calls](pull-calls.md) | Fewer and cheaper calls for pulls |
| | [partly-cached-rows](partly-cached-rows.md) | Row files that the page cache has partly lost |
| | [avx2-row-time](avx2-row-time.md) | The limit of a row on AVX2, and why filters and code reuse do not pay |
| | [short-commit](short-commit.md) | The end of a night |
| | [small-leaves](small-leaves.md) | Sizing shards by their tree nodes, and limiting a leaf's bytes |
| | [id-gaps](id-gaps.md) | Runs of ids in chunk files, their repair, and a payload per row |
| | [attribute-storage](attribute-storage.md) | Labels and attributes in one column file, and their cost in an import |
| | [baseline](baseline.md) | The reference for speed work |
| Query | [shard-format](shard-format.md) | The shard file and exact search |
| | [standby-filters](standby-filters.md) | Making a partial box cheap on another replica |
| | [query-calls](query-calls.md) | The calls of a query on 400 workers |
| | [search-shedding](search-shedding.md) | Shedding the searches of a slow worker |
| | [build-floor](build-floor.md) | A floor for builds, without demoting searches |
| | [overload-admission](overload-admission.md) | Refusing an overload before the first call |
| | [shard-priorities](shard-priorities.md) | Which indexes stay resident |
| | [scan-prefetch](scan-prefetch.md) | Overlapping the cache misses of a single probe |
| | [query-speed](query-speed.md) | Projected codes and the distributed query path |
| | [search-speed](search-speed.md) | Splitting hyperplanes, and reading candidates last |
| | [batch-scan](batch-scan.md) | Shared codebooks, aligned tiles, mapped rows, and why 8 times Faiss was missed |
| | [codes](codes.md) | 6-bit codes in a PCA basis, their margins, and slower boxes |
| | [batch-search](batch-search.md) | Searching by bounds in few rounds, and exact leaves of near-duplicates |
| | [box-cells](box-cells.md) | Unreplicated cell files for boxes, and mapping them |
| | [cold-scan](cold-scan.md) | Planes within subtrees, nibble planes, and leaf hyperboxes in columns |
| | [row-prefetch](row-prefetch.md) | Concurrent row reads, and keeping cell files cached |
| | [processor-shares](processor-shares.md) | Sharing cores among searches and builds, and three causes of collapse |
| | [night-latency](night-latency.md) | The priority of builds on one core |
| | [busy-workers](busy-workers.md) | Why a saturated worker keeps its searches |
| | [row-masks](row-masks.md) | Excluding rows before they can tighten a bound |
| | [unindexed-rows](unindexed-rows.md) | Finding rows before their build |
| | [filters](filters.md) | Semantics, gathering the matching codes, and the cost of attributes in builds and uploads |
| | [index-format-2](index-format-2.md) | One format for attribute frames, streamed subtrees and kept codebooks |
| | [candidate-lists](candidate-lists.md) | Votes in batches on one snapshot, the binary body, and audit digests |
| | [routing-at-scale](routing-at-scale.md) | A compact router, and spreading a print over nodes |
| | [prints-at-scale](prints-at-scale.md) | One worker of a 2-billion-row index: a circular scan, cheap planes and a second seed round |
| | [print-interfaces](print-interfaces.md) | Concurrent batches in every client, and rotating endpoints |
| | [stale-reads](stale-reads.md) | Dataset generations, and relays at a version switch |
| | [dataset-revisions](dataset-revisions.md) | Snapshots, and a revision that no answer goes below |
| | [deletion](deletion.md) | Edit files, masks, and when a deletion is complete |
| | [erasure](erasure.md) | Compaction, proof that files are gone, and restored catalogs |
| | [corrections](corrections.md) | New values on top of every version, and erasing the old ones |
| | [edit-merging](edit-merging.md) | Merging edit files, also for a restored catalog |
| | [export](export.md) | The snapshot, the Parquet encoder, and a restore as an import |
| | [named-tokens](named-tokens.md) | Tokens in the catalog, revoked like deleted rows |
| | [read-lease](read-lease.md) | Bounding stale reads, also without a leader and while workers change |
| Cluster | [catalog-and-placement](catalog-and-placement.md) | Catalog replicas, declarative repair and copysets |
| | [lost-input](lost-input.md) | Restoring lost chunks, and checking the input before a deletion |
| | [zone-spread](zone-spread.md) | One zone per replica, and the choice of repair targets |
| | [replica-states](replica-states.md) | A revision per replica, and reports of failed fetches |
| | [K254-orphaned-files](K254-orphaned-files.md) | Keeping the files that a restored or recovered catalog lacks |
| | [heartbeat-overload](heartbeat-overload.md) | Polling late heartbeats, and batching the commits of a conversion |
| | [control-plane-scale](control-plane-scale.md) | Heartbeats, catalog updates and history at 1,000 workers |
| | [ten-billion-rows](ten-billion-rows.md) | The limits at 10 billion rows: catalog relays, the leader's passes, manifests, memory and disk |
| | [build-barriers](build-barriers.md) | The leader's superlinear costs, the broadcast of levels, prefetched replies, patches, the load limit and the tail |
| | [input-balance](input-balance.md) | Moving input to added workers with few new copysets |
| | [data-directories](data-directories.md) | Several disks per worker, and what happens when one is missing |
| | [disk-failures](disk-failures.md) | Detecting a disk that fails writes or hangs |
| | [coordinator-rejoin](coordinator-rejoin.md) | Voting only after catching up |
| | [cluster-identity](cluster-identity.md) | A new cluster id for each restore or forced recovery |
| | [lost-history](lost-history.md) | Content-named builds, and stopping when the catalog has lost commands |
| | [migration](migration.md) | Converting the shard files of 0.1.0, row files, and verifying codes |
| | [release-numbers](release-numbers.md) | One release number, and refusing nodes of another |
| | [feature-levels](feature-levels.md) | Admitting nodes by feature level, and strict decoding |
| | [rolling-upgrades](rolling-upgrades.md) | When a zone can stop, a stand-in for the next release, and the guard of formats |
| | [certificate-reload](certificate-reload.md) | Rotating certificates without a restart |
| | [transport](transport.md) | Framing and TLS |
| | [memory-budget](memory-budget.md) | Dividing the heap among requests, builds and caches |
| | [remote-rows](remote-rows.md) | Searching without a row file, and which indexes stay resident |
| | [failover](failover.md) | What a lost worker costs queries and builds |
| | [shared-copysets](shared-copysets.md) | More copysets for a worker with many shards |
| | [zone-loss](zone-loss.md) | A zone lost during a night, and the floor of its cost |
| | [http-overhead](http-overhead.md) | The HTTP server on one core |
| Data | [input-formats](input-formats.md) | Readers and repeatable imports |
| | [one-value-conversion](one-value-conversion.md) | Equal labels and attributes in every format and client |
| | [file-state](file-state.md) | One state per imported file |
| | [import-compatibility](import-compatibility.md) | Which files of release 0.3.0 stay refused |
| | [input-snapshots](input-snapshots.md) | Labels and removed files |
| | [readers-execute-a-schema](readers-execute-a-schema.md) | Readers bind files to a schema instead of inferring one |
| | [stored-schema](stored-schema.md) | One schema per dataset, which the catalog enforces |
| | [identity-at-commit](identity-at-commit.md) | Skipping held files at the commit, instead of acknowledging imports |
| | [file-identity](file-identity.md) | Content digests, remembered removals and stalled sources |
| | [small-files](small-files.md) | The cost of a file in a build |
| | [merged-files](merged-files.md) | One chunk and one record for many small imports |
| | [import-space](import-space.md) | Admitting and aborting imports by disk space |
| | [schedule-clock](schedule-clock.md) | Schedules under clock jumps, and the cron syntax |
| Interfaces | [command-line](command-line.md) | Generators, failover and start-up |
| | [api-resources](api-resources.md) | One interface per resource |
| | [python-client](python-client.md) | The client's HTTP layer |
| | [python-schema-binding](python-schema-binding.md) | Matching data frames by exact names in the client |
| | [dashboard-diagnosis](dashboard-diagnosis.md) | Stragglers, and nodes after an election |
| | [dashboard-print-files](dashboard-print-files.md) | A route that decodes a print for the query form, and 64-bit integers in JavaScript |
| | [contradictions](contradictions.md) | Which of two conflicting statements of the manual holds |
| Testing | [simulation](simulation.md) | The deterministic simulation |
| | [restore-simulation](restore-simulation.md) | Restores with edits and changed workers, against a model |
| | [unreachable-input-timeouts](unreachable-input-timeouts.md) | A waiting build that gave no reason |
| | [seed-dependent-tests](seed-dependent-tests.md) | Scripted tests that failed on other seeds |
| | [fault-testing](fault-testing.md) | Real processes and the history checker |
| | [largest-requests](largest-requests.md) | The largest request of every route, at once |
| | [cost-growth](cost-growth.md) | Ten times the corrections, datasets and attribute bytes |
| | [final-check-0.5.0](final-check-0.5.0.md) | The independent check of release 0.5.0 |
| | [standard-load](standard-load.md) | Sizing range queries and checking answers at full size |
| | [nights-benchmark](nights-benchmark.md) | Appending rows between rebuilds, and counting bytes in the kernel |
| | [ci-duration](ci-duration.md) | Running the checks side by side |
| | [library-review](library-review.md) | The code against its libraries and file formats |

## Bugs

- [K1](K1-old-coordinator-copies.md): restored coordinators acknowledged writes before the workers started
- [K2](K2-version-number-reuse.md): a version number named another tree after a forced recovery
- [K3](K3-last-copy-of-rows.md): row files were deleted on too little evidence, and needed an intact index file
- [K4](K4-three-destroyed-disks.md): three disks destroyed at once lose input, and labels have no other copy
- [K5](K5-renamed-partial-copy.md): `--skip-imported` appended a renamed partial copy
- [K6](K6-truncated-text.md): a CSV file that is cut inside its last number
- [K7](K7-ambiguous-text.md): text that has two valid readings
- [K8](K8-distant-collisions.md): values that collide in float32 across distant rows or files
- [K9](K9-omitted-directory-files.md): a directory import omitted data files, or missed a table's log
- [K10](K10-hdf5-filter-mask.md): the filter mask, HDF5 2 and U+FFFD
- [K11](K11-dashboard-answers.md): five faults of the dashboard
- [K12](K12-unnormalized-query.md): a query of another length on a normalized dataset
- [K13](K13-stale-reads-without-time-bound.md): a cut-off node answers from an older version without a time bound
- [K14](K14-unacknowledged-import.md): an unacknowledged import, and late attempts without a key
- [K15](K15-queries-without-leader.md): no node answered after a power cut with one dead coordinator
- [K16](K16-crashes-at-bootstrap.md): crashes alone required a forced recovery
- [K17](K17-slow-fsync.md): no leader with slow fsyncs
- [K18](K18-build-starvation.md): a saturating query load starved a build
- [K19](K19-worker-loss-under-load.md): losing two workers in a rebuild under load failed queries
- [K20](K20-builder-memory.md): a builder's held replies and the index writer's copy were not counted
- [K20](K20-loopback-heap-minimum.md): K20, in part: `cluster start` gave heaps below the documented minimum
- [K21](K21-overloaded-workers-declared-down.md): under overload, running workers are still declared down
- [K22](K22-disk-error-under-mapping.md): a disk error under a mapped cell file could halt the node
- [K23](K23-many-partitions.md): `--partitions 100000` took 192 s instead of 9
- [K24](K24-generation-on-full-disks.md): a generation was retried for ever on nearly full disks
- [K25](K25-disk-fails-only-reads.md): a disk that hung or failed only on reads passed the probe
- [K26](K26-drain-with-unknown-loss.md): a drain during an undetected chunk loss made queries fail
- [K27](K27-refusals-after-restart.md): a normal load was partly refused after a restart
- [K28](K28-raft-release-check.md): an old coordinator left an upgraded cluster without a leader
- [K29](K29-clock-ahead.md): a clock that was ahead used up scheduled builds
- [K30](K30-hung-import-directory.md): a hung import directory stayed unreadable after it had recovered
- [K31](K31-audit-entry-before-change.md): K31, the audit log's part: a change could take effect without an entry
- [K31](K31-removed-node-key.md): a removed node's key keeps full trust
- [K32](K32-replacement-zone.md): replacing a node changed its zone
- [K33](K33-test-races.md): races in six tests
- [K34](K34-hdf5-short-reads.md): short reads stored wrong HDF5 rows
- [K35](K35-late-refused-requests.md): a refused request took effect later
- [K36](K36-commit-with-lost-chunks.md): an import was acknowledged although its chunks were lost
- [K37](K37-abandoned-forced-recovery.md): an abandoned forced recovery erased a completed one
- [K38](K38-replaced-coordinator-returns.md): a replaced coordinator voted beside its replacement
- [K39](K39-reused-address.md): a worker at a dead one's address counted as two replicas
- [K40](K40-empty-array-file.md): an array without rows made a repeated import duplicate all rows
- [K41](K41-local-durability.md): a local index could lose its column names
- [K42](K42-hedged-call-failure.md): a call that failed after it was hedged failed the request
- [K43](K43-hdf5-bitshuffle.md): bitshuffle with LZ4 stored compressed bytes
- [K44](K44-hdf5-links.md): HDF5 links imported another dataset, and left the allowed directories
- [K45](K45-parquet-column-path.md): a nested Parquet field was read in place of the selected column
- [K46](K46-csv-file-taken-for-empty.md): a CSV file with rows was skipped as having only a header
- [K47](K47-rows-without-coordinates.md): CSV rows without coordinates were dropped
- [K48](K48-two-separators.md): the first coordinate became part of the label
- [K49](K49-short-space-separated-row.md): the next column replaced a missing coordinate
- [K50](K50-default-list-column.md): another list or a map was stored in place of the vector
- [K51](K51-hdf5-unwritten-labels.md): an unwritten label chunk blanked or shifted later labels
- [K52](K52-python-arrays.md): the Python client stored and searched swapped axes, and stored masked values
- [K53](K53-retargeted-link.md): a retargeted link escaped the import sources, or mixed two files
- [K54](K54-skip-imported-changed-files.md): `--skip-imported` misjudged changed and unchanged files
- [K55](K55-glob-omits-files.md): a glob omitted files without a message
- [K56](K56-directory-link-duplicates.md): a link such as `latest -> day2` duplicated rows
- [K57](K57-second-deletion.md): a delayed reply undid a client's second deletion of a name
- [K58](K58-query-form-values.md): the query form searched other values than those pasted
- [K59](K59-double-rounding.md): a row's own JSON vector could miss that row
- [K60](K60-hdf5-valid-files.md): valid HDF5 files were called damaged
- [K61](K61-decoder-memory.md): one file ended every worker
- [K62](K62-catalog-size.md): no restarted node could load a catalog above 64 MiB
- [K63](K63-stalled-readers.md): clients without a token that stopped reading blocked a node's HTTP port
- [K64](K64-manifest-memory.md): manifests were outside the memory budget
- [K65](K65-mixed-heaps.md): a leader with a larger heap sized shards that ended a worker
- [K66](K66-task-list-memory.md): four small requests ended the receiving node
- [K67](K67-torn-raft-write.md): a torn Raft write stopped the cluster
- [K68](K68-replica-count.md): each node derived the replica count from its own cluster.json
- [K69](K69-single-worker-zone.md): the only worker of a second zone was needed for every write
- [K70](K70-leader-disk-space.md): no build committed while the leader's disk was nearly full
- [K71](K71-full-workers.md): full workers blocked work that added workers could have done
- [K72](K72-deleted-coordinator.md): a coordinator deleted from cluster.json stayed a voter
- [K73](K73-old-disk-and-configuration.md): one old disk with its old cluster.json stopped the majority
- [K74](K74-audit-log-on-hung-disk.md): K74, the server's part: a worker with a hung disk committed a change and never replied
- [K74](K74-lost-reply.md): K74, in the client: a long request waited for ever for a lost reply
- [K75](K75-drain-with-active-owner.md): a drain waited for imports and builds, or ended before a build added files
- [K76](K76-replies-of-many-workers.md): legal scans and batches got `overloaded` on an idle cluster of many workers
- [K77](K77-overtaken-build.md): a queued build overtook the running one after a slow election
- [K78](K78-local-query-memory.md): `local query` ran out of memory on one page
- [K79](K79-abandoned-scans.md): abandoned scans blocked a node's administration and its metrics
- [K80](K80-s3-listing-loop.md): an S3 listing without a continuation token was requested for ever
- [K81](K81-three-live-workers.md): with one of three workers down, the error advised deleting data
- [K82](K82-repair-delay-overflow.md): a large repair delay left no leader
- [K83](K83-verify-skips-slow-workers.md): verify skipped live workers that took longer, and reported no damage
- [K84](K84-verify-omits-damage.md): verify omitted corrupt files, and called files in transit damaged
- [K85](K85-idempotency-key-encoding.md): idempotency keys collided in their encoding
- [K86](K86-schedule-receiver-clock.md): a schedule set through a fast clock skipped its first run
- [K87](K87-key-parameters.md): a repeated key or commit with other parameters got 200
- [K88](K88-interrupted-generate.md): an interrupted `dataset generate` committed its rows
- [K89](K89-bad-input-gets-500.md): bad input got 500, and one case logged the S3 key id and a signature
- [K90](K90-scratch-files-remain.md): scratch files survived the deletion of their dataset
- [K91](K91-retired-version.md): retired versions
- [K92](K92-request-size-limits.md): imports within the documented limits were too large
- [K93](K93-replica-row-files.md): under `build_on_each`, only the first replica refilled its row files
- [K94](K94-loopback-commands.md): `cluster stop` reported running nodes as down, and `cluster start` failed after a revocation
- [K95](K95-dashboard-stale-panels.md): dashboard panels that were not grey stated old or false things
- [K96](K96-local-large-leaves.md): `local build` failed for leaves above 32,768 rows
- [K97](K97-units-replace-header.md): units or a comment replaced the column names
- [K98](K98-repeated-import-duplicates.md): repeating an interrupted import duplicated rows
- [K99](K99-remove-file-wrong-file.md): `remove-file --file link/../x.csv` removed another file
- [K100](K100-row-id-reuse.md): row ids and file ids were reused after a forced recovery
- [K101](K101-repair-delay-across-elections.md): each election restarted the repair delay
- [K102](K102-first-csv-row-dropped.md): the first row of a CSV file was dropped
- [K103](K103-python-failover-and-timeout.md): Python stayed with a bad certificate, and `wait_for_build` overran its timeout
- [K104](K104-ignored-options.md): three options had no effect, or another one than documented
- [K105](K105-normalization-order.md): Python and the command line normalized a few values differently
- [K106](K106-mapped-chunks.md): with many chunks, one dead worker made queries time out
- [K107](K107-sort-memory.md): the sort of rows with one value ended a worker
- [K108](K108-partial-chunk-rows.md): the surviving rows of a lost chunk could not be read by id
- [K109](K109-drain-with-lost-index.md): a drain never ended after an index file was lost for good
- [K110](K110-backup-order.md): a backup that copied the workers first restored to a dataset that neither answered nor built
- [K111](K111-python-column-names.md): two gaps in the Python client's column names
- [K112](K112-load-balancer-long-call.md): behind a load balancer, a call of over two minutes was cancelled
- [K113](K113-retry-regressions.md): two retries that had succeeded in 0.3.0 failed
- [K114](K114-upgrade-after-two-recoveries.md): after an upgrade, a coordinator that missed a forced recovery stopped the majority
- [K115](K115-abandoned-recovery-stops-group.md): an abandoned forced recovery that started first stopped the intact group
- [K116](K116-repeated-recovery-yields.md): a repeated forced recovery yielded to the history that the operator had given up
- [K117](K117-title-replaces-header.md): a title replaced a header that resembles units
- [K118](K118-repeated-import-format.md): repeating an interrupted import duplicated rows through a link, or after an upgrade
- [K119](K119-distant-titles.md): titles and comments far above the rows were taken for the header
- [K120](K120-skip-imported-regressions.md): `--skip-imported` appended a held file and refused new ones
- [K121](K121-replaced-before-upgrade.md): two processes with one name and generation could both vote
- [K122](K122-label-merge-during-drain.md): a drain made the label merge fail for good
- [K123](K123-replay-memory.md): the replay for queries without a leader exhausted a coordinator's heap
- [K124](K124-unrecorded-names.md): after an upgrade, a file with permuted columns named a dataset's axes
- [K125](K125-python-resembling-names.md): Python read displaced column names by position
- [K126](K126-header-levels.md): headers of several levels, and some units, were refused
- [K127](K127-header-selection-without-names.md): `--skip-imported` and query files refused a header that the dataset's names identify
- [K128](K128-unreadable-input.md): input stayed lost although the disks held each of its bytes
- [K129](K129-failing-repair-target.md): repair waited for a target that could not write the file
- [K130](K130-upgraded-replica-count.md): an upgrade lowered the replica count
- [K131](K131-forwarded-manifest-pieces.md): forwarded pieces of manifests stayed on the heap
- [K132](K132-restore-reuses-ids.md): a restored cluster reused ids
- [K133](K133-restore-omits-configuration.md): the restore procedure omitted the configuration
- [K134](K134-configuration-defaults.md): the documented defaults of `cluster.json` did not apply
- [K135](K135-retired-coordinator-returns.md): a retired coordinator that started once became a voter again
- [K136](K136-one-of-two-coordinators.md): one of two coordinators could not be retired
- [K137](K137-partial-units.md): units for only the last columns dropped the other axes
- [K138](K138-parenthesized-exponent.md): the query form read `(5.0E-01)` as positive
- [K139](K139-refused-valid-files.md): four kinds of valid file were refused
- [K140](K140-numeric-header-level.md): a numeric header level became row 0
- [K141](K141-compound-names.md): permuted compound names were read by position
- [K142](K142-named-header-level.md): a pivot table of pandas was refused
- [K143](K143-test-restore.md): a test restore stopped the running cluster
- [K144](K144-restore-after-rotation.md): a restored worker had a certificate of the old authority
- [K145](K145-edit-beside-backup.md): `--skip-imported` appended an edited file beside its backup
- [K146](K146-repeated-first-level.md): `--label-column` reduced a header to its first level
- [K147](K147-converted-file-unrecorded-names.md): `--skip-imported` refused a converted file with permuted columns
- [K148](K148-hung-coordinator-blocks-queries.md): a coordinator with a hung disk blocked all queries after a restart
- [K149](K149-slow-fence-term.md): on slow disks, a restarting coordinator prevented every election
- [K150](K150-refused-generation-stays-open.md): a generation that was refused at its commit left its import open
- [K151](K151-resumed-old-chunks.md): an import that was resumed after the upgrade committed misread chunks
- [K152](K152-queries-fill-small-requests.md): queries filled `small_requests`, so administrative requests got 503
- [K153](K153-spaced-header-numbers.md): a CSV with the header `PC 1,PC 2` was refused
- [K154](K154-header-variants.md): further header forms were misread or refused
- [K155](K155-name-notations.md): reordered columns in another notation were swapped
- [K156](K156-mixed-release-repetition.md): a repetition by a command of another release duplicated rows
- [K157](K157-hung-coordinator-reads.md): a coordinator whose reads hang delayed all queries after a restart
- [K158](K158-repeated-import-path.md): a repetition through `link/..` duplicated rows after the upgrade
- [K159](K159-merged-header-cells.md): merged header cells were ignored or refused
- [K160](K160-formatted-first-row.md): a first CSV row without plain numbers was skipped
- [K161](K161-pandas-numbering.md): numbers that pandas adds became an axis or a row
- [K162](K162-repeating-coordinate.md): a repeating coordinate became part of the label
- [K163](K163-metadata-and-units.md): metadata and units were refused, or replaced the header
- [K164](K164-compressed-first-file.md): compressing a dataset's first file lost the order of its axes
- [K165](K165-open-import-through-link.md): an open import of 0.3.0 through a directory link was refused after the upgrade
- [K166](K166-backup-loses-log-segment.md): the copy of a running coordinator lost a whole log segment
- [K167](K167-restore-on-former-leader.md): a restore dropped writes that the backup held
- [K168](K168-unconfirmed-leader-metrics.md): an unconfirmed leader exported no cluster metrics
- [K169](K169-pandas-hdf5.md): a pandas HDF5 store was read without its column names
- [K170](K170-other-lists.md): another list was still stored in place of the vector
- [K171](K171-options-for-matrices.md): column options had no effect on matrices
- [K172](K172-python-tuples-and-frames.md): Python misread named tuples and a frame of labels, and refused nullable frames
- [K173](K173-partition-columns.md): partition columns were omitted without a message
- [K174](K174-missing-locale.md): a locale that is not installed made UTF-8 names unreadable
- [K175](K175-moved-coordinators.md): running workers never found coordinators that had all moved
- [K176](K176-calls-to-hung-disk.md): one worker whose reads hung stopped repair on the healthy workers
- [K177](K177-slow-leader.md): a leader with slow fsyncs kept leading while its requests timed out
- [K178](K178-restored-first-machine.md): a restored first machine stops the intact group through its worker
- [K179](K179-replace-with-other-role.md): `init --replace` ignored the role of its address
- [K180](K180-unreadable-raft-sector.md): one unreadable sector in the Raft log defeated a forced recovery
- [K181](K181-pipelined-request-hides-close.md): a pipelined request hid that its client had gone
- [K182](K182-unsplit-header.md): a header without one name per column did not protect the axes
- [K183](K183-first-row-of-words.md): a first row of unknown words or censored values was skipped as units
- [K184](K184-number-sign-name.md): a header that starts with `# of items` counted as a comment
- [K185](K185-misleading-refusals.md): text files were refused needlessly, or with another cause
- [K186](K186-merged-cells-beside-labels.md): merged header cells were still ignored in four layouts
- [K187](K187-numbered-names.md): numbered names in another notation were read by position
- [K188](K188-chance-reordered-copy.md): independent files of small integers were refused as reordered copies
- [K189](K189-parallel-copies.md): parallel imports omitted or refused files with equal contents
- [K190](K190-missing-first-file.md): the search for a dataset's first file failed or gave up
- [K191](K191-old-command-commits-old-chunks.md): a command of 0.3.0 committed misread chunks after the cluster's upgrade
- [K192](K192-damaged-manifest-copies.md): damaged copies of a manifest were not replaced
- [K193](K193-damaged-epoch-file.md): a damaged `raft/epochs` undid a repeated forced recovery
- [K194](K194-new-calls-to-hung-disk.md): a build that needed a hung disk held up other datasets
- [K195](K195-manifest-loads.md): batches displaced small queries whose manifest was evicted
- [K196](K196-long-vectors-in-overload.md): batches displaced queries with long vectors while the small pool was half full
- [K197](K197-damaged-record-copy.md): a damaged copy of a Raft record was never rewritten
- [K198](K198-added-voter-lacks-removals.md): a coordinator could become a voter without knowing the recorded removals
- [K199](K199-leftover-test-restore.md): the directory of a finished test restore superseded the original's catalog
- [K200](K200-one-file-hangs.md): one file whose reads hung stalled builds, verification and the scrubber
- [K201](K201-manifest-on-hung-disk.md): every query timed out on a node whose hung disk blocked a manifest
- [K202](K202-parallel-first-imports.md): parallel first imports stored swapped axes
- [K203](K203-two-new-versions.md): `--skip-imported` stored two versions of a file if both were new
- [K204](K204-repetition-with-read-option.md): a repetition with another read option duplicated rows
- [K205](K205-late-commit-after-repetition.md): the late commit of a killed command duplicated its repetition
- [K206](K206-refusals-without-twin.md): unambiguous files of release 0.3.0 were refused
- [K207](K207-quoted-empty-field.md): an empty field in quotes was dropped between spaces
- [K208](K208-empty-column-as-decimal-comma.md): the comma of an empty column was taken for a decimal mark
- [K209](K209-abandoned-python-write.md): a Python write that had raised could take effect much later
- [K210](K210-refusal-after-unavailable.md): a write that got 503 and then 401 was reported as refused
- [K211](K211-unconfirmed-long-call.md): a long call never ended after its node lost power
- [K212](K212-numbers-in-names.md): `400` and `400.0` counted as unrelated names
- [K213](K213-unreadable-record.md): an unreadable record kept a coordinator from starting although its copy was intact
- [K214](K214-verify-omits-unindexed-input.md): `verify` accepted a restore that had lost the rows imported since the last build
- [K215](K215-upload-through-hung-disk.md): a worker with a hung disk failed the uploads that it only had to forward
- [K216](K216-truncated-log-backup.md): a kill during a rejoin truncated `raft/backup`
- [K217](K217-relaxed-text-checks.md): relaxed text checks misread files
- [K218](K218-valid-files-with-twins.md): valid text is refused for the form of a misread file
- [K219](K219-similar-independent-files.md): `--skip-imported` refused independent sorted or sparse files
- [K220](K220-concurrent-file-change.md): `--skip-imported` misreported a concurrent import or removal
- [K221](K221-default-names-commit.md): parallel imports of frames with default names were 40 times slower
- [K222](K222-small-temporary-directory.md): `--skip-imported` crashed with a small temporary directory
- [K223](K223-dashboard-layout-shift.md): a click missed its button while the dashboard loaded
- [K224](K224-unseen-conflict.md): a recovery that was forced after a conflict counted as abandoned
- [K225](K225-forced-recovery-as-root.md): a forced recovery as root left files that the coordinator could not use
- [K226](K226-mismatched-authority-key.md): `init --add` and `init --replace` signed with a key of another authority
- [K227](K227-identical-commands.md): identical parallel commands refused their own file
- [K228](K228-database-rows.md): Python read `sqlite3.Row` by position
- [K229](K229-repeated-byte-order-mark.md): a repeated byte order mark became part of a label
- [K230](K230-uninspected-load.md): a `load` through the API stored truncated, swapped and nonexistent rows
- [K231](K231-explicit-column-order.md): `--vector-column` swapped known axes beside a new name
- [K232](K232-skipped-acknowledgement.md): repeating an interrupted `--skip-imported` command did not acknowledge its import
- [K233](K233-float-column-names.md): Python ignored the order of the column names 0.0, 1.0, 2.0
- [K234](K234-repeated-numeric-header.md): a repeated header of numbers became a row
- [K235](K235-incomplete-procedures.md): the backup, restore and drain procedures omitted conditions
- [K236](K236-one-hung-write.md): one hung fsync stopped all repair on its worker
- [K237](K237-hung-reads-exhaust-pools.md): hung reads blocked uploads, and scans of other datasets
- [K238](K238-several-hung-files.md): hung reads of several files exhaust a thread pool
- [K239](K239-files-of-a-lost-dataset.md): the files of a lost dataset outlive the deletion of its namesake
- [K240](K240-under-replicated-during-drain.md): a drain briefly reports replicated files as under-replicated
- [K241](K241-audit-result-omissions.md): the audit log did not say which version was verified
- [K242](K242-verify-calls-intact-version-invalid.md): `verify` called an intact version invalid
- [K243](K243-activation-of-down-workers.md): a reachable worker with a failed disk answered from the previous version
- [K244](K244-repair-target-without-peers.md): a live worker that could not reach its peers stalled repair
- [K245](K245-later-column-names.md): queries ignored the column names of a later import
- [K246](K246-empty-input-path.md): an empty path imported the working directory
- [K247](K247-selected-and-ignored-column.md): `--vector-column` silently overrode `--ignore-column`
- [K248](K248-unreadable-first-header.md): an S3 failure skipped the check of the column order
- [K249](K249-shifted-columns.md): a sliding window and swapped columns have the same form
- [K250](K250-relaxed-titles.md): accepted titles and metadata dropped a row or replaced the header
- [K251](K251-progress-before-an-error.md): a test failed when a scan was slow enough to show its progress
- [K252](K252-rare-refusals.md): two checks of columns refuse rare valid files
- [K253](K253-verify-of-a-retired-version.md): `verify` without a version got 404 for an existing dataset
- [K254](K254-orphaned-files.md): a forced recovery deleted an acknowledged import
- [K255](K255-query-form-grammar.md): the query form searched for the digits in any text
- [K256](K256-slow-worker.md): one slow disk or link set the pace of a build
- [K257](K257-retry-storm.md): clients that time out and retry sustained an overload
- [K258](K258-rolling-restart.md): a rolling restart overloaded the cluster
- [K259](K259-system-call-filter.md): the systemd unit refused `mincore`
- [K270](K270-abandoned-recovery-blocks-restart.md): an abandoned recovery blocked the restart of the other coordinators
- [K275](K275-adoption-of-a-test-cluster.md): the original workers adopted a test cluster
- [K276](K276-mixed-frame-rounding.md): a data frame hides the rounding of some integers above 2^53
- [K360](K360-lost-codebooks.md): an index file is lost together with its codebooks
- [K400](K400-replacement-cascade.md): one replacement of row files causes others
- [K500](K500-overload-after-a-loss.md): the loss of workers can overload the others and stall a rebuild
- [K520](K520-removed-corrected-rows.md): removed rows return without their correction after a restore
- [K550](K550-scan-during-compaction.md): a compaction fails a running filtered scan
- [K600](K600-orphan-repair.md): orphaned files were neither scrubbed nor repaired
- [K601](K601-uncommitted-edits.md): `recover-deletions --apply` repeated edits that were never committed
- [K602](K602-deletion-misses-rows.md): a deletion misses an open import, and a removed file that no version has
- [K603](K603-reencoded-copy.md): a re-encoded copy of a file without a digest is appended
- [K604](K604-unnamed-label-column.md): the first import after an upgrade from 0.4.0 stored no labels
- [K605](K605-cancelled-build-memory.md): two workers ran out of memory after a cancelled build
- [K606](K606-small-import-on-full-disks.md): on full disks, some imports got 503 until their client gave up
- [K607](K607-erasure-limits.md): what a confirmed erasure does not cover
- [K609](K609-query-retires-version.md): a query token can cause the retirement of a version
- [K610](K610-linear-vector-digest.md): two constructed files have the same vector digest
- [K612](K612-unannounced-close.md): a request failed on a reused connection that the node had closed without notice
- [K614](K614-failed-prints.md): some of 60 concurrent prints failed
- [K615](K615-adoption-limits.md): `adopt` missed a worker that was warming up, and vouches for an old copy
- [K618](K618-status-under-load.md): `cluster status` called running nodes unresponsive
- [K619](K619-loosened-bounds.md): two test bounds were loosened
- [K620](K620-title-order-inputs.md): inputs of `TitleOrderIT` were dropped
- [K621](K621-skipped-answer-checks.md): the benchmark skipped answer checks silently
- [K622](K622-uncompared-replies.md): the independent checker missed two falsifications
- [K623](K623-late-drain-request.md): a changed fault whose seed cannot be replayed
- [K624](K624-fault-scenarios.md): faults that the final check omitted
- [K625](K625-unfinished-checks.md): three checks that never finished or cannot see a change
- [K700](K700-overlapping-commits.md): two commits of one file name deleted each other's file
- [K701](K701-replace-by-skipped-file.md): `--replace-by` deleted the rows of a skipped file
- [K702](K702-frame-as-filter-operand.md): a data frame in a Python filter stood for its header
- [K703](K703-missing-value-as-string.md): `NaN` and `NA` became a person, whose rows `--replace-by` deleted
- [K704](K704-ignored-body.md): a route without a body ignored one, and deleted a dataset
- [K705](K705-first-file-drops-attributes.md): one file without attributes dropped those of all later files
- [K706](K706-build-drops-corrections.md): a build without column files dropped corrected attributes
- [K707](K707-merged-correction.md): an import reverted the correction of a merged file
- [K708](K708-s3-error-with-status-200.md): an S3 error document with status 200 counted as a success
- [K709](K709-matrix-ignores-partition.md): a partition attribute of a matrix was stored as null
- [K710](K710-dates-as-strings.md): zoned and non-ISO dates became strings
- [K711](K711-values-depend-on-the-format.md): one table gave other values in CSV than in Parquet
- [K712](K712-older-answer-after-newer.md): a client got an older version or attribute than it had seen
- [K713](K713-export-integers-in-pandas.md): pandas merged large integers of an export
- [K714](K714-advice-for-edited-files.md): an edited file could not be imported again, and the advice had no effect
- [K715](K715-dictionary-as-one-row.md): Python stored a dictionary of columns as one row
- [K716](K716-export-directory-sync.md): a power loss could drop a finished export
- [K720](K720-unlisted-edit-files.md): a restore deleted every copy of the edit files that had moved
- [K721](K721-edits-before-the-decision.md): deletions matched uncorrected values before `recover-deletions`
- [K722](K722-masks-of-a-lost-history.md): workers kept the masks of a lost history
- [K723](K723-late-workers.md): a decision covered deletions that only added workers knew
- [K724](K724-row-ids-after-export.md): a dataset from a recovered cluster's export reused row ids
- [K725](K725-backup-hold.md): the documented backup lost rows if a merge ran during the copy
- [K726](K726-deleted-rows-in-orphans.md): deleted rows of a lost import counted as erased, and returned through `orphan export`
- [K727](K727-lost-merged-chunk.md): the files of a lost merged chunk cannot be removed
- [K728](K728-restored-version.md): the latest version of a backup that is two builds old does not answer
- [K729](K729-build-before-the-decision.md): a build that was acknowledged after a restore failed at `recover-deletions`
- [K730](K730-deleted-rows-count-as-lost.md): builds failed for a lost chunk although only deleted rows were missing
- [K731](K731-lost-edit-blocks-restoration.md): one lost edit file blocked the restoration of every chunk with id gaps
- [K732](K732-split-chunk-loses-rows.md): a restore dropped the rows of a split chunk whose pieces were not seen
- [K733](K733-worker-copies-undo-deletions.md): the documented restore served deleted rows unasked
- [K734](K734-codebook-replacement.md): replacing one lost codebook file discarded the entry of a lost index file
- [K740](K740-correction-memory.md): one correction of many rows ended every worker
- [K741](K741-uneven-attributes.md): unevenly long attributes ended workers during a build
- [K742](K742-decoder-memory.md): a query token ended a node with `decode-vectors`, and one JSON object did so in `load`
- [K743](K743-filtered-candidate-lists.md): candidate lists with a large `in` filter ended workers and coordinators
- [K744](K744-concurrent-replacing-commits.md): concurrent commits with `replace_by` ended the receiving node
- [K745](K745-corrections-stall-queries.md): a series of small corrections made unfiltered queries time out
- [K746](K746-unindexed-attributes.md): unindexed rows with long attributes never stayed cached
- [K747](K747-python-lost-reply.md): Python waited seven days for the lost reply of an export on the workers
- [K748](K748-open-imports.md): an import token ended the coordinator by opening imports
- [K749](K749-slow-compaction.md): with one slow disk, every compaction batch was aborted as an idle import
- [K750](K750-slow-workers.md): two slow workers of 30 more than double a night
- [K751](K751-hedge-feedback.md): hedges, standby indexes and retries multiply the work of an overload
- [K752](K752-full-collections.md): at 2 billion rows, most workers stop for full collections
- [K753](K753-replacements-without-a-fault.md): nights without a fault scan the chunks to replace row files
- [K760](K760-late-body.md): a revoked token worked if its request's body arrived late
- [K761](K761-lease-outlives-membership.md): deletions and revocations completed while a removed worker still served
- [K762](K762-scoped-token-directories.md): a token for one dataset read the exports and input files of others
- [K763](K763-token-expiry-clock.md): one node's clock revives expired tokens, and refuses valid ones
- [K764](K764-open-import-erasure.md): an erasure was confirmed while an interrupted import kept the row
- [K765](K765-filter-in-audit-log.md): the filter of a row read outlasted the erasure in the audit log
- [K766](K766-verify-during-compaction.md): `verify` called an intact version invalid during a compaction
- [K767](K767-verify-all-files.md): `verify` omitted codebook files and released edit files
- [K768](K768-search-of-retired-version.md): a running search got 503 when its version was retired
- [K769](K769-overlapping-export-attempts.md): a repeated `export --on-workers` got 404, although the export was complete
- [K770](K770-audit-edit-results.md): the audit log could not tell a correction from its dry run
- [K771](K771-dashboard-outdated-rows.md): the dashboard shows deleted and corrected rows unmarked
- [K772](K772-smaller-dashboard-faults.md): smaller faults of the dashboard, commands and exports
- [K773](K773-manual-contradictions.md): 19 contradictions in the manual of 0.5.0
- [K774](K774-one-full-directory.md): one full data directory disables a worker whose other one has space
- [K805](K805-version-with-erased-file.md): a restored version whose removed file was erased stays listed and unreadable
- [K810](K810-shared-unindexed-cache.md): the unindexed rows of several datasets evicted each other
- [K830](K830-null-stored-as-value.md): Python stored a null vector as zeros, and a null label as another person's label
- [K831](K831-client-keeps-old-authority.md): after a certificate rotation, a running Java client failed every call
- [K832](K832-restart-exhausts-iterator.md): a restarted Python range search lost the values of its filter
- [K833](K833-batch-ignores-filter-size.md): Python's `search` was refused with 413 for a legal filter
- [K834](K834-dropped-filter.md): a repeated `filter` field, or an empty `--filter`, dropped the filter
- [K835](K835-repeated-replacement-does-not-wait.md): a repeated `import --replace-by` succeeded while a node still served the replaced rows
- [K836](K836-erased-path.md): once all rows of a file were erased or exported, its changed version restored them
- [K837](K837-url-as-local-directory.md): an export to `s3a://bucket` went to a local directory
- [K838](K838-ragged-lists.md): a vector of several lists was accepted with shifted axes
- [K840](K840-merge-exhausts-heap.md): the merge of small files ended every worker
- [K841](K841-late-export-part.md): a paused worker wrote a part of an old export into the next one
- [K842](K842-unrestorable-export-part.md): an export succeeded with a part that no restore accepts
- [K843](K843-lost-column-file.md): a build with a lost column file never ended
- [K844](K844-lost-edit-file.md): one lost edit file stops the queries of a dataset
- [K845](K845-replace-merged-files.md): an import that replaced thousands of merged files never committed
- [K846](K846-lost-correction-blocks-erasure.md): after the loss of a correction's file, no erasure of its dataset completes
- [K850](K850-tail-workers.md): `include_unindexed` failed while three workers with adjacent names were down
- [K851](K851-edits-of-deleted-datasets.md): after a dataset's name was reused, its earlier deletions counted as complete and erased
- [K852](K852-hedged-file-loads.md): one slow disk failed the queries that needed an edit file or an unindexed chunk
- [K853](K853-token-after-pause.md): a worker that resumed from a pause refused a new token with 401
- [K854](K854-cancelled-tail-build.md): `include_unindexed` told clients to wait for a cancelled build
- [K855](K855-import-across-dataset-deletion.md): an import recreated a deleted dataset without the files that it had skipped
- [K860](K860-suspected-owner.md): one timeout of another call made a builder have chunks sorted again
- [K861](K861-slow-link-passes-probe.md): a slow link passed its probe by chance
- [K862](K862-pass-of-a-cancelled-build.md): the leader went on with the pass of a cancelled build
- [K863](K863-backlog-by-chance.md): one stall made a healthy holder look backlogged
- [K864](K864-tasks-of-replaced-holders.md): the shards of a replaced straggler stayed with it
- [K870](K870-filter-digest.md): the catalog keeps a guessable digest of a deletion's filter
- [K880](K880-restore-of-deleted-dataset.md): a deleted dataset that a restore brought back served its deleted rows unasked
- [K881](K881-export-of-compacted-orphans.md): `orphan export` wrote the deleted rows of a compacted chunk
- [K882](K882-drain-commits-edit.md): a drain made an uncommitted edit count as committed
- [K883](K883-held-files-as-orphans.md): after a backup, a recovery listed committed imports as orphans
- [K884](K884-backup-delays-erasure.md): every backup delayed a pending erasure by six hours
- [K890](K890-midnight-in-string-column.md): a string attribute stored a zoned midnight as a date
- [K891](K891-edited-file-blocks-directory.md): an unchanged file without rows made the import of its directory fail
- [K892](K892-string-arrays-and-json-fractions.md): string arrays and JSON fractions gave other values than CSV
- [K893](K893-parse-values-false-ignored.md): `--parse-values=false` was ignored for a held file
- [K894](K894-midnight-in-a-filter.md): a filter sends a zoned midnight as a date, also for a string attribute
- [K895](K895-local-timestamp-spelling.md): a timestamp without a zone got another text than in 0.5.0
- [K900](K900-erased-name-diverges.md): a restore during the upgrade made the coordinators' catalogs differ
- [K901](K901-resumed-import-of-0.5.0.md): an import of 0.5.0 was resumed with the new readers
- [K902](K902-request-above-the-level.md): a request that needs feature level 2 got status 500 at level 1
- [K910](K910-pass-of-an-earlier-term.md): a leader that was elected again waited for its earlier pass for ever
- [K935](K935-shedding-without-spare-capacity.md): the shedding of searches prolonged an overload
- [K950](K950-pinned-carriers.md): a node deadlocks during its start
- [K951](K951-slow-rolling-restart.md): a rolling restart under load delayed queries by seconds
- [K960](K960-total-of-reservations.md): the reservations of a node could exceed its heap
- [K961](K961-cancelled-search-waits-for-index.md): a cancelled search kept its memory until an index was loaded
- [K962](K962-filtered-column-exceeds-heap.md): a filter on a column larger than the heap ended the worker
- [K963](K963-many-datasets-delay-restart.md): with hundreds of datasets, a restarted worker took minutes to become ready
- [K964](K964-repeated-restore-refused.md): a repeated restore on the workers got 409 although it had succeeded
- [K970](K970-intact-file-marked-damaged.md): errors of other causes marked an intact file as damaged
- [K971](K971-leader-search-after-slow-attempt.md): a search for the leader ended after one slow attempt
- [K972](K972-lost-deletion-of-merged-files.md): the recovery from a lost deletion made its rows importable again
- [K973](K973-decision-needs-lost-edit-file.md): after the loss of an edit file, no later restore could be decided
- [K974](K974-slow-return-after-full-disk.md): a leader took 42 s to become ready after 5 s of a full disk
- [K980](K980-unnamed-erased-chunk.md): after a restore, the decision passed over a chunk that had been erased whole
- [K981](K981-moved-chunk-dropped.md): after a restore, the leader dropped a chunk that a late worker had just brought
- [K1000](K1000-new-workers-stay-empty.md): added workers did not get their share
- [K1001](K1001-few-dimensions-exhaust-the-heap.md): a rebuild of rows with few dimensions exhausted the heap
- [K1002](K1002-missed-backlog.md): a slow holder whose shards have all started is not replaced
- [K1010](K1010-java-filter-operands.md): a Java filter sent other values than an import stores
- [K1011](K1011-python-value-subclasses.md): Python stored the name of a string enum, and cut nanoseconds
- [K1013](K1013-removed-file-with-other-columns.md): a removed file brought a deleted person back once the dataset had another attribute
- [K1014](K1014-repetition-after-an-abort.md): repeating an import that a deletion had aborted restored the person
- [K1015](K1015-purge-before-recovery.md): after a restore, a purge or a build overtook the recovery of merged files
- [K1016](K1016-concentrated-substitutes.md): a builder's shards had few substitutes, so two dead workers collapsed the queries
- [K1017](K1017-late-reply-ends-candidate-list.md): the late reply of a paused worker failed a whole candidate list
- [K1018](K1018-wait-for-a-reused-process-id.md): two process tests waited for ever for a process that had ended
- [K1020](K1020-restored-build-file-names.md): a build that a restore repeated committed a corrupt version
- [K1021](K1021-correction-of-a-later-attribute.md): a decision dropped the correction of an attribute that the backup lacked
- [K1022](K1022-recovery-ends-current-readers.md): the recovery of a chunk ended builds and versions that had its corrections
- [K1023](K1023-corrected-copy-with-more-columns.md): a re-encoded copy of a corrected and removed file restored the old values
- [K1024](K1024-restore-loses-removed-file-mark.md): after a restore, a removed file brought back a deleted person
- [K1025](K1025-corrected-file-returns-deleted-person.md): the corrected version of a removed file brought a deleted person back
- [K1040](K1040-late-worker-reverts-correction.md): after a restore, a late worker's file reverted a correction
- [K1041](K1041-rows-that-a-lost-edit-lacks.md): after a restore, a file that a lost edit had missed served a deleted person
- [K1042](K1042-lost-import-undoes-deletion.md): the rows of an import that a restore had lost escaped deletions
- [K1050](K1050-verify-memory.md): `verify` ended a worker whose shards an earlier release had sized
- [K1051](K1051-scans-refuse-themselves.md): concurrent scans with large filters refused their own row selections
- [K1052](K1052-snapshot-memory.md): imports that the catalog's limit admitted ended the coordinator
- [K1053](K1053-lists-time-out-in-a-backlog.md): some of 60 concurrent candidate lists time out
- [K1060](K1060-hidden-leader-error.md): `node add` answered "no leader" although the leader had replied
- [K1061](K1061-addition-without-a-voter.md): `node add` could succeed without adding the voter
- [K1062](K1062-erasure-omits-added-worker.md): after a restore, an erasure was confirmed without a worker that was added after the backup
- [K1063](K1063-purge-forgets-erased-deletion.md): after a purge, a second restore served erased rows
- [K1070](K1070-hedges-in-an-overload.md): hedges prolonged an overloaded night
- [K1071](K1071-substitute-cost.md): the cost of a substitute
- [K1072](K1072-timeout-in-a-backlog.md): a query that timed out in a backlog was reported as unavailable
- [K1080](K1080-service-records-in-the-level-guard.md): the feature-level guard listed records that are never encoded
- [K1090](K1090-timestamp-bounds.md): a timestamp bound selected the wrong rows of its own second
- [K1091](K1091-enum-text.md): the text of a Java enum merged constants, and differed from files
- [K1092](K1092-large-float-text.md): a CSV float of 2^53 or more was stored as an integer
- [K1093](K1093-replacements-in-an-overload.md): an overloaded night left healthy workers without shards
- [K1094](K1094-long-edits-in-python.md): Python gave up on a deletion that took over two minutes
- [K1095](K1095-large-reply-counts-as-lag.md): an overloaded node disconnected a fast reader of a large binary reply
- [K1100](K1100-exponent-float-text.md): CSV floats with an exponent merged identifiers
- [K1101](K1101-copy-in-another-format.md): an unchanged CSV copy of a corrected and removed Parquet file restored the old values
- [K1102](K1102-decision-empties-version.md): `recover-deletions --apply` emptied a restored version without a question
- [K1103](K1103-advice-empties-unnamed-file.md): the advised `--accept-missing-rows` deleted a file that no reply had named
- [K1104](K1104-earlier-erasure-hides-deletion.md): during an earlier erasure, `orphan export` wrote a person who was deleted after a restore
- [K1105](K1105-revived-import-blocks-edits.md): an import that a restore revives blocks the edits of its dataset
- [K1106](K1106-erasure-race-in-a-test.md): a test's erasure of a disk raced with its running member
- [K1107](K1107-files-before-directory-registration.md): a worker stored rows in a directory that the catalog did not know
- [K1111](K1111-repeated-import-escapes-decision.md): the decision overlooked a lost file that was imported again
- [K1112](K1112-newer-backup-escapes-deletion.md): a deletion after the restore of an older backup missed the files of a newer one
- [K1113](K1113-lost-dataset-undoes-deletion.md): the edits of a lost or recreated dataset protected nothing
- [K1115](K1115-erasure-status-omits-build.md): the erasure status omitted a running build that blocked it
- [K1116](K1116-elections-restart-lease-wait.md): repeated elections keep an edit pending
- [K1117](K1117-repair-repeats-failed-targets.md): repair kept returning to workers that had failed
- [K1120](K1120-slow-mark-lost-in-a-hang.md): a worker with a slow disk got its searches back after that disk had hung
- [K1121](K1121-correction-bursts.md): the traffic of a burst of corrections grows with its square
- [K1130](K1130-numeric-query-header.md): a query file's numeric header became query 0
- [K1131](K1131-column-map-for-matrices.md): `--column-map` did not reorder a matrix
- [K1132](K1132-fixed-decimals.md): `1001.000000` became another person than `1001`
- [K1133](K1133-float32-identifiers.md): a float32 identifier of 2^24 or more was stored as exact
- [K1134](K1134-reply-cut-in-its-header.md): Python took a reply that was cut in its header for an empty success
- [K1135](K1135-null-of-database-dumps.md): `\N` became a person, whose rows `--replace-by` deleted
- [K1136](K1136-parquet-periods.md): periods and durations in Parquet became integers
- [K1139](K1139-date-as-a-bound.md): a bound at midnight without a zone misplaced the rows of that instant
- [K1140](K1140-restore-forgets-erasure.md): a decision forgot the erasure of rows that the lost history had rewritten
- [K1141](K1141-old-directory-keeps-erased-rows.md): a directory from before an erasure kept its rows unnoticed
- [K1142](K1142-copies-count-as-witnesses.md): workers on copies counted as witnesses of lost edits
- [K1143](K1143-omitted-ids-count-as-lost.md): ids that an export had omitted counted as lost rows
- [K1150](K1150-discard-drops-unerased-rows.md): `--discard` dropped deleted rows that a file still had
- [K1151](K1151-discard-deletes-stale-rows.md): `--discard` deleted corrected rows without a message
- [K1152](K1152-advice-that-fails.md): two instructions failed when followed
- [K1160](K1160-second-corrected-version.md): the second corrected version of a file was refused
- [K1161](K1161-lost-source-with-other-chunks.md): the source of a lost import undid a deletion if it had other chunk boundaries
- [K1162](K1162-restore-forgets-aborted-import.md): a restore forgot that an edit had aborted an import
- [K1163](K1163-unmatched-deletion-without-gaps.md): a deletion without matches left no record of the files of a newer backup
- [K1164](K1164-second-recovery-ends-refusal.md): a second recovery ended the refusal of a lost dataset's sources
- [K1165](K1165-readded-worker.md): after a restore, an erasure was confirmed without a worker that had returned since the backup
- [K1170](K1170-first-query-became-the-header.md): a first query `1,0,2` became the header
- [K1171](K1171-parse-values-respelled-amounts.md): `--parse-values=true` stored the amount `250.00` as `250`
- [K1172](K1172-thousands-became-units.md): `25.000` of a German export became 25
- [K1173](K1173-python-periods-and-durations.md): Python stored periods and durations as counts
- [K1174](K1174-deleted-dataset-counts-as-lost.md): a dataset that was deleted just before a restore counts as lost
- [K1175](K1175-empty-coordinators-after-a-restore.md): after a restore, coordinators with empty disks led an empty catalog
