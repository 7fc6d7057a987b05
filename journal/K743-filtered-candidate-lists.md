# K743: candidate lists with a large `in` filter end workers and coordinators

**Found by** an independent model tester (stress). Open.

**Symptom.** With 1 GiB heaps, 60 clients that sent lists of 3,000 vectors with a filter of 100,000 strings ended nodes with `OutOfMemoryError` within 40 s. With 24 clients no node ended.

**Cause.** Only the receiving node charges the filter, once. `CandidateService.tryDelegate` copies its JSON into each of twelve or more batches, and each delegate holds a
tree of about 8 MB without a reservation. By reading, the sender's copy in each search call, and the decoded filter in `SearchService` and `SearchRelay`, are in no pool either.

**Why it is open.** No fix was attempted. Not delegating large filters would remove the reported copies only. Charging the others would refuse some allowed queries for ever: by calculation,
100,000 keys of 36 bytes take 256 MB in the calls to 64 workers. The calls must first share one encoded filter, or run a few at a time.

**Test.** `RequestReservationTest.copiesOfTheFilterOfACandidateListAreReserved` is expected to fail. It delays the searches, whose messages then have 8 MB against less than 1 MB of reservations.
