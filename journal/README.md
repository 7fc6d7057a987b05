# Journal

One file per design decision: the problem, the options with their numbers, the failures, and the choice.

Each bug has a file named with its id, such as [K34-hdf5-short-reads](K34-hdf5-short-reads.md): who found it, how it showed, its cause, the fix
with its cost, and the test. The open ones are the README's [known issues](../README.md#known-issues).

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
| | [thousand-machines](thousand-machines.md) | 10 million rows per worker, on 60 and on 996 machines |
| | [small-leaves](small-leaves.md) | Sizing shards by their tree nodes, and limiting a leaf's bytes |
| | [id-gaps](id-gaps.md) | Runs of ids in chunk files, their repair, and a payload per row |
| | [attribute-storage](attribute-storage.md) | Labels and attributes in one column file, and their cost in an import |
| | [baseline](baseline.md) | The reference for speed work |
| Query | [shard-format](shard-format.md) | The shard file and exact search |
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
| | [zone-loss](zone-loss.md) | A zone lost during a night, and the floor of its cost |
| | [http-overhead](http-overhead.md) | The HTTP server on one core |
| Data | [input-formats](input-formats.md) | Readers and repeatable imports |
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
| | [unreachable-input-timeouts](unreachable-input-timeouts.md) | A waiting build that gave no reason |
| | [seed-dependent-tests](seed-dependent-tests.md) | Scripted tests that failed on other seeds |
| | [fault-testing](fault-testing.md) | Real processes and the history checker |
| | [standard-load](standard-load.md) | Sizing range queries and checking answers at full size |
| | [nights-benchmark](nights-benchmark.md) | Appending rows between rebuilds, and counting bytes in the kernel |
| | [ci-duration](ci-duration.md) | Running the checks side by side |
| | [library-review](library-review.md) | The code against its libraries and file formats |
