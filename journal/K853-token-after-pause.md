# K853: a worker that resumed from a pause refused a new token with 401

**Found by** an independent model tester (history).

**Symptom.** For a moment after a pause, a worker called a token unknown that was created during the pause. Clients do not retry a 401.

**Cause.** The node dated its contact with the leader from the arrival of a reply, which can precede the pause.

**Fix.** `CatalogClient.hasRecentCatalog` counts from the request. The two callers that conclude something about the catalog's contents use it: tokens, and the revocations of nodes. The others only ask whether a leader is reachable, and still count from the reply.

**Cost.** With slow heartbeats, an invalid token gets 503 instead of 401 more often.

**Test.** `TokenTest.resumedWorkerDoesNotCallANewTokenUnknown`, which fails without the fix.
