# K870: the catalog keeps a guessable digest of a deletion's filter

**Open.** Found by an independent tester (access), together with [K765](K765-filter-in-audit-log.md).

**Symptom.** After an erasure, a backup had the first 32 digits of the SHA-256 of `["delete-rows","prints",{"person":{"eq":"p7"}}]`. With a list of person numbers,
its holder can tell who was erased. A correction stores its filter and new values alike.

**Cause.** `ClientRequest.parameterDigest` is stored with the idempotency key for at least 7 days, so that the key gets 409 with other parameters (G6).

| Option, none attempted | Obstacle |
|---|---|
| Omit the filter from the digest | A reused key would report another person's deletion as done |
| Salt it | The salt would be in the same backup |
| Drop it when the erasure is confirmed | Weakens G6 from then on, and the Raft log and earlier backups keep it |
| Key it with the idempotency key, and store only a hash of that key | The most promising, for random keys. It needs feature level 2, the same for request ids, and a lookup under both forms, or a retry across the upgrade would delete later rows |

**Test.** `ErasureTest.catalogKeepsNoGuessableDigestOfAnErasedPerson`, expected to fail.
