# K87: a repeated key or commit with other parameters got 200

Found by three independent model testers (history, storage, power), for five fields of an import, the plan of a build,
`allow_removed_files` and the `chunk_count` of a commit. The id of a removed file was not compared either.

**Cause.** A key stored a description of only some parameters, and a committed import did not keep its chunk count.

**Fix.** The [request wrapper](K35-late-refused-requests.md) stores a digest of all parameters with the key, after filling
in the defaults. Changing the descriptions instead would have made old keys conflict with their own repetitions, and old
logs replay differently. A key of an earlier release has no digest, and is compared as before. An import keeps its chunk count.

**Cost.** 32 characters per key; catalog format 5.

**Tests.** `RepeatedRequestTest.keyWithAnyOtherParameterIsAConflict` and `repeatedCommitWithAnotherChunkCountIsAConflict`;
`RefusedRequestTest.keyOfAnEarlierReleaseMatchesItsRepetition`.
