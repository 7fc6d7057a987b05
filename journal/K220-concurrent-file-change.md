# K220: `--skip-imported` misreported a concurrent import or removal

**Found by** an independent model tester (imports). **Fixed.** A regression of [K5](K5-renamed-partial-copy.md), in no release.

**Symptom.** Beside an identical command, a file was said to differ from itself. Beside `remove-file`, the command failed with "has no row".

**Cause.** The files whose rows were compared were listed after the identities, and before their rows were read.

**Fix.** Files that were added since the command began are left to the commit. After a missing row, the comparison restarts without the removed files.

**Cost.** Each restart reads the anchors again.

**Test.** `ConcurrentFileChangeIT`.
