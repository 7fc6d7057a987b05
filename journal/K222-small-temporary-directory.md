# K222: `--skip-imported` crashed with a small temporary directory

**Obsolete since 0.5.0,** in which [`--replace-by`](deletion.md#replacing-by-a-key) has replaced the overlap detection and its tests.

**Found by** an independent model tester (imports). **Fixed.** A regression of K203, in no release.

**Symptom.** 12 million rows and a 64 MiB temporary directory gave an `InternalError`. A read-only directory failed too.

**Cause.** `NewRows` mapped a sparse file, so a full disk arrived as SIGBUS.

**Fix.** The file is written before it is mapped. If that is impossible, hashes up to the heap limit stay in native memory. Above it, the error names the directory and the setting.

**Cost.** The file is written twice. A command whose hashes fit in neither is refused, unlike in 0.3.0.

**Test.** `TemporaryDirectoryTest`.
