# K760: a revoked token worked if its request's body arrived late

**Found by** an independent model tester (access).

**Symptom.** Requests whose headers preceded a revocation, and whose bodies followed it by 75 s, queried, deleted rows and created an admin token.

**Cause.** The token was checked once, on the headers. The client decides how long its body takes.

**Fix.** A named token is checked again once the body has been read, which [K704](K704-ignored-body.md) makes precede every operation. A read checks it a third time before it answers,
so a long scan returns nothing to a token that was revoked or expired meanwhile.

**Rejected: a check at each catalog command.** A change can need several commands and attempts. A refusal between them would report 401 for a request that has taken effect, against G6, and would
also refuse the commands that clean up. A change whose request was complete before the revocation therefore finishes. Its duration is the server's, and an import's commit is a request of its own.

**Cost.** Two more lookups, each with a SHA-256 of the secret, per request with a named token.

**Tests.** `AccessControlTest.tokenThatIsRevokedBeforeTheBodyArrivesOpensNoRoute`, over all routes, and `readWhoseTokenIsRevokedWhileItRunsGetsNoAnswer`. Both fail without the fix.
