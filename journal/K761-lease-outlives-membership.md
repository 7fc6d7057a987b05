# K761: deletions and revocations completed while a removed worker still served

**Found by** two independent model testers (operator, recovery).

**Symptom.** After `node remove` or `init --replace` of a cut-off worker, a deletion and a revocation were complete within seconds. That worker returned the rows and accepted the token for another 88 s.

**Cause.** A round of `EditAcknowledger` ended early once all members had confirmed. A removed process is no member, and a replacement confirmed under its predecessor's name. The round remembered
nodes that were removed while it ran, but only in one leader's memory.

**Fix.** One rule: no round ends early until the leases of all former members have expired. `Departures` derives a value from the catalog that changes with each removal and each new generation.
The leader waits 132 s after a majority of the workers has applied that value, and then records it with `ExpireLeases`. The round's own member list is gone.

| Option | Result |
|---|---|
| A list of outstanding leases, which `RemoveNode` and `RegisterNodes` fill | Changes two released commands, so it protects nothing at feature level 1, nor for a removal just before `finalize-upgrade` |
| Only the leader's memory | Safe, but each election in a cluster that has ever removed a node delays edits by 132 s |
| **A derived value, with its expiry in the catalog** | The second option at level 1, and one wait per removal at level 2 |
| Making `node remove` wait | Leaves replacements, and blocks the operator although there may be no edit |

**Wrong guess.** The first version took every higher sum of generations for a replacement. But `init --add` gives a generation too, so each added worker delayed deletions by 132 s. The simulation adds
workers without one, and only a reproduction script showed it. At level 2 the registration of a new member now raises the recorded value alike. At level 1 an addition still causes the wait.

**Cost.** Removing a dead node no longer shortens the wait: edits and revocations stay pending until 132 s after a removal, a readmission or a replacement. Until `finalize-upgrade`, a cluster that has had one
waits once more after each election, and a leader of 0.5.0 does not wait.

**Tests.** `TokenTest.revocationIsPendingUntilARemovedNodeRefusesTheToken`, at both levels and with an election, and `revocationWaitsOnceForTheLeaseOfAReplacedNode`. All five cases fail without the fix. Deletions use the same rounds.
