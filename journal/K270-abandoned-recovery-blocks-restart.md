# K270: an abandoned recovery blocks the restart of the other coordinators

**Found by** a comparison of the fault tests with those of 0.4.0. `AbandonedRecoveryTest` required there that the two other coordinators commit after their restart.
With that assertion restored, no leader is elected within 90 s.

**Cause.** A restarted coordinator needs the replies of all three voters, since one disk may be an old copy. In 0.4.0 the member with the abandoned recovery replied, and counted as an empty disk.
It now has [another cluster id](cluster-identity.md), so the transport refuses it. No data is lost, and an empty data directory in its place ends the wait.

**Open.** Neither option was built.

| Option | Obstacle |
|---|---|
| Count the refusal as the reply of an empty disk | A complete poll skips the fence, and relies on each replier having stored the name claims. A refusing process has checked none, so the real voter may run at another address and hold a vote that an old copy has forgotten |
| Let the member answer the polls of its former cluster until it is adopted | It needs two identities on the transport, and a second store for terms and claims. `RejoinModel` must explore that first |

**Test.** `AbandonedRecoveryTest.restartedMajorityCommitsBesideAbandonedRecovery` is an expected failure. The other cases require that a majority which keeps running commits.
