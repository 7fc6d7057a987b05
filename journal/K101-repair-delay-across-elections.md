# K101: each election restarted the repair delay

**Found by** independent model testers, as an untried lead; one (operator) then reproduced it.

**How it showed.** In the simulation, with an election every 20 s and a repair delay of 60 s, a dead worker's replicas were not recreated within ten minutes.

**Cause.** A `FailureDetector` lives for one term, and counted silence from the start of that term.

**Fix.** The leader tells each coordinator, in the reply to its heartbeat, for how long each unresponsive node has been silent. A new leader adds that to its own
measurement until it hears from the node. The node must still time out in the new term. Time without a leader is not counted, and a restart of all coordinators
begins the delay again. Recording it in the catalog would make every flapping node a log entry that all nodes receive.

**Cost.** One number per unresponsive node in the replies to coordinators.

**Test.** `SmallClusterTest.electionsDoNotRestartTheRepairDelay`.
