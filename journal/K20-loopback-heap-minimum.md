# K20, in part: `cluster start` gave heaps below the documented minimum

**Found in** the project's own records.

**Symptom.** Every node needs a heap of 1 GiB, but six nodes on a machine of 8 GiB got 682 MiB each. No crash was reproduced.

**Cause.** The nodes share half of the memory, and the lower limit was 512 MiB.

**Fix.** The lower limit is 1 GiB.

**Cost.** The heaps start at 64 MiB and grow on demand, but their limits can now add up to more of a small machine's memory.

**Test.** `ClusterStarterTest`.
