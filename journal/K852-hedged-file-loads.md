# K852: one slow disk failed the queries that needed an edit file or an unindexed chunk

**Found by** an independent model tester (history).

**Symptom.** With reads of 20 s or 50 s on one worker, queries on other nodes timed out, and some were answered only after 103 s.

**Cause.** `BlobTransfer.loadBytes` asked one replica at a time, without a hedge. Hedging the search did not help, since the substitute asked the same replica. `ColumnReader` also loaded corrections outside the request's deadline.

**Fix.** Every load into memory goes through a `Scatter`, with the local copy first. A source that delivers no piece for 2 s gets a competitor, and the first complete copy ends the other reads, which frees their buffers. That covers exports,
compactions and manifests too. Corrections are loaded under the deadline.

Hedging each piece was rejected, because a wrong checksum would no longer identify the damaged replica.

**Cost.** While sources stall, a load has one buffer for each of them.

**Test.** `HungDiskFetchTest`, which fails without the fix when the first replica hangs. No test isolates the deadline of the corrections.
