# K75: a drain waited for imports and builds, or ended before a build added files

**Found by** independent model testers (operator, storage, zones).

**How it showed.** `blob_count` stayed above 0 while an import was open or a build was running, although every file had three replicas elsewhere.
Without row files it reached 0, and rose again when the build committed index files to the draining worker.

**Cause.** `GarbageCollector` counted every file with rows of an active owner as a possible last copy, and never had it checked. `VersionPublisher`
accepted replicas on draining workers.

**Fix.** On a draining worker the collector has such files checked too, and stops counting those that are released. It still deletes nothing of an
active owner: a repeated upload could list the file again. A chunk that the catalog does not list counts for 60 s, since its upload may be about to
record it. The publisher treats replicas on draining workers as missing, and replaces them before the commit.

**Cost.** A drain during a build reads that build's input once more. Shards whose builder was drained are without a row file until the refill.

**Tests.** `DrainTest`.
