# K74, in the client: a long request waited for ever for a lost reply

Found by an independent model tester (clients). Through a proxy that withheld the reply to `load`, `dataset import
--on-workers` still ran after 220 s.

**Cause.** Loads, digests, generations, verifications and scans had no timeout, and the liveness probes used other
connections, which worked.

**Fix.** A probe names the call's request id, and the node says whether it is serving that request. The request timeout
counts from the last confirmation, and then the call is retried. Python has no call without a timeout.

**Options.** The JDK's client hides 102 responses from its caller. Whitespace in the body would commit the status before an
error is known. Repeating the request periodically would restart a verification or a scan for ever.

**Cost.** A lost reply is noticed after 2 minutes. A reply that a proxy holds for longer than that, after the node has
finished, is the same to the client as a lost one, and is retried too.

[K112](K112-load-balancer-long-call.md) corrects this fix for load balancers.

**Tests.** `WriteRequestTest.repeatsALongCallThatTheNodeNoLongerServes`, `RequestContextTest.probeReportsWhetherARequestIsBeingServed`.
