# The largest request of every route

**Problem.** Each request that ended a node was found by a tester, after its route had been released. `MemoryOverloadIT` covers only queries and uploads.

**Design.** `LargestRequests` has a case for each route of the OpenAPI document, and `LargestRequestsIT` fails if one is missing. All cases run at once against a coordinator and three workers with 1 GiB, the large ones from eight clients each, while a build and a compaction start.
No node may end, every small query must get the scan's answer, and every other reply must be 503 or the route's regular one. After 10 s, the clients of a route stop once it has had that reply, so the test also shows that no allowed request is refused for ever.

**Found.** The slow parsing in [K748](K748-open-imports.md), and [K964](K964-repeated-restore-refused.md).

**Not covered.** The shard caches are nearly empty, because filling them takes minutes. The candidate list has 1,024 vectors instead of 10,000, and the manifest 12 MB instead of 512 MiB.
`load` and `file-digests` plan 10,000 files and then fail on the first. Routes that would disturb the others name something that does not exist.
