# K1121: the traffic of a burst of corrections grows with its square

**Found by** [`CostGrowthTest`](cost-growth.md). **Open.**

**Symptom.** Of 150 corrections in 15 s, the last 15 send 5.4 times the bytes of the first 15 (simulated). Their units of work and their memory are equal, and the results are right.

**Cause.** `deletion.filter` carries the catalog's record of each chunk, which lists its unmerged corrections, at about 40 bytes each. The [merge](edit-merging.md) removes them after 70 to 80 s, so the rate of the corrections bounds the cost, not their total.
At ten a second, each in ten chunks, a correction sends 320 kB more (calculated).

**No fix was built.**

| Option | Why not |
|---|---|
| Send the chunk's name, and let the worker read its own catalog | That catalog can be newer, with other corrections or merged files. The filter must see exactly the sender's, or a deletion selects other rows. It also needs a new message |
| Merge sooner | A running query can still name a revision within the merge |
| Send only the corrections of the filtered columns | The record does not name the columns, and the usual filter is on the corrected one |

**Test.** `CostGrowthTest.lastTenthOfABurstOfCorrectionsCostsAsMuchAsTheFirst` is expected to fail.
