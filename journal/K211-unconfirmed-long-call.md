# K211: a long call never ended after its node lost power

**Found by** an independent model tester (history). **Fixed.** A regression of [K112](K112-load-balancer-long-call.md), in no release.

**Symptom.** `dataset generate` still waited 200 s after its node had lost power, with `--retry-timeout 0` or behind a load balancer.

**Cause.** The restarted node, or another one, did not know the request. Each such probe restarted the timeout.

**Fix.** A probe gives the request's age, and a node that has started since reports the request as finished. Probes that say nothing extend the wait to 30 request timeouts after the last confirmation.

**Cost.** Behind a balancer the failure can take an hour to show. A healthy attempt is cancelled if no probe reaches its node for that long, or all reach a restarted node for one request timeout.

**Tests.** `RequestContextTest.requestThatIsOlderThanTheNodeIsNotBeingServed`; `WriteRequestTest.longCallThatNoProbeConfirmsEnds` and `probeOfALongCallGivesItsAgeInMilliseconds`.
