# K1080: the feature-level guard listed records that are never encoded

**Found by** a trial run of `store-release`. It is a fault of the test; the product was right.

**Symptom.** After the fix of K1021, `FeatureLevelGuardIT` failed with `- field ChunkReplacer.onFailure Consumer<Chunk>`.

**Cause.** `SchemaListing` starts from every class literal, and `LoggerFactory.getLogger(ChunkReplacer.class)` is one. That record holds callbacks and the `NodeContext`, so the listing also had
`NodeContext` and `ClusterSettings`. Once level 2 is recorded, every new service in the context would have demanded a level 3.

**Fix.** A record with a `NodeContext` component is not listed. The guard ignores the 28 lines of those three records in the listing of level 1, which stays as it was released.
A type that such a record shares with a message is still reached through the message.

**Rejected.** Skipping records that have a logger, which a command may have too.

**Test.** `FeatureLevelGuardIT.formatsOfReleasedLevelsAreUnchanged`.
