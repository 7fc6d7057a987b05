# K31: a removed node's key keeps full trust (open)

**Found in** the project's own records, by reading; no script shows it.

**Cause.** Both TLS stacks accept any certificate of the cluster's authority.

**Fixed for replaced nodes.** [K38](K38-replaced-coordinator-returns.md) trusted the generation that a process stated, so it stopped an old machine but not the holder of its key.
A certificate now states its generation, and a node refuses one below what its `cluster.json` or the catalog lists for that name (`ReplacedKeys`). The transport checks every frame,
so established connections end too, and its refusal makes the old process exit. The Raft port checks in the handshake (`NodeTrustManager`).

A node whose `cluster.json` is outdated accepts the old key until it has the catalog. A Raft connection from before the replacement is checked only by the generation that it states.

**Cost.** One map lookup per frame. Certificates of earlier releases count as generation 0, and stay valid.

**Why removed nodes are open.** Nothing that exists proves a removed node to be superseded, and its return is a documented step.

| Option | Obstacle |
|---|---|
| `node remove` revokes the key | A removed worker must be able to return, because it may hold the last copy of a row. The manual advises that for missing rows |
| Refuse certificates whose name `cluster.json` lacks | Running nodes accept added ones without a restart, and the files of most nodes never list later workers |

A complete fix needs an explicit revocation that the catalog distributes, which is a new operator command. Until then,
`init --rotate-certificates` revokes every old key, with an outage.

`init --replace` on a removed worker's name revokes its key alone, once each node has restarted with the new file. In one run with real processes and TLS, the old
machine then exited and did not register. The entry must stay in `cluster.json`, and nothing enforces the step, so the bug stays open. It does not suit a
coordinator, because a sole voter would wait for that entry. `init --add` refuses the entry's address, like that of any listed node. The entry has a new key,
so a machine at that address starts under its name instead; deleting the entry would undo the revocation.

**Tests.** `TransportSecurityTest.refusesKeyOfReplacedNode` and `refusesReplacedKeyOnEstablishedConnection`, `refusesKeyOfRemovedWorkerAfterItsReplacementInTheConfiguration`, and `RaftPortTest.membersWithReplacedKeyElectNoLeader`.
`TransportSecurityTest.refusesKeyOfRemovedNode` is expected to fail.
