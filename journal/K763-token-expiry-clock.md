# K763: one node's clock revives expired tokens, and refuses valid ones

Found by an independent tester (access).

**Symptom.** With its clock 3 hours behind, one worker accepted an expired token. With it 3 hours ahead, it answered 401 to a valid one, which clients take as final.

**Cause.** `NodeTokenApi` passes its own wall clock to `Token.computeState`, and the catalog records no expiry. The creation and the list of tokens use that clock too.

**Fix.** All three use `CachedClusterClock`. A node polls the median of up to 15 clocks when it first needs the time, and continues that reading on its monotonic clock. It polls again after a minute, or once its two clocks
have diverged by a second, which covers a jump and a suspended machine. Without a reply it keeps the last reading, unless it has none or its clocks have diverged; then it replies 503. The message existed, so this works at feature level 1.

| Option | Verdict |
|---|---|
| The leader revokes each token at its expiry | The state would read `revoked`, and a slow node accepts the token while there is no leader |
| The lease carries the median time | Needs feature level 2, and each of its three sources would have to supply the time |
| **Each node polls on demand** | Chosen. Only nodes that see a token with an expiry poll at all |

**Cost.** Up to 14 small calls per minute and node. The requests that meet a poll wait for it, for up to 1 s if an unsuspected peer is silent. A node that reaches one peer only, and has no earlier reading, follows its own clock.

**Tests.** `TokenTest.oneWrongClockDoesNotReviveAnExpiredToken` and `oneWrongClockDoesNotExpireAValidToken`.
