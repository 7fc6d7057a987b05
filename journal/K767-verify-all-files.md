# K767: `verify` omitted codebook files and released edit files

**Found by** an independent model tester (core).

**Symptom.** With all replicas of a codebook file overwritten, `verify` reported nothing and started no repair. A later loss of an index file was then permanent.

**Cause.** The list of a version's files lacked its codebook files. It also lacked the edit files whose rows are erased, although a search loads every edit after its version.

**Fix.** Both are checked, and their damage is listed in `damaged_replicas`, which starts the repair. A lost codebook file leaves the version `valid`, because no answer needs it and the leader recreates it from the index files.

**Tests.** `IndexPatchTest.verificationListsLostCodebookFiles` and `VerifyTest.listsADamagedReplicaOfAReleasedEditFile`, which fail without the fix.
