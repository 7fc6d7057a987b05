# K960: the reservations of a node could exceed its heap

**Found by** reading `MemoryBudget`, and shown by the test below. No crash is attributed to it.

**Cause.** The pools shared 7/8 of the heap, but the only reservation of each of 18 pools was admitted at any size, so that all work makes progress. A decoder, a build task and a large request could take 1.3 heaps together.
The cache of unindexed rows ignored the total, and the shard cache kept 3/16 of the heap whatever the others held.

**Fix.** No admission takes the bytes of all pools above 7/8 of the heap. The pools of queries may continue to 15/16 within their guarantees, so oversized work refuses no small query. The shard cache gives up its own part last,
and the cache of unindexed rows evicts. A request may now grow to half the heap, and one that announces more gets 413 instead of 503.

The order of the pools does not cover a wait for the total, since the waiter's own earlier pools can hold it. A waiter without a timeout is therefore refused with `overloaded` once only the total has excluded it at two checks 15 s apart.

| Option | Why not |
|---|---|
| Limits that sum to one heap | The largest allowed request of most pools would never fit 1 GiB |
| One oversized reservation per node | A task needs several in turn, and would wait for itself |
| Refuse at once | A build task would fail beside a request that ends a second later |

**Cost.** Nested reservations that exhaust the total together now stall, and some are refused. Before, none was refused. An independent model reviewer measured this in simulated time,
with 200 tasks, 32 at once, on two nodes with 1 GiB:

| Largest reservation | Refused tasks | Duration |
|---|---|---|
| A quarter of its pool's limit | 0 | 0.2 s |
| The limit | 24 | 540 s |
| Twice the limit | 145 | 1,470 s |

The last row is the workload of `MemoryBudgetTest.nestedReservationsAcrossNodesFinishAndReleaseEverything`, which timed out after this fix. Its heap went from 1 GiB to 64 MiB, where the total never applies, and that hid the cost.
`NestedReservationTest` runs all three rows with 1 GiB. It accepts only `overloaded`, and requires that every task ends and releases everything.

**Tasks state their need.** The two tasks that nest large reservations on one node are the load of a file (a decoder, then a chunk) and the build of a shard (its rows, then pieces, an index image and buffers).
Each now states the nested bytes with its first reservation (`reserveTaskBytes`). Beside another such task, it is admitted only if the total keeps room for the largest stated need, so one can always finish.
It holds nothing while it waits for the others, and is not refused for that wait. With room in the total, admission is unchanged. In `NestedReservationTest.tasksThatStateTheirNestedBytesAreNotRefused`, eight tasks of 5/16 and 1/2 of the heap
all finish; without the statement, that test fails with a refusal.

| Option | Why not |
|---|---|
| The oldest holder may exceed the total | That is the original bug |
| A part of the total that only the oldest holder may use | One task can need over half the heap, so the rest would not hold an ordinary build. Two nodes would also choose different holders |
| A fixed headroom behind each pool | The needs of later pools reach half the heap too |
| Reserve the nested bytes with the first reservation | Idle bytes would count, so fewer tasks would run on every worker |

**Still open.** A task does not know what its calls need on other nodes, such as the repeated sort of a lost run with very long attributes. Requests state no nested need. A single shard near the limit of half the heap can also
find no room for its index image beside a full build cache. These still wait for 30 s and get `overloaded`, like the table's workload, which states nothing. They are known from the code and the simulation, not from a real cluster.
`NestedReservationTest.tasksThatNeedHalfOfEachOthersHeapAreNotRefused` is expected to fail. The refused scans once listed here were [K1051](K1051-scans-refuse-themselves.md).

**Limits.** A heap below the supported 1 GiB counts as 1 GiB here, because the fixed buffers must fit the simulation's heaps of a few kilobytes. Some code still sets a reservation to a size that it has already allocated: messages up to 64 KiB,
a decoded chunk or manifest that exceeds its estimate, and the catalog. The buffers of [K20](K20-builder-memory.md) lie in the last 1/16.

**Tests.** `MemoryBudgetTest.oversizedReservationsOfAllPoolsStayWithinTheHeapAndLeaveRoomForQueries` and `requestAboveHalfTheHeapIsRefusedForGood`, and `RequestReservationTest.waitersThatHoldTheTotalDoNotDeadlock`.
