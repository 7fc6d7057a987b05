# The state of each replica

**Problem.** The catalog had one revision per file, that of its newest replica. Adding a replica made the others unconfirmed ([K240](K240-under-replicated-during-drain.md)). The leader also inferred
from timers that a fetch had stalled, with four rules against wrong inferences, and still missed two cases ([K244](K244-repair-target-without-peers.md)).

**Decision.** The catalog stores a revision per replica. The state follows from that and the worker's heartbeat: unreported, fetching, failed or confirmed.

The sizes are measured, as compressed CBOR, for 4,000 generated index files on 400 workers. Every node receives such a list at each commit.

| Option | Bytes | Further log entries |
|---|--:|---|
| One revision per file, as before | 87,072 | None |
| A record per replica, with revision and state | 94,918 | One per batch of confirmations: 1,190 bytes for 200 replicas, to each node |
| **A base revision, and a map of the replicas that were added later** | 86,465 | None |
| The same in a snapshot, if every file has been repaired once | 104,343 | None |

The traffic of stored states is smaller than expected, and did not decide. A stored "confirmed" becomes wrong when a disk is damaged or replaced, so the leader would need the heartbeats anyway.

## Migration

The old field is read as the base revision, which is what it meant for all replicas. A stored `DropChunks` compares the revision of a file's newest replica, even if that replica was dropped since.
Taking the maximum over the listed replicas would replay such a command differently, so the map keeps its newest entry.

## Failed fetches

Only the target knows why a fetch failed. It reports a file after 20 s of attempts in which a source that the leader considers alive did not reply.

| Rule | Reason |
|---|---|
| A source that is down or lacks the file does not count | When the only source returns, every waiting target would be replaced, which doubles the repair |
| A slow fetch does not count | The timers gave it a surplus copy after a minute |
| Without any success for 20 s, one failed file fails the whole queue | Each attempt of an isolated worker takes a connection timeout |
| The zones of failed replicas come last until the file has three replicas | The zone may be cut off. Afterwards repair tries it again for the spread, up to three failed replicas |
| After six have failed, a target only [replaces](K244-repair-target-without-peers.md#after-six-failed-targets) the newest failed one | The source may be the isolated worker |
| With one confirmed replica, row files still wait for the failed ones | They may be the only other copy of its rows |

**Cost.** Failed targets keep trying until they are dropped, so a short partition can cause surplus copies.

## A stale report of a draining builder

`LostChunkTest.drainingBuilderAnswersAlthoughTheDamageWasUnknown` failed on 11 of 40 seeds, and on 6 before this change. The first guess, an empty report after the builder's restart, was wrong. It was killed directly
after the build, so its last heartbeat predated its row files and counted none, and repair dropped it before its timeout. A draining builder now stays while its replica is unreported.

**Tests.** `BlobTest`, `UnreachablePeersTest`, `StatusReportsTest.drainReportsNoUnderReplicatedFile`.
