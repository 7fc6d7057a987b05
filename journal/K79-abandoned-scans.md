# K79: abandoned scans blocked a node's administration and its metrics

**Found by** an independent model tester (limits).

**Symptom.** After 200 scans whose client had left within 50 ms, 128 kept running. `GET /cluster` and `/metrics` got `overloaded`, and a later build waited for the worker.

**Cause.** Nothing looked at the connection while a scan ran, and a worker could not be told to stop. `/metrics` shared the administrative limit.

**Fix.** `CancellableOperations` polls the connection every 200 ms. When a scan or a verification ends for any reason, it sends the operation's id to the workers that still run a call, which check it before each block or file. `file-digests` stops dispatching tasks. `/metrics` has a limit of its own.

**Cost.** A client that half-closes its connection after the request counts as gone. If the receiving node dies, the workers still finish their one call.

**Tests.** `AbandonedRequestTest`, and `AdmissionTest.refusesEachClassOfRequestsAtItsOwnLimit` for `/metrics`.
