# K112: behind a load balancer, a call of over two minutes was cancelled

**Found by** an independent model tester (requests), in the fix of [K74](K74-lost-reply.md).

**Symptom.** Through a round-robin balancer, `dataset import --on-workers` failed after 245 s with "no reply within 120000 ms", although the node was working on it.

**Cause.** The client's probes reached another node, which answered that it was not serving the request.

**Fix.** A node answers `false` only for one of the last 16,384 requests that it has finished, and says nothing about others.

**Cost.** A long call still waits, for [up to an hour](K211-unconfirmed-long-call.md), if a proxy swallows the request itself, or loses the reply while it sends the probes to another node. The client cannot tell
either from a node at work. A retry behind a balancer can still be cancelled if the probes reach the node of its earlier attempt.

**Test.** `RequestContextTest.probeReportsWhetherARequestIsBeingServed`.
