# K91: retired versions

Found by two independent model testers (history, limits).

| How it showed | Cause | Fix |
|---|---|---|
| After a lower retention was acknowledged, nodes answered from the retired version for a second | Unlike a deletion or a rollback, the request did not wait for the other nodes | It activates its revision on all reachable nodes |
| A query got 503 "the input of build N is not retained" if its version was retired within a second and had a removed file | A worker recorded the input of the versions only once per second | It also records them at each catalog update |

**Cost.** A change of the retention waits for the reachable nodes, and each catalog update visits the retained versions.

**Test.** `RetiredVersionTest`.
