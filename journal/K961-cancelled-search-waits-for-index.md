# K961: a cancelled search kept its memory until an index was loaded

**Found by** `DisconnectedClientTest.disconnectEndsTheSearchesOnTheWorkers` with seed 10, at commit `24a342e9`. A later commit passed 95 seeds without a fix.

**Symptom.** 25 s after all clients had left, two searches still held 68,888 bytes.

**Cause.** A trace showed that both had waited for the load of a standby index, which the cancellation did not interrupt. Afterwards each still took a slice of a search thread, only to notice the cancellation.

**Fix.** The cancellation ends the wait, and a cancelled job queues no further steps. The load itself finishes, because the next search on that replica needs it. With this change alone, seed 10 passes at that commit.

**Test.** `DisconnectedClientTest.disconnectEndsTheSearchesThatWaitForAnIndex`.
