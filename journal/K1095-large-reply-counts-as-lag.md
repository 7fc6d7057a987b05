# K1095: an overloaded node disconnected a fast reader of a large binary reply

**Found by** `LargestRequestsIT` at a machine load of 230. A reply of 33.6 MB ended after 31.1 MB, about 14 s into the test.

**Cause** (by reading; the node's log was not kept). A binary reply was one write, and a client earns credit only when a write ends. Any reply that took over 10 s thus counted as a stalled one, at a hundred times the documented minimum rate.
The next refusal on that node closed its connection. JSON replies leave in small writes, and were not affected.

**Fix.** `ResponseStream` divides every write into pieces of 128 KiB, which take 4 s at the minimum rate. That also saves a copy of the whole reply. A binary reply keeps its `Content-Length`.

**Test.** `ResponseStreamTest`, whose largest case failed without the fix.
