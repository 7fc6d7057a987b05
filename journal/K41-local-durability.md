# K41: a local index could lose its column names

**Found by** independent model testers (zones, power).

**Symptom.** After a kill or a power loss at the end of `local build`, the index was complete but read query columns by position, and so gave wrong answers with
exit status 0. After a power loss, the file of a finished `generate` was missing, or was the previous one.

**Cause.** `column-names.json` was written without an fsync after the directory had been published, and its absence means an index without names.
`generate` did not fsync the directory after its rename, and `local build` did not fsync the parents that it created.

**Fix.** The names are written into the staging directory. These renames and new directories go through `DurableFiles`. An index that has already lost its names
equals one that never had any, so it cannot be detected and must be rebuilt.

**Cost.** Two more fsyncs per local build, one per new parent, and one per `generate`.

**Test.** `LocalDurabilityTest`, which reads the fsyncs from a flight recording.
