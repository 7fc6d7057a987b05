# K12: a query of another length on a normalized dataset

**Found by** the project's own records. **No fix is possible without breaking exact answers.**

**Symptom.** A user who imports with `--normalize` and sends the raw vector (3, 4) gets the distance 4 to its own row (0.6, 0.8), with status 200. A radius that was
meant as an angle selects other rows.

**Cause.** The answer is exactly the Euclidean one for the stored rows, as every answer must be. The request does not say whether its length is intended. The same bytes
are an intended query when the vector is a mean of normalized rows, such as a tree node's prototype, which is shorter than 1.

| Option | Why it was rejected |
|---|---|
| Scale every query | The intended queries get distances that differ from a brute-force search of the stored rows, with status 200. Boxes cannot be scaled |
| Refuse lengths other than 1 | Refuses those queries, and kNN queries of raw vectors, whose neighbours are right and documented |
| Refuse only spheres | Still refuses valid queries, and leaves the kNN distances |
| A `normalize` field in the query | A new feature, which does not help a user who is unaware of the problem. `--query-normalize` does this for files |

**Test.** `ImportIT.rawQueryFindsItsNormalizedRowAtDistanceZero` is expected to fail.
