# K165: an open import of 0.3.0 through a directory link was refused after the upgrade

**Found by** an independent model tester, as a lead. **Fixed.** In no release.

**Symptom.** The repetition got 409, with the advice to run `import abort`.

**Cause.** Release 0.3.0 opened the import with the unresolved name, and 0.4.0 repeated its key with the resolved one ([K98](K98-repeated-import-duplicates.md)).
The separate key of [K151](K151-resumed-old-chunks.md) hid that, and the shared key would have brought it back.

**Fix.** The repetition aborts an import of another reader version before the names are compared, and starts over ([K156](K156-mixed-release-repetition.md)).

**Cost.** None beyond that of K156.

**Test.** `MixedReleaseImportIT.openImportOfAnEarlierReleaseThroughALinkStartsOver`.
