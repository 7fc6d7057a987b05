# K763: one node's clock revives expired tokens, and refuses valid ones

**Open.** Found by an independent tester (access).

**Symptom.** With its clock 3 hours behind, one worker accepted an expired token. With it 3 hours ahead, it answered 401 to a valid one, which clients take as final.

**Cause.** `NodeTokenApi` passes its own wall clock to `Token.computeState`, and the catalog records no expiry. The creation and the list of tokens use that clock too.

| Option, none attempted | Obstacle |
|---|---|
| The leader revokes each token at its expiry by `ClusterClock` | Works at level 1, but the state would read `revoked`, and a slow node accepts the token while there is no leader |
| Each node polls `ClusterClock` | Up to 14 calls per node and interval, and 503 for a new token until the first reading |
| The lease carries the median time | The most promising: a node adds its monotonic time. It changes a message, so it needs feature level 2 |

**Tests.** `TokenTest.oneWrongClockDoesNotReviveAnExpiredToken` and `oneWrongClockDoesNotExpireAValidToken`, expected to fail. Both accept 503.
