# K748: an import token ended the coordinator by opening imports

**Found by** an independent model tester (disks). It is also what remained of [K62](K62-catalog-size.md).

**Symptom.** 16 or 17 open imports, each with 10,000 file names of 1,000 characters, ended a coordinator with a 512 MiB heap. No row was uploaded.

**Cause.** Only the compressed size of one request was limited. Nothing limited the catalog, and its estimate ignored the length of names and the records of imports.

**Fix.** `CatalogSize` counts files, removed and edited files, open and closed imports, restores, schemas and idempotency records, with the lengths of their texts. Before it appends a command that opens an import or adds chunks or manifest entries,
the leader checks that the result takes at most 2/3 of each member's heap (`CatalogAdmission`), and otherwise refuses with 409 `insufficient_space`. Applying a command is unchanged, so this works at feature level 1.
Repetitions, commits, edits, builds and removals are never refused. The leader also counts a request to open an import before it decodes it.

From feature level 2 on, a heartbeat states its node's heap. Below it, and for a node that is down, the registered shard size reveals a heap below 2 GiB, and a larger one counts like the leader's.

**The seconds per import.** The report could not explain why each of these imports took 5 s to open. In `LargestRequestsIT`, such requests stalled the leader until it counted all workers as down.
A thread dump showed the CBOR parser in its table of property names, to which it adds every file name, because those are keys of a map. That table is now off for CBOR; the effect on other messages was not timed. The receiving node's JSON parser still has one.

| Limit | Verdict |
|---|---|
| On open imports only | Committed names stay in the catalog |
| 1/2 of the heap | By calculation, a million labelled files take 47% of a coordinator's heap at the documented 6.5 GiB, so slightly longer names would be refused |
| 3/4 | Admits nearly the size at which K62 measured leaders that lost their term |
| **2/3** | Chosen |

**Cost.** A measurement visits every file, so a node now repeats it at most once a second, instead of a shorter walk for every command. A million labelled files no longer fit coordinators with 4 GiB.
The manual's 2.5 GiB per million files was too little from the second million on, by this estimate, and now says 5 GiB.

**What remains.** Records of refused requests, builds and tokens are not refused, although the first two count. Each refusal stays for seven days, and takes a few hundred bytes.

**Tests.** `RequestReservationTest.importsAreRefusedBeforeTheirFileNamesExceedTheHeap` and `chunksAreRefusedBeforeTheirFileNamesExceedTheHeapAndAcceptedAfterAnAbort`.

**A regression of this fix.** It made `callLeader` pass on `overloaded`, which states that the request had no effect, even after an attempt with an unknown outcome. An independent model tester (core) found that by reading.
A later attempt's refusal is now `unavailable`. The test is `LeaderCallTest`.
