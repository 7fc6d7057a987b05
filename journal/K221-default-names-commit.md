# K221: parallel imports of frames with default names were 40 times slower

**Found by** an independent model tester (imports). **Fixed.** A regression of [K202](K202-parallel-first-imports.md), in no release.

**Symptom.** 200 calls of `import_rows(pd.DataFrame(array))` in 16 threads took 60 s instead of 1.5 s.

**Cause.** A commit was conditional until the dataset had names, but default names are never stored.

**Fix.** Only an import that sends names commits conditionally. Others are read by position, as arrays are.

**Test.** `test_default_names_need_no_file_listing`.
