# K1116: repeated elections keep an edit pending

**Open.** Found by an independent model tester (final check), as a lead. No data is lost, and no answer is wrong.

**Symptom.** After `node remove`, an edit stayed pending for 407 s across elections. That history was not kept. In the simulation, a revocation, which uses the same wait, was still pending after 270 s with an election every 90 s.

**Cause.** The [wait for the leases](K761-lease-outlives-membership.md) of removed or silent nodes takes 132 s from the moment at which a majority of the workers has applied the change. Only the leader's memory has that moment, so each new leader starts again.

| Option, not built | Doubt |
|---|---|
| Count from the commit, which the new leader has seen | Unsafe: the workers can apply it much later, and renew the lease until then |
| Store the moment in the catalog | Needs wall clocks, which no promise relies on |
| Commit a marker once the majority has it, and count from its arrival | Safe, but needs a new command, and a restarted coordinator starts again |
| Each worker reports for how long it has had the change | Probably right. It needs a new message and a time per pending edit on each worker |

The last two change the code on which every completed deletion relies, and gain only time, so they were left out of 0.6.0. The manual now states the restart.

**Test.** `TokenTest.revocationCompletesDespiteRepeatedElections` is expected to fail.
