# K143: a test restore stopped the running cluster

**Found by** an independent model tester (operator).

**Symptom.** A backup was restored on other addresses while the original cluster ran. The original then reported `recovery_required`, or without TLS its nodes exited as replaced. No data was lost.

**Cause.** The copy has the original's `cluster_id` and certificate authority, and its catalog holds the original's addresses. Its nodes called the original's leader with a later epoch.

**Why the program is unchanged.** The original sees what it would see if its operator had forced a recovery on one of its own coordinators, and must then stop
([K37](K37-abandoned-forced-recovery.md)). The copy cannot ignore the registered addresses that its `cluster.json` omits, since those let a node with an outdated file find new coordinators.

**Fix.** The procedure always began with stopping all nodes. [It](../docs/operations.md#back-up-and-restore) now also says that a test needs a separate network.

**Cost.** None.

**Test.** No code changed. The tester's control, in which the copy cannot connect to the original, passes.
