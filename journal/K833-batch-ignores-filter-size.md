# K833: Python's `search` was refused with 413 for a legal filter

**Found by** an independent model tester (clients).

**Symptom.** 200 vectors of dimension 256 with a filter of 340 KB exceeded the body limit.

**Cause.** `iterate_neighbors` divided the whole limit among the vectors, and the filter was added later.

**Fix.** It subtracts the encoded common fields, and 512 bytes for the version fields. A large filter therefore makes batches smaller, down to one vector.

**Another lead of that tester.** urllib3 keeps 10 pools by default, so a client that rotates over 16 endpoints evicted each pool before its next use. It now keeps one per endpoint.

**Tests.** `test_batches_leave_room_for_a_large_filter` and `test_keeps_a_connection_pool_for_each_endpoint`. Both fail without the fix.
