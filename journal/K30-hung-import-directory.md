# K30: a hung import directory stayed unreadable after it had recovered

**Found by** the project's own records.

**Symptom.** After a mount had hung and been replaced, every load and digest failed with "the file system did not respond" until the worker restarted.

**Cause.** The directory's 16 threads were all blocked in calls that never return.

**Fix.** In `TimedCalls`, a call that times out without having got a thread starts a probe, which reads one byte of the same file on a new thread. If the
probe returns, a new pool replaces the blocked one and the call is repeated. There is at most one probe per timeout. From 64 blocked threads on, the
interval grows in proportion to them, so a day of continuous requests to a dead mount blocks about 450 threads (calculated). Probes hold no buffer.

**Rejected.** A replacement for every blocked thread, each of which retains 1 MiB. A fixed limit of replacements, which only postpones the fault. A probe
with `stat`, which can answer from a cache while reads hang.

**Cost.** The first call after a recovery waits 30 s. A failing call that probes takes 7.5 s longer.

**Test.** `SharedDirectoryTest.recoveredDirectoryIsReadAlthoughAllEarlierCallsHang`.
