# K845: an import that replaced thousands of merged files never committed

**Found by** an independent model tester (core).

**Symptom.** `dataset import --replace` of 6,000 files in six merged chunks timed out on every attempt, and each attempt started over.

**Cause.** The commit first gives each replaced file a chunk of its own. It decoded a record of 1,000 files for each id, and read the whole 26 MB chunk for each piece, 150 GB in all.
One import owned all pieces, and was aborted as idle after two minutes.

**Fix.** Each record is decoded once per step. A step splits a chunk into at most 8 pieces and commits them, so 1,000 files take four steps, which read about 32 times the chunk instead of 1,000 times (calculated).
A retry continues from the last step. The owner and the client's import get keepalives, and the leader does not merge files that an open import can replace.

**Options.** Removing a merged record whole, or writing all pieces in one pass, would be faster. Both need a new command or message, and so would not work at feature level 1.

**Cost.** The replacement of the report took 87 s, and 50 s without merging (one run each, on an overloaded machine).
The rows are written once per step. An abandoned `--replace` import delays the merging of its files until it ends.

**Test.** `MergeLimitsTest.importReplacesAllMergedFilesAlthoughThePiecesAreSlow`.
