# K900: a restore during the upgrade made the coordinators' catalogs differ

**Found by** an independent model tester (upgrade), in the fix of [K836](K836-erased-path.md). No release had it.

**Symptom.** An export from an upgraded node was restored in a mixed cluster. After a deletion, the finalization and a leader change, an acknowledged import of 100 rows was gone.

**Cause.** An export names an emptied file by a digest of its path, at both feature levels. At the next erasure command, 0.5.0 replaced that name with the plain one, and the new code kept it. Snapshots preserved the difference,
and at level 2 one commit was then applied on some coordinators and refused on others.

**Fix.** At level 1, `EditedFile.eraseName` always drops the name, as 0.5.0 does. A reading of all changes to the released commands found no other effect that differs at level 1, apart from the texts of refusals.

**Cost.** A dataset that is restored before `finalize-upgrade` can forget those paths, like any other at level 1.

**What the tests miss.** `FeatureLevelGuardIT` compares formats, and `RollingUpgradeIT` uses a copy of this program as the other release. Neither sees a command whose meaning has changed.
Replaying one log on both releases would.

**Test.** `EditedFileTest`, which fails without the fix.
