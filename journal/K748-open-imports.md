# K748: an import token ends the coordinator by opening imports

**Found by** an independent model tester (disks). Open.

**Symptom.** 16 or 17 open imports, each with 10,000 file names of 1,000 characters, ended a coordinator with a 512 MiB heap. No row was uploaded.

**Cause.** `ImportService.beginImport` limits only the compressed size of one request. Every node's catalog holds the names until the import closes, which takes 6 hours for an idle one.
`ImportSupervisor.findRefusal` checks only disk space, and `CatalogMemory` does not count the names.

**Why it is open.** No fix was attempted. A sum in `findRefusal` would cover the reported case. But the leader does not know the smallest heap, a restore adds its manifest's entries
after that check, and committed names stay in the catalog ([K62](K62-catalog-size.md)). All need one limit on the catalog's size.

**Test.** `RequestReservationTest.importsAreRefusedBeforeTheirFileNamesExceedTheHeap` is expected to fail: 2 MB of names are accepted with heaps of 1 MiB.
