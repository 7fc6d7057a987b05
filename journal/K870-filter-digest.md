# K870: the catalog keeps a guessable digest of a deletion's filter

Found by an independent tester (access), together with [K765](K765-filter-in-audit-log.md).

**Symptom.** After an erasure, a backup had the first 32 digits of the SHA-256 of `["delete-rows","prints",{"person":{"eq":"p7"}}]`. With a list of person numbers,
its holder can tell who was erased. A correction stores its filter and new values alike.

**Cause.** `ClientRequest.parameterDigest` is stored with the idempotency key for at least 7 days, so that the key gets 409 with other parameters (G6).

**Fix.** An edit's digest is keyed with its idempotency key, and the catalog and the log get only hashes of that key and of the request id. The command and the clients draw random keys, and so does a node for a request without one.
A key that a user chooses is as guessable as it is.

This needs feature level 2, because a retry can reach a node of 0.5.0. Each attempt first looks for the plain key and its refusal, or a retry across the upgrade would delete later rows.
Digests that were stored at level 1 expire as before.

| Option | Verdict |
|---|---|
| Omit the filter from the digest | A reused key would report another person's deletion as done |
| Salt it | The salt would be in the same backup |
| Drop it when the erasure is confirmed | Weakens G6 from then on, and the Raft log and earlier backups keep it |
| **Key it with the idempotency key** | Chosen |

**Tests.** `ErasureTest.catalogKeepsNoGuessableDigestOfAnErasedPerson` and `FileStateTest.deletionThatIsRepeatedAfterTheUpgradeSparesLaterRows`.
