# K66: four small requests ended the receiving node

**Found by** an independent model tester (stress).

**Symptom.** Concurrent `POST /file-digests` or `load` requests that claimed a huge file ended the node with `OutOfMemoryError`.

**Cause.** Each created up to 2^20 tasks before any file was opened, and reserved no memory for them. `generate` did the same.

**Fix.** The three routes count 512 bytes per task in the request's memory before they create any, and otherwise reply 503 `overloaded`. The figure is estimated from the objects' fields.

**Cost.** A node with a heap of 1 GiB accepts 524,288 chunks per request, which is 16 TiB of full chunks. The limit of 2^20 needs a heap above 2 GiB.

**Test.** `SmallHeapIT.refusesRequestsWhoseTasksExceedTheHeap`.
