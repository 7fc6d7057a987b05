# K716: a power loss could drop a finished export

**Found by** an independent model tester (disks), in a crash image that keeps only what was fsynced.

**Symptom.** The new directory of an export was missing from its parent.

**Cause.** Both clients fsynced the files and their directory, but not the parents of the directories that they had created.

**Fix.** They fsync the parent of each one. A search of all code that creates directories found one more case: `orphans export`, whose files are the last copy
once the operator purges, had no fsync at all. The Java client repeats the loop of `DurableFiles`, because it cannot depend on `core`.

**Cost.** One fsync per new directory, and two per file of `orphans export`.

**Tests.** `LocalDurabilityTest.exportSyncsTheParentOfEachDirectoryThatItCreates`, `OrphanExportTest.syncsEachFileAndEachDirectory`, and Python's
`test_export_syncs_the_parent_of_each_directory_that_it_creates`.
