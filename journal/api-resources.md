# One interface per resource

**Problem.** Every new operation edited `ClusterApi` (172 lines), `NodeApi` (425), `ApiRoutes` (221) and `GngTreeClient` (351),
so no two features could be developed side by side. `NodeApi` had nine constructor parameters, of which a query needs one.

| Option | Result |
|---|---|
| Accessors, as in `client.builds().submit(...)` | Breaks every program that follows the manual. Not built |
| One class per resource and a hand-written forwarding class | The forwarding class is again a file that every feature edits. Not built |
| A dynamic proxy that selects the implementation by the method's declaring interface | Chosen for the node (`CompositeApi`). It adds one reflective call per request, which was not measured |
| Sealed interfaces with default methods | Chosen for the client, which must remain a class with a public constructor |

The default methods need the client's state, and an interface method is always public. `GngTreeClient.getConnection` therefore
appears in the public API, but returns a type without public methods.

Four files per operation remain: `XApi`, `NodeXApi`, `XRoutes` and `XCalls`. A new resource still adds one line to each of four shared
files, and the first two resources that were added at the same time conflicted in two of them.
