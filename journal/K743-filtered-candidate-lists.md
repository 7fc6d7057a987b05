# K743: candidate lists with a large `in` filter ended workers and coordinators

**Found by** an independent model tester (stress).

**Symptom.** With 1 GiB heaps, 60 clients that sent lists of 3,000 vectors with a filter of 100,000 strings ended nodes with `OutOfMemoryError` within 40 s.

**Cause.** Only the receiving node charged the filter, once. Each of twelve or more delegated batches held a JSON tree of about 8 MB without a reservation.
The same held for the copy in each call and for the decoded filter of searches, relays, searches of unindexed rows, scans and edits.

**Fix.**

- A sender counts the filter once per call in flight (`RequestMemory.holdMessage`). The limit on concurrent calls includes it, so the memory of a request does not grow with the number of workers.
- A receiver counts a request by its encoded size before it decodes it (`ReplyAdmission.holdRequests`), so a refusal costs no decoding. Scans and edits use the new pool `background_messages`,
  because they hold a message for long. A delegate also counts the tree.
- The batches of one list that run at once carry at most 4 MiB of filters. Twelve of them would otherwise refuse each other even on an idle node.
- Encoding a filter allocates it once, and its digest copies nothing.

**Rejected, without a run.** A binary filter for delegates needs a new message, so it would not help at feature level 1. Not delegating large filters leaves all other copies.

**The body limit.** The allowed 100,000 values of ten characters exceeded the body of 1 MiB. A request that can have a filter may now have 8 MiB, like the keys of `replace_by`.
The clients keep a batch within 1 MiB unless its filter alone is larger, because release 0.5.0 refuses more.

**Cost.** A list whose filter exceeds 350 KB runs fewer than twelve batches at once, and one above 2 MiB runs them in turn. On a busy machine, the report's script got 7 answers, 480 refusals and 25 timeouts, and its control 6, 144 and 3.
A worker still decodes an admitted filter on the thread of its connection.

**Tests.** The four tests `copiesOfTheFilterOf...` in `RequestReservationTest`, and `LargestRequestsIT`. The expected failure that they replace was wrong: the simulated network reports a delayed call only when its delay has ended, so it sampled the reservations
after the calls. They now compare reserved and pending bytes at each call, on both of its ends.

**A further cost,** measured once by an independent model tester (core). Admitted scans fill `background_messages`, so their own row selections are refused: of 60 concurrent scans with a filter of 0.9 MB, 17 were answered, against 51 with 0.5.0. [K1051](K1051-scans-refuse-themselves.md) fixed that.
