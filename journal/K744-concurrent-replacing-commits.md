# K744: concurrent commits with `replace_by` ended the receiving node

**Found by** an independent model tester (stress).

**Symptom.** 28 commits at once, each with 200,000 keys of 36 bytes, ended a worker with a 1 GiB heap. Each commit held about 50 MB.

**Cause.** `ReplacingImports.createSelector` reserved memory only while it read a column file. The keys, the condition, one message per worker, the filter on each worker and the matching ids were in no pool.
The limits on keys and ids were checked only after a whole file, or all replies, had been collected.

**Fix.** The commit counts its keys in the memory of its request, and first reserves their upper bound, which the import's row count and file sizes give. `RowMatcher` counts the filter, its calls and the ids for every
deletion and correction, on both ends, as in [K743](K743-filtered-candidate-lists.md). It repeats a call that a worker refuses. Both limits are checked as the data arrives.

**What failed.** My first version only grew the reservation key by key. All 28 commits then filled the pool together: in one run of the script all were refused, and in another 27.

**Cost.** A commit of 200,000 rows or more reserves up to 87 MB even if it has few distinct keys, so a 1 GiB node runs three at a time, and answers further ones with 503.

**The same kind, found by reading.** A restore parsed a manifest of up to 512 MiB into a tree without a reservation, and a worker read a part of any size under the reservation for the size in the manifest.
Backups, export manifests and the listings of files stayed unreserved while a client read them. All are now counted, and a manifest is parsed without a tree.
A listing or a manifest is counted only once it exists, so as many as a node has cores can be under construction outside the pools.

**Tests.** `RequestReservationTest.keysOfAReplacingCommitAreReserved` and `copiesOfTheFilterOfADeletionAreReserved`, and `LargestRequestsIT`.
