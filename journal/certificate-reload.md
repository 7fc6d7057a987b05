# Rotating certificates without a restart

## Problem

`init --rotate-certificates` replaces the authority, so old and new nodes refused each other, and all had to restart together.

## Decision

`ca.pem` may hold several authorities, and a node polls it and its own certificate every 2 s. A rotation is three copies: both authorities, the new keys, the new authority alone.

| Port | New handshakes | Established connections |
|---|---|---|
| Transport | New Netty contexts | Each is replaced by a new one, whose hello switches the peer too. The old one finishes its calls and closes a minute later |
| Raft | `NodeKeyManager` and `NodeTrustManager` | Ratis gets a new sender |
| HTTP | `NodeKeyManager` | Kept, since the server checks no client certificate |

Both node ports check the peer's authority again at the first message after a reload, so the last copy also revokes keys that hold a connection.
The replacement of connections exists for that step: without it, every connection would still have an old certificate and fail at once.

| Rejected, and not built | Reason |
|---|---|
| The old authority signs the new one | It needs the old `ca.key`, and a leaked key is the usual reason for a rotation |
| Overlap by default | The documented command of 0.4.0 would no longer revoke anything |
| A signal or an API call triggers the reload | One more step on each of 400 machines, and a restart would load the files anyway |
| Certificates in the catalog | Private keys would pass through the log and the backups |

A node keeps its credentials while the three files do not belong together, as in the middle of a copy. It also ignores a certificate of another generation:
in a shared directory, `init --replace` would otherwise give the replaced process the key of its replacement.

## What failed

The first version gave Ratis a new sender from the same factory, and the coordinators refused each other for good after the last step. The factory keeps its TLS context, so the new connections
apparently resumed sessions with the old certificate. Each sender now has its own factory.

## Tests

`CertificateRotationIT` rotates nine nodes under the recorded load, and then kills the leader. `TransportSecurityTest` covers the revocation on an open connection.
No larger cluster was run; with 1,000 nodes, each reload repeats up to 3,000 handshakes per node.
