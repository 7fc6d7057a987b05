# K188: independent files of small integers were refused as reordered copies

**Obsolete since 0.5.0,** in which [`--replace-by`](deletion.md#replacing-by-a-key) has replaced the overlap detection and its tests.

**Found by** an independent model tester (imports). **Fixed.** A regression of [K5](K5-renamed-partial-copy.md), in no release.

**Symptom.** `--skip-imported` refused one of 235 new files beside 365 held ones, each with about 1,000 rows of three ratings from 1 to 10.

**Cause.** With about as many rows as possible vectors, 16 samples match by chance in an estimated one of 20,000 pairs, and every pair is compared.

**Fix.** A match must be confirmed by up to 128 samples, all of which a copy contains.

**Cost and limits.** A refusal takes up to 128 more row requests and another read of the file. A held file of few rows has few further samples, so it can still match by chance.

**Test.** `RepeatedImportIT.fileThatSharesOnlyTheFirstSamplesIsAppended`.
