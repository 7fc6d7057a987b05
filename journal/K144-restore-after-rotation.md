# K144: a restored worker had a certificate of the old authority

**Found by** an independent model tester (operator).

**Symptom.** A worker was retired after the backup, and the certificates were rotated. After the documented restore that worker could not start, and queries got 503.

**Cause.** The procedure issued credentials only for nodes that had moved or been replaced.

**Fix.** [It](../docs/operations.md#back-up-and-restore) runs `init --replace` for removed nodes too.

**Cost.** None.

**Test.** No code changed. With that step added, the tester's script gets exact answers once the worker's new address is registered, and `verify` passes.
