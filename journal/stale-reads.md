# Reads from a lagging catalog replica

Queries, row reads and tree nodes use the receiving node's replica of the catalog, so that they need no coordinator. Two
faults came from that replica being behind or ahead of something else.

## A dataset that was deleted and recreated

**Problem.** A worker that was paused during both steps returned the old vector for `GET rows/7`. Row ids restart at 0, and
the reply had nothing to tell the two datasets apart. `RecreatedDatasetTest` showed the same for all six reads that use
the replica: rows, tree nodes, and queries and scans with their batches and labels. The other five at least named a
version, but no client compared it. Files, schedules, builds and dataset status pass a read barrier. Paging is pinned to
a version, and version numbers are never reused.

| Option | Outcome |
|---|---|
| A read barrier or a lease for every read | Not built: reads would stop without a leader |
| Clients send the highest catalog revision that they have seen | Not built. Any command raises the revision, so a client that had last talked to the leader would be refused by every worker during a coordinator outage |
| Clients send `min_version` by default | Not built. A row needs no version, and a recreated dataset without one would give 503 until the retry timeout instead of 404 |
| Clients send the dataset's generation | Chosen. It changes only at a deletion, so it costs no availability otherwise |
| A node waits for an update whenever its last heartbeat is old | Not built: every election would delay every node's queries |
| A node waits for one update after its own process was paused | Chosen too. It also protects `curl` and a client that has seen nothing yet |

The generation is the dataset's first file id, which the tombstone of its predecessor already determines. A counter of
deletions would read better, but a coordinator that replays an existing log and one that loads an existing snapshot
would disagree about it.

`known_generation` is no minimum: a node that is behind it asks the leader and serves what the leader has. A strict minimum
would lock a long-running client out after a forced recovery. The weaker rule also gives a client something to send
after its own deletion, whose reply has no body: a value above every generation.

What remains: a node that is cut off, not paused, answers from the deleted dataset to a client that has seen neither the
deletion nor the successor. The reply names the old generation.

## Relays at a version switch

**Problem.** At retention 1, one command publishes a version and removes its predecessor's files from the catalog. A relay
looked up the shards in its own catalog, so a query that had pinned the predecessor got 503, even from the last relay of
each group, which is the sender itself. In `VersionSwitchTest` only relays failed; direct queries, labels, scans, rows and
tree nodes already used the pinned catalog, and files outlive it by 60 s.

| Option | Outcome |
|---|---|
| The request lists each shard's replicas | Not built: three names per shard on every relayed call |
| The node repeats the query on the new version | Not built: it doubles the latency, and cannot help a query that names its version |
| Relay and sender keep the last catalog in which they found the version | Chosen. A relay that never saw the version refuses, and the sender then relays for itself |

The Python client had the same fault between the batches or pages of one call. It restarts the call, except in the page
iterators, whose earlier pages the caller already has.

## A majority lost during an activation

`StaleCoordinatorIT` once killed the leader while a rollback was being activated. Two of six workers knew the new version, and the others answered the queries that
required it with 503 until a leader existed again. Moving the kill out of that window hid a worse case: at retention 1 the informed
workers delete the old files after 60 s, and the others then fail ordinary queries too. The kill is back, and `MissedActivationTest`
hits the window every time.

| Option | Result |
|---|---|
| Keep retired files while there is no leader | Rejected: queries with `min_version` still fail, and a worker that only cannot reach the coordinators is not helped. |
| Read from a surviving coordinator | Rejected: there may be none, and a follower may not know that the entry is committed. |
| Ask the peer whose search failed | Rejected: it needs a hook in every read path, and a query with `min_version` calls no peer. |
| Ask all peers | Rejected: a million calls per round at 1,000 nodes. |
| **Ask one random peer every 200 ms while the leader's reply is over 1 s late** | Chosen. Five small calls per second and node, at any size. The informed nodes about double per round, which extrapolates to 14 rounds, or 3 s, from one node to 1,000. |

A peer's update passes the same check as the leader's, so it must include the receiver's applied position. The peer makes that check
too, which saves sending a snapshot that would be refused. Each node keeps the last 2 MiB of entries for this.

A read that waits for a revision used to wait for the search for a leader, which takes 8 s. It now continues as soon as the
replica has the revision from either source. A restarted node takes no part: its peers may all lag, so only a leader or a
[quorum read](K15-queries-without-leader.md) can tell it that it has caught up. A commit that no reachable node has applied stays invisible until there is a leader, and no file is
deleted on its account.
