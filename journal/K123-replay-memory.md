# K123: the replay for queries without a leader exhausted a coordinator's heap

**Found by** an independent model tester (catalog), in the fix of [K15](K15-queries-without-leader.md).

**Symptom.** With a catalog that took 61% of a 1 GiB heap, one coordinator down and a second restarting, the third ended with `OutOfMemoryError` (2 of 2 runs), or
in a rerun stayed at 1,015 MiB live and served nobody. With the same catalog, coordinators of which one started 25 s late were not all ready after 70 s.

**Cause.** `QuorumReadService` decoded the stored log beside the state machine's catalog and the replica, and kept that third copy until there was a leader.

**Fix.** `LogReplayer` needs no third copy.

- A coordinator that has a catalog applies only the later entries to it, which shares all unchanged data. It reads just the revision from the snapshot.
- One that has none decodes the snapshot under the replica's permit for snapshots, so the replica loads none meanwhile. The result becomes the replica or is dropped.
- Only the history and the members are cached. They suffice for every refusal, so a repeated one takes no replay.

Counting the replay in a memory pool was not built: it would have refused the read at the very sizes that the manual recommends.

**A second fault**, from the tester's leads. The check that no leader is about to start counted the addresses in `cluster.json`. After two of five coordinators had been
removed, two running voters of three were too few, and no query was answered. It now counts the voters of the log.

**Result.** In the tester's first script the restarted coordinator became ready through a quorum read, with 664 MiB live on the running one against 624 MiB before
the fault. That catalog is one of open imports; [K62](K62-catalog-size.md) has a quorum read with a million stored files.

**Cost.** A restarted coordinator that serves the read replays its log twice. One that is alone for 8 s replays it once, in vain.

**Tests.** `QuorumReadMemoryTest` counts the copies that a node references, and replaces an expected failure that asked for a reservation. `QuorumReadTest.majorityIsThatOfTheVoters`.
