# K180: one unreadable sector in the Raft log defeated a forced recovery

**Found by** an independent model tester (storage).

**Symptom.** A sector of the only coordinator's open segment returned `EIO`, even one in its preallocated zeros. Every start and every `--force-recovery` ended with
"Input/output error", without the file's name.

**Cause.** The files were read whole, and only wrong bytes counted as damage.

**Fix.** A forced recovery first replaces each file with an unreadable sector by a copy with zeros there, and links the original into `raft/unreadable`. The checksums and the flush
marker then decide what is lost. An ordinary start names the file and the remedies. The first version did that for files that no start reads too, which a second tester found.

**Rejected.** Treating the error as damage at every start. A transient error of shared storage would then truncate the logs of all coordinators, which are intact a minute later.

**Cost.** A start reads the Raft files once more. A coordinator of a larger group still needs an erased directory after such an error.

**Test.** `MemberStorageTest.unreadableSectorIsNamedAndOnlyAForcedRecoveryReplacesIt` fails without the fix, and `unreadableFileThatNoStartReadsIsIgnored` with its first version.
