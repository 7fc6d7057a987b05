# K1052: imports that the catalog's limit admitted ended the coordinator

**Found by** an independent model tester (changed code).

**Symptom.** Open imports with random file names of 1,000 CJK characters ended a coordinator with `OutOfMemoryError`. With repetitive names of that length, an import got 409 in time.

**Cause.** The estimate of [K748](K748-open-imports.md) counted the decoded catalogs and no snapshot. A node keeps the last encoded snapshot for its peers, and holds the next one twice while it encodes it.
Ordinary names compress well, but each snapshot of these is as large as a decoded catalog.

**Fix.** A text counts with its length and twice its size in UTF-8, per decoded catalog, instead of two bytes per character. It assumes no compression.

| Character | Coordinator: counted, and needed at most | Worker |
|---|---|---|
| ASCII | 6 and 4.5 bytes | 3 and 3.5 |
| CJK | 14 and 10.6 | 7 and 8.6 |

The needs are calculated. A worker encodes a snapshot only for a peer, and the excess fits the third of the heap that the limit leaves.

**Rejected, without a run.** The size of the last snapshot is exact, but lags behind the imports that it must refuse. A snapshot that is streamed to its file still has to be served to the peers.

**Cost.** A file with an ASCII name of 60 characters counts 120 bytes more on a coordinator, or about 7%. A measurement now reads each name.

**Measured** once with the tester's script: 40 imports were opened, the next got 409, and no node ended.

**Test.** `RequestReservationTest.importsAreRefusedBeforeTheirSnapshotsExceedTheHeap`, which fails without the fix.
