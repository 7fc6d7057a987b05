# K213: an unreadable record kept a coordinator from starting although its copy was intact

**Found by** an independent model tester (core), as a gap between [K180](K180-unreadable-raft-sector.md) and [K193](K193-damaged-epoch-file.md). **Fixed.**

**Symptom.** With `EIO` on `raft/generations` or its copy, the start failed and advised an erased directory or a forced recovery. With `EIO` on `identity.json`, the message named no file.

**Cause.** The check for unreadable files covered both files of a record, and `RecordFile` used the copy only after a wrong checksum.

**Fix.** `RecordFile` rewrites an unreadable file from the intact one, which loses nothing even if the error is transient. Without an intact one, the start fails as before. A read error of a JSON file names that file.

**Cost.** None. An unreadable `identity.json` must still be restored, like a damaged one.

**Tests.** `RecordFileTest.unreadableFileIsRewrittenUnlessTheOtherIsDamaged`, `MemberStorageTest.unreadableRecordWithACopyDoesNotPreventTheStart` and `DataDirectoryTest.namesAnUnreadableIdentityFile`.
