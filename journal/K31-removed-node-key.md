# K31: a removed node's key keeps full trust

**Found in** the project's own records, by reading; no script shows it.

**Cause.** Both TLS stacks accept any certificate of the cluster's authority.

**Fixed for replaced nodes.** [K38](K38-replaced-coordinator-returns.md) trusted the generation that a process stated, so it stopped an old machine but not the holder of its key.
A certificate now states its generation, and a node refuses one below what its `cluster.json` or the catalog lists for that name (`ReplacedKeys`). The transport checks every frame,
so established connections end too, and its refusal makes the old process exit. The Raft port checks in the handshake (`NodeTrustManager`).

A node whose `cluster.json` is outdated accepts the old key until it has the catalog.

**Cost.** One map lookup per frame. Certificates of earlier releases count as generation 0, and stay valid.

**Why removed nodes stayed open in 0.4.0.** Nothing that exists proves a removed node to be superseded, and its return is a documented step.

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

## The fix

`node remove` records the node's name and generation in the catalog, and `node add` lifts that. The first obstacle above thus became one more step for the operator. Removals in the logs of
earlier releases revoke nothing, because a coordinator that replays them must reach the state of one that starts from a snapshot.

| Path | Check |
|---|---|
| Transport | Each frame, as for a replaced key |
| Raft port | The handshake, and now each message, in a gRPC interceptor. That also closes the gap for replaced keys |
| Calls to the leader, and `RegisterNodes` | The stated name, so that a cluster without TLS behaves alike, and a delayed registration cannot undo a removal |
| A restarted node without a catalog | `revocations.json`, written in the background |

**Readmitting only with a new key** would make revocations monotonic, and is what `init --replace` does. But it needs `ca.key` and a copy to the machine, while rows are missing. Lifting a revocation has two traps instead:

- The refusal of a key ends the refused process. A node that missed the readmission would end a healthy one, even the leader. Never exiting would leave a removed coordinator running,
  since it no longer gets the poll reply that ended it. The refusal is therefore fatal only if its sender has just heard from a leader and its receiver has not.
- A node that was down during a readmission refuses that coordinator, which may now lead, and so could never get the catalog. It asks the other coordinators for later revocations (`RevocationTracker`).

**Limits.** A node that was cut off or down during the removal, or has lost its disk, accepts the key until it has the catalog. A restore returns to the backup's revocations. Clients check only the authority and
the host name, so they would accept the key at the removed node's address.

**Tests.** `TransportSecurityTest.refusesKeyOfRemovedNode` now records the removal; it had only omitted the node from `cluster.json`, which the second option above rules out.
Also `RaftPortTest`, `NodeRemovalTest` and, with real processes, `RemovedNodeIT`.

## Why the rest stays

| Case | Obstacle |
|---|---|
| Clients | A client learns only from nodes, and the holder of the key would be that node. It needs a file from the operator, and `ca.pem` after `init --rotate-certificates` is that file |
| A node without the catalog | It has received nothing that shows the removal. Refusing all peers until it has would keep it from ever getting the catalog |
| After a restore | The backup lists the removed worker's replicas, which can be the only ones left. The operator repeats `node remove` |
| A removal by release 0.4.0 or earlier | The catalog has no record of that node |
| Expiry | A wrong clock would stop every node at once |

## An attempt for clients

A removal changes only the catalog. A client that connects to the holder of the key sees the same `ca.pem`, address and handshake as before the removal, when it had to accept them.
So no check of these can refuse the key. The client needs a new input, and these are the sources:

| Source | Result |
|---|---|
| A standard revocation list in `ca.pem` | Tried with OpenSSL. Nodes and commands of 0.5.0 refuse the file ("not a PEM certificate"), which breaks the rolling upgrade. curl and urllib3 read it, and still accept the revoked key |
| A text line in `ca.pem` | Tried: 0.5.0, curl and urllib3 ignore it. Our two clients could check it, which would pass the test below; that was not built. `node remove` cannot write it, since it runs without the configuration directory. The operator would have to copy the file to every client, as for a rotation, which also protects curl and browsers |
| Another node | A client with one endpoint has none. With several, it would have to fail while the others are down, or the holder only needs to block them |
| A short-lived proof from the authority | Needs `ca.key` on the coordinators and right clocks, and ends all queries some time after the loss of the leader |

A client connects only to the endpoints that it was given, and checks the host name. The key therefore works only against a client that still lists that host, or a loopback address.

A rotation of the certificates ends all these cases without an outage. `ClientCertificateTest.keyOfAReplacedNodeIsRefused` is expected to fail.
