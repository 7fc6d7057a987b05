# K12: a query of another length on a normalized dataset

**Found by** the project's own records. **No fix is possible without breaking exact answers.**

**Symptom.** A user who imports with `--normalize` and sends the raw vector (3, 4) gets the distance 4 to its own row (0.6, 0.8), with status 200. A radius that was
meant as an angle selects other rows.

**Cause.** The answer is exactly the Euclidean one for the stored rows, as every answer must be. The request does not say whether its length is intended. The same bytes
are an intended query when the vector is a mean of normalized rows, such as a tree node's prototype, which is shorter than 1.

**Attempts.** Both remedies were built into a node's query route. The table counts the answers that equal a brute-force search of 2,000 normalized rows of dimension 16, for 50 means of 100 neighbouring rows,
whose lengths were 0.49 to 0.85, and for 50 raw rows. Measured with k = 10 and radius 0.7.

| Node | Means: kNN ids | kNN distances | Radius | Raw rows: kNN ids | kNN distances | Radius |
|---|--:|--:|--:|--:|--:|--:|
| Unchanged | 50 | 50 | 50 | 50 | 50 | 50 |
| Scales every query | 50 | 0 | 5 | 50 | 0 | 0 |
| Refuses lengths other than 1 | 0 | 0 | 0 | 0 | 0 | 0 |

Scaling turns exact answers into wrong ones with status 200. Refusing stops valid queries, among them the documented kNN search with raw vectors. Neither was kept.

**Proof.** The reply is a function of the request and the stored rows. Exactness fixes its value for every request, and two users who send (3, 4) with different intentions send the same request.
So any reply that suits the one who meant (0.6, 0.8) is wrong or a refusal for the other. An explicit field would help only a user who knows the problem, as `--query-normalize` does.

**Test.** `ImportIT.rawQueryFindsItsNormalizedRowAtDistanceZero` is expected to fail.
