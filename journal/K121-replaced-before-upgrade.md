# K121: two processes with one name and generation could both vote

**Found by** an independent model tester (coordinators), as a gap in the fix of [K38](K38-replaced-coordinator-returns.md).

**How it showed.** A coordinator was replaced under 0.3.0. After the upgrade, the old machine started the new program with its old `cluster.json`. With
the processes paused in pairs, an import was acknowledged, and the coordinators then had conflicting histories. An address edited by hand, or a
cloned machine, has the same effect.

**Cause.** Only the `generation` in `cluster.json` told two processes apart, and 0.3.0 wrote none.

**Fix.** Every start is treated as a replacement. After a first sufficient poll, a process stores a `NameClaim` above every one that it has heard of, and
polls again. Claims take the place of generations in the polls and in `SenderStamp`, so K38's safety argument applies unchanged: only the highest claim takes part.

Safety does not depend on which process wins. To keep a supervisor from restarting the two in turn, a process with a lower stored claim exits if it has a log
and the holder is neither at its address nor at that of its own last claim. So a fresh disk always wins, the former machine stays out, and an old copy of
the holder's disk can still start, also at a new address.

| Rejected | Reason |
|---|---|
| Accept only the address in the member's own `cluster.json` | A member with an outdated file would accept the old machine and refuse the replacement |
| One identity per disk | A clone has the identity of its original |
| Refuse every disk with a lower claim | A restored copy of the holder's disk has one |

**Limits.** Data of 0.3.0 has no claims, so the machine that joins first after the upgrade keeps the name; the other says how to change that. Two processes with one
address supersede each other at each start. A clone of the only voter has no group to ask, and counts as an old copy of that voter.

**Cost.** Per start, one more poll, and one durable write on every member, so a member whose disk hangs no longer answers a starting one. Until the leader has
the new claim, normally for milliseconds, a follower that has it refuses the leader's requests. A stamp has about 100 bytes per member.

**Tests.** `MembershipTest.processAtFormerAddressCountsAsReplaced`, `originalThatKeepsRunningBesideItsClone…` and `oldCopyOfDiskJoinsAtNewAddresses`.
`RejoinModel` duplicates a member with any copy of its disk, and loses a commit without claims.

## Workers

Two workers with one name and generation registered in turn, and each looked like a worker whose disk lacks replicas. Before the leader moves a worker to another address, it now asks the registered address
to describe itself (`DuplicateWorkers`). If that worker answers, the newcomer exits and names `init --replace`. So the running process keeps the name, and a stopped one yields it.

| Rejected | Reason |
|---|---|
| Name claims, as for coordinators | The later start would win, so a supervisor would alternate the two |
| Ask with the heartbeat poll, which feature level 1 has | Its reply has no address. After a change from an IP address to a host name, the worker would find itself and exit at every start |
| Let the newcomer ask | The other worker's `cluster.json` lacks it, so its connection is refused |

**Cost.** One call per changed address, of up to 2 s.

**Limits.** It needs feature level 2. A worker that is paused or cut off yields its name, and exits when it returns; until then its lease is not awaited, so the manual still forbids two copies.
Two machines with one address look like one.

**Tests.** `DuplicateNameTest.copyOfARunningWorkerIsToldToEnd` and `copyKeepsTheNameOfAStoppedWorker` fail without the fix. The first is expected to fail at feature level 1.
