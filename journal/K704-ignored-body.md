# K704: a route without a body ignored one, and deleted a dataset

**Found by** an independent model tester (access).

**Symptom.** `DELETE /v1/datasets/prints` with a filter and `"dry_run": true` in its body deleted the whole dataset. `verify` with `{"version": 99}` checked version 1.

**Cause.** The server discarded the body of a route that read none, and did so only during or after the operation.

**Fix.** The handler reads the body of such a route before the operation, and refuses anything but nothing, `{}` or `null`. It learns which routes have a body from `RouteInspector`, which already
derives the API reference from the route table. A flag on each route was rejected, since it would state that a second time, and a new route could forget it.

**The same kind.** A `Content-Encoding` was ignored, so a compressed chunk could be stored as floats. Of a query parameter with two values, the first counted. Both are refused now.

The routes that take no admission permit, such as `/health` and `GET /v1/node`, still ignore a body. They change nothing, and must not wait for a client.

**Cost.** A node inspects its routes once when it starts. A request now starts only when its announced body has arrived. `RequestContextTest` had relied on the opposite, and now delays the body with `Expect: 100-continue`.

**Tests.** `AccessControlTest.routeWithoutABodyRefusesOneBeforeItsOperation`, which covers every such route, and `refusesACompressedBodyAndContradictingParameters`. Both fail without the fix.
